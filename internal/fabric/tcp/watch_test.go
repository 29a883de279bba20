package tcp

import (
	"testing"
	"time"
)

// ticksToFailOver plays a link whose first path is silent. The second is heard at every
// tick, and answers a ping at each multiple of roundTrip.
func ticksToFailOver(roundTrip int) int {
	l := network{}.Dial([]string{"silent", "heard"}).(*link)
	close(l.closed) // so that no path is revived
	silent := l.paths[0].Load()
	heard := l.paths[1].Load()
	silent.pinging.Store(true) // so that no ping is really sent
	heard.pinging.Store(true)
	silent.lanes[bulkWriteLane].outstanding.Store(1)
	for ticks := 1; ; ticks++ {
		heard.lanes[bulkWriteLane].heard.Store(true)
		if ticks > pingAfter && (ticks-pingAfter)%roundTrip == 0 {
			l.echoes.Add(1)
		}
		l.listen()
		if l.paths[0].Load() == nil {
			return ticks
		}
	}
}

func TestALinkIsMorePatientForAWhileAfterASilence(t *testing.T) {
	var p patience
	now := time.Hour
	for _, step := range []struct {
		after          time.Duration
		silence, limit int
	}{
		{0, 2, unreachableAfter},
		{time.Second, 10, 30},
		{time.Second, 0, 30},
		{time.Second, 30, maxPatience},
		{silenceMemory, 0, maxPatience},
		{time.Second, 0, unreachableAfter},
	} {
		now += step.after
		if p.note(step.silence, now); p.limit(now) != step.limit {
			t.Errorf("the limit is %d at %+v", p.limit(now), step)
		}
	}
}

func TestAPathIsGivenLongerOnACongestedNetwork(t *testing.T) {
	if ticks := ticksToFailOver(1); ticks != failOverAfter {
		t.Errorf("on a quick network, a silent path was given up after %d ticks", ticks)
	}
	const slow = failOverAfter
	if ticks := ticksToFailOver(slow); ticks < 3*slow {
		t.Errorf("with round trips of %d ticks, a path was given up after %d", slow, ticks)
	}
}
