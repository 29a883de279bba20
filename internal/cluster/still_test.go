package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

// expectStillMap fails if the map has changed since before, other than by the renewals that writing for so long causes.
func (s *scene) expectStillMap(before *Map, writtenFor time.Duration) {
	s.Helper()
	after := s.latest()
	if renewals := uint64(writtenFor / (10 * time.Second)); after.Epoch > before.Epoch+renewals {
		s.Errorf("the map has gone through %d epochs, of which %d may be renewals", after.Epoch-before.Epoch, renewals)
	}
	if changes := Describe(before, after); changes != nil || after.ReconfiguredSince(before) {
		s.Errorf("the map has changed: %q", changes)
	}
}

// Of twelve links, two run at a quarter and two at 60%. One of each kind changes places every three seconds.
// Every stripe waits for the slowest link, whose queue is then about half a second long, for urgent Ops too.
func TestRaggedLinksLeaveTheMapStill(t *testing.T) {
	const fullSpeed, length = 30 << 20, time.Minute
	for name, verb := range map[string]fabric.Verb{"reads": fabric.Read, "writes": fabric.Write} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				playOn(t, clustertest.Options{Seed: seed + 1, Enclosures: 12, Drives: 1}, 4, func(s *scene) {
					before, trials := s.latest(), TrialsHeld()
					for _, session := range s.sessions {
						defer keepStriping(session, verb, 4, time.Millisecond)()
					}
					random := rand.New(rand.NewPCG(seed, 0))
					percents := append([]int64{25, 25, 60, 60}, slices.Repeat([]int64{100}, 8)...)
					holders := random.Perm(len(percents))
					for range length / (3 * time.Second) {
						for i, e := range holders {
							s.Enclosure(e).Throttle(fullSpeed * percents[i] / 100)
						}
						time.Sleep(3 * time.Second)
						for _, first := range []int{0, 2} {
							slow, quick := first+random.IntN(2), 4+random.IntN(8)
							holders[slow], holders[quick] = holders[quick], holders[slow]
						}
					}
					if verb == fabric.Write {
						s.expectStillMap(before, length)
					} else {
						s.expectStillMap(before, 0)
					}
					if TrialsHeld() == trials {
						s.Error("no enclosure was even tried")
					}
				})
			})
		}
	}
}

func TestAWitnessThatIsLateIsGivenTheMapWithoutAnEpoch(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 8, Drives: 1}, 1, func(s *scene) {
		m := s.latest()
		late := m.Drives[m.Witnesses[0]]
		proposer := s.joinThrough(func(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
			if op.Owner == late.Owner && len(op.Patches) > 0 {
				op.End(fabric.ErrUnreachable)
				done.Done()
			} else {
				link.Start(op, done)
			}
		})
		before := proposer.Map()
		header := func(id DriveID) []byte {
			const epochAt = 32
			return s.Enclosure(int(m.Drives[id].Enclosure)).Drive(0).Peek(fabric.Fast, HeaderOffset+epochAt, 8)
		}
		isLate := func() bool { return !slices.Equal(header(m.Witnesses[0]), header(m.Witnesses[1])) }
		if !isLate() {
			s.Fatal("the witness has the map in which the proposer joined")
		}
		s.within(10*time.Second, "the witness has caught up", func(*Map) bool { return !isLate() })
		s.expectStillMap(before, 0)
	})
}
