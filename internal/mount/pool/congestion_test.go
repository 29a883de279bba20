package pool

import (
	"testing"
	"time"

	"shoal/internal/pace"
)

// A witness is another link, which keeps answering. ping is 0 if that is too prompt for any.
type witness struct {
	count int
	ping  time.Duration
}

func TestASilentFrontendGetsLongerOnlyWhileMostOthersAreSlowToAnswerPings(t *testing.T) {
	const usual, slow = giveUpAfter * tick, 500 * time.Millisecond
	for name, test := range map[string]struct {
		witnesses []witness
		want      time.Duration
	}{
		"all are prompt":    {[]witness{{8, 0}}, usual},
		"all are busy":      {[]witness{{8, 150 * time.Millisecond}}, usual},
		"half are slow":     {[]witness{{4, 0}, {4, slow}}, usual},
		"too few are known": {[]witness{{minWitnesses - 1, slow}}, usual},
		"most are slow":     {[]witness{{3, 0}, {5, slow}}, silentBy * slow},
		"all crawl":         {[]witness{{8, time.Minute}}, lastResortAfter * tick},
	} {
		t.Run(name, func(t *testing.T) {
			withLinks(t, 9, func(t *testing.T, links []*Link) {
				silent, others := links[0], links[1:]
				for _, w := range test.witnesses {
					for _, other := range others[:w.count] {
						go keepAnswering(other, w.ping)
					}
					others = others[w.count:]
				}
				if took := timeToGiveUp(silent); took != test.want {
					t.Errorf("it was given up after %v, and not %v", took, test.want)
				}
			})
		})
	}
}

func TestPingsOfThePastGiveASilentFrontendNoLonger(t *testing.T) {
	withLinks(t, 9, func(t *testing.T, links []*Link) {
		for _, other := range links[1:] {
			other.lastPing.Store(&timedPing{time.Now(), time.Second})
			go keepAnswering(other, 0)
		}
		time.Sleep(witnessMemory)
		if took := timeToGiveUp(links[0]); took != giveUpAfter*tick {
			t.Errorf("it was given up after %v", took)
		}
	})
}

func keepAnswering(l *Link, ping time.Duration) {
	for pace.Sleep(l.life, tick) == nil {
		l.noteHeard()
		if ping > 0 {
			l.lastPing.Store(&timedPing{time.Now(), ping})
		}
	}
}

// timeToGiveUp has a link wait for a call and a ping, which are never answered.
func timeToGiveUp(l *Link) time.Duration {
	began := time.Now()
	l.waiting.Add(1)
	l.pinging.Store(true)
	l.watchCalls()
	return time.Since(began)
}
