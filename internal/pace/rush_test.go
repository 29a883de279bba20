package pace_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/pace"
)

type peers struct{ areAsked, areRushed bool }

func (p *peers) SetRushed(isRushed bool) { p.areAsked = isRushed }
func (p *peers) ArePeersRushed() bool    { return p.areRushed }

// watch has so many changes wait for a time, and returns for how much of that work had to yield.
func watch(t *testing.T, f *pace.Foreground, changes int, d time.Duration) (yielded time.Duration) {
	for range changes {
		f.BeginChange()
		defer f.EndChange()
	}
	for range d / pace.RushPoll {
		f.WatchRush(false)
		if f.MustYield(t.Context()) {
			yielded += pace.RushPoll
		}
		time.Sleep(pace.RushPoll)
	}
	return yielded
}

func TestWorkYieldsToTheWholeOfEachCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		others := new(peers)
		f := &pace.Foreground{Peers: others}
		const stall = 20 * time.Second
		watch(t, f, 0, pace.MaxYield)
		for round := range 10 {
			if yielded := watch(t, f, pace.RushChanges, stall); yielded != stall || !others.areAsked {
				t.Fatalf("round %d: it yielded for %v, and asks the peers to: %v", round, yielded, others.areAsked)
			}
			if yielded := watch(t, f, pace.RushChanges-1, 2*stall); yielded > time.Second || others.areAsked {
				t.Fatalf("round %d: it yielded for %v more, and asks the peers to: %v", round, yielded, others.areAsked)
			}
		}
	})
}

func TestNoPatternOfRushesTakesOverHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(20) {
			random, others := rand.New(rand.NewPCG(seed, 0)), new(peers)
			f := &pace.Foreground{Peers: others}
			began := time.Now()
			var yielded time.Duration
			for range 100 {
				others.areRushed = random.IntN(2) == 0
				yielded += watch(t, f, random.IntN(2*pace.RushChanges), time.Duration(random.Int64N(int64(time.Second)<<(seed%7))))
				if worked := time.Since(began) - yielded; yielded > worked {
					t.Fatalf("seed %d: it has yielded for %v, and worked for %v", seed, yielded, worked)
				}
			}
		}
	})
}

func TestSmallAndUrgentWorkDoesNotYield(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		others := new(peers)
		f := &pace.Foreground{Peers: others}
		watch(t, f, 0, pace.MaxYield)
		ctx := pace.WithHeadStart(t.Context())
		for range pace.RushChanges {
			f.BeginChange()
		}
		if f.MustYield(ctx) || !f.MustYield(t.Context()) {
			t.Error("all but work that has just begun should yield at once")
		}
		if time.Sleep(time.Second); !f.MustYield(pace.WithHeadStart(ctx)) {
			t.Error("the head start has not ended")
		}
		if f.WatchRush(true); f.MustYield(ctx) || others.areAsked {
			t.Error("urgent work should not yield, on any session")
		}
	})
}
