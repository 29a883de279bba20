package cell_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

// coolingTime is long enough for a cell to be hot no more.
const coolingTime = 100 * time.Millisecond

// countOps returns how many of the Ops that a front-end sends during a call match.
func countOps(f *frontend, match sim.Match, call func()) int32 {
	var count atomic.Int32
	f.host.PauseBefore(func(enclosure int, op *fabric.Op) bool {
		if match(enclosure, op) {
			count.Add(1)
		}
		return false
	})
	defer f.host.Disarm()
	call()
	return count.Load()
}

func TestAfterAnEditThatChangedNothingTheNextReadsOnlyOnce(t *testing.T) {
	playShared(t, func(s *scene) {
		readsForNoChange := func(entry uint32, pause time.Duration) int32 {
			s.add(s.a, entry)
			time.Sleep(pause)
			return countOps(s.b, s.members[0].readOf, func() {
				_, err := s.b.Update(s.Context(), s.addr, func([]byte) bool { return false })
				s.Must(err)
			})
		}
		first := readsForNoChange(3, hintsAge)
		soon := readsForNoChange(4, hintsAge)
		later := readsForNoChange(5, coolingTime)
		if first != 2 || soon != 1 || later != 2 {
			s.Errorf("the first member was read %d, %d and %d times; want 2, 1 and 2", first, soon, later)
		}
	})
}

func TestALookupOfAHotPageAsksAllMembersAtOnce(t *testing.T) {
	playOnMany(t, func(s *scene) {
		askedAtOnce := func(want ...uint32) int32 {
			s.add(s.a, want[len(want)-1])
			began := time.Now()
			isAskedAtOnce := func(enclosure int, op *fabric.Op) bool {
				return time.Since(began) == 0 && slices.ContainsFunc(s.members[:], func(m member) bool { return m.readOf(enclosure, op) })
			}
			asked := countOps(s.b, isAskedAtOnce, func() { s.expect(s.b, want...) })
			s.expect(s.b, want...) // It is found at rest.
			return asked
		}
		s.add(s.a, 1)
		s.expect(s.b, 1)
		first := askedAtOnce(1, 2)
		soon := askedAtOnce(1, 2, 3)
		time.Sleep(coolingTime)
		later := askedAtOnce(1, 2, 3, 4)
		if first != 1 || soon != 3 || later != 1 {
			s.Errorf("%d, %d and %d members were asked at once; want 1, 3 and 1", first, soon, later)
		}
	})
}
