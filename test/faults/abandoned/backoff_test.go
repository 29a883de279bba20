package abandoned

import (
	"flag"
	"sync"
	"testing"
	"time"

	"shoal/test/faults/rig"
)

var backOff = flag.Bool("back-off", false, "time faults against TCP's retransmissions, which needs a quiet machine")

// overEthernet stages the stories behind wires whose packets are too small for a whole PUT or WRITE.
// Linux sends a lost packet again after about 0.2, 0.4, 0.8, 1.7, 3.3, 6.6, 13 and 27 s.
func overEthernet(t *testing.T, stories []story) (*rig.Rig, *rig.Wires, []*play) {
	if !*backOff {
		t.Skip("needs -back-off")
	}
	r := rig.Start(t, smallCluster)
	wires := r.Wires(0)
	wires.SegmentSize = 1460
	var plays []*play
	for _, s := range stories {
		plays = append(plays, stage(r, s, wires.Link(), "behind a partition"))
	}
	for _, p := range plays {
		p.connect(t)
	}
	r.Phase("away", rig.Dropped)
	return r, wires, plays
}

// The second cut swallows the retransmission at 6.6 s, or its acknowledgement.
func TestBackOffThroughTwoCutsOverwritesNothing(t *testing.T) {
	type schedule struct {
		cut          func(*rig.Wires)
		begins, ends time.Duration
	}
	for name, second := range map[string]schedule{
		"both ways":          {(*rig.Wires).Cut, 4500 * time.Millisecond, 7200 * time.Millisecond},
		"replies":            {(*rig.Wires).CutReplies, 4500 * time.Millisecond, 7200 * time.Millisecond},
		"at the last moment": {(*rig.Wires).CutReplies, 6200 * time.Millisecond, 9200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			r, wires, plays := overEthernet(t, shortStories)
			wires.Cut()
			began := time.Now()
			at := func(d time.Duration) { r.Sleep(d - time.Since(began)) }
			sendAndMoveOn(t, r, plays, 200*time.Millisecond, func() {
				at(3600 * time.Millisecond)
				wires.Mend()
				at(second.begins)
				second.cut(wires)
				at(second.ends)
				wires.Heal()
			})
		})
	}
}

// One call gets through, and its client keeps sending it again, so the front-end hears that client all
// the time. The next call has to wait in the client's socket until the first has been acknowledged.
func TestBackOffThroughAOneWayCutOverwritesNothing(t *testing.T) {
	for _, lasts := range []time.Duration{1500 * time.Millisecond, 2200 * time.Millisecond, 4 * time.Second} {
		t.Run(lasts.String(), func(t *testing.T) {
			r, wires, plays := overEthernet(t, shortStories[2:])
			wires.CutReplies()
			ends := time.Now().Add(lasts)
			var first sync.WaitGroup
			defer first.Wait()
			for _, p := range plays {
				first.Go(func() { p.stuckAt.NFS.Null(t.Context()) })
			}
			r.Sleep(600 * time.Millisecond)
			sendAndMoveOn(t, r, plays, 550*time.Millisecond, func() {
				r.Sleep(time.Until(ends))
				wires.Heal()
			})
		})
	}
}
