package cluster

// A lookup reads one copy of a page. That copy's drive may have been replaced, and not know it: nobody can
// show a silent drive the new epoch. So the lookup also hears from a few enclosures, any few, that its
// map is still in force: see ask.go. The other half of that rule is here:
//
//	Nobody uses a group's new configuration until fewer enclosures than that can accept an earlier map.
//
// The earlier maps are then fenced. An enclosure is closed to them once each of its drives has been raised, has
// restarted, or is lost or removed. One with a silent drive stays open, until the map records that the last epoch in which
// that drive was Up has been fenced. So enclosures may fail one after another for ever.
//
// If three fall silent at once, they could confirm an earlier map. But that matters only to a session which still has one. So the
// earlier maps are also fenced once every session that could have them says, in its heartbeat, that it has moved on. A lookup that it began
// before then may still end, and comes before every change in the new configuration. If one of those sessions has fallen silent too,
// or has left, the groups wait until all but two of the enclosures are back, or have been declared lost.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/delay"
	"shoal/internal/fabric"
	"shoal/internal/pace"
)

// rollCallSize is how many enclosures a lookup hears from: one more than may be away.
const rollCallSize = Copies

// fenceInterval is how often the first session looks for a silent drive whose maps are not yet recorded as fenced,
// and every session for one that has left since its last fence.
const fenceInterval = 5 * time.Second

var errUnfenced = fmt.Errorf("%d enclosures or more have fallen silent together, and not every front-end has learnt of it; bring all but two back, or else give them up with shoal declare-lost", rollCallSize)

type fence struct {
	// passed is the latest map whose predecessors the session knows to be fenced, or nil.
	passed  atomic.Pointer[Map]
	raising singleflight.Group
}

// Fence returns nil once a group may be used under m. Only the first call after
// the group has changed costs a round trip, and that serves for all groups.
func (s *Session) Fence(m *Map, id GroupID) error {
	passed := s.fence.passed.Load()
	if passed != nil && int(id) < len(passed.Groups) && passed.Groups[id].Config >= m.Groups[id].Config {
		return nil
	}
	return s.fenceBefore(m)
}

// fenceBefore returns nil once the maps before m are fenced.
func (s *Session) fenceBefore(m *Map) error {
	// An observer answers no client, and must be able to look at a cluster that has lost much.
	if m.Has(OneCopy) && m.Fenced < m.Epoch && !s.observer() && !s.haveAllReached(m) {
		defer delay.Drives.Begin(1).End()
		_, err, _ := s.fence.raising.Do(strconv.FormatUint(m.Epoch, 10), func() (any, error) { return nil, s.closeEnclosures(m) })
		if err != nil {
			return err
		}
	}
	for passed := s.fence.passed.Load(); passed == nil || passed.Epoch < m.Epoch; passed = s.fence.passed.Load() {
		s.fence.passed.CompareAndSwap(passed, m)
	}
	return nil
}

// haveAllReached reports whether no session can begin a lookup under a map before m any more.
func (s *Session) haveAllReached(m *Map) bool {
	passed := s.fence.passed.Load()
	if passed == nil || m.hasLostSessionsSince(passed) {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(m.Sessions, func(x SessionInfo) bool {
		peer := s.roster.find(x.ID)
		return peer == nil || uint64(peer.last.epoch) < m.Epoch
	})
}

// hasLostSessionsSince reports whether a session that was in an earlier map, or has joined since, is not in m. It may still run.
func (m *Map) hasLostSessionsSince(earlier *Map) bool {
	return earlier.Epoch < m.Epoch && len(m.Sessions) != len(earlier.Sessions)+int(m.NextSession-earlier.NextSession)
}

// LacksFence reports whether so many enclosures are open that only the sessions' word can fence the maps in which they were up.
func (m *Map) LacksFence() bool {
	return m.Has(OneCopy) && len(m.silentSince(m.Fenced)) >= rollCallSize
}

// silentSince counts each enclosure's silent drives that were Up in the given epoch, or later.
func (m *Map) silentSince(epoch uint64) map[EnclosureID]int {
	counts := make(map[EnclosureID]int)
	for _, d := range m.Drives {
		if d.State == Silent && d.AwayFrom > epoch {
			counts[d.Enclosure]++
		}
	}
	return counts
}

// closeEnclosures raises the drives that are Up, and waits only until enough enclosures are closed.
func (s *Session) closeEnclosures(m *Map) error {
	type outcome struct {
		EnclosureID
		err error
	}
	outcomes := make(chan outcome, len(m.Drives))
	unclosed := m.silentSince(max(m.Fenced, s.fencedEpoch())) // drives
	up := m.upDrives()
	for _, id := range up {
		e := m.Drives[id].Enclosure
		unclosed[e]++
		raise := &Op{Drive: id, Op: fabric.Op{Verb: fabric.Read, Urgent: true}}
		s.sendAndTell(m, raise, func(err error) { outcomes <- outcome{e, err} })
	}
	for awaited := len(up); len(unclosed) >= rollCallSize; awaited-- {
		if awaited == 0 {
			return errUnfenced
		}
		o := <-outcomes
		if o.err == nil || errors.Is(o.err, fabric.ErrStaleEpoch) || errors.Is(o.err, fabric.ErrIncarnation) {
			unclosed[o.EnclosureID]--
		}
		if unclosed[o.EnclosureID] == 0 {
			delete(unclosed, o.EnclosureID)
		}
	}
	return nil
}

// recordFence has a proposal say what the session has fenced. That seldom takes an epoch of its own:
// whoever has rebuilt a group has fenced its configuration, and proposes a map to say that it is whole.
func (s *Session) recordFence(base, next *Map) {
	if base.Has(OneCopy) {
		next.Fenced = max(next.Fenced, min(s.fencedEpoch(), base.Epoch))
	}
}

// fencedEpoch is Map.Fenced, as far as the session has seen to that itself.
func (s *Session) fencedEpoch() uint64 {
	if passed := s.fence.passed.Load(); passed != nil && !s.observer() {
		return passed.Epoch
	}
	return 0
}

// keepFencing is for an enclosure that held no member when it fell silent, as one that was avoided or drained. No group
// has changed, so nobody else would fence the maps that had it, and it would count against two failures of any later day.
func (s *Session) keepFencing() {
	for pace.Sleep(s.life, fenceInterval) == nil {
		m := s.Map()
		if passed := s.fence.passed.Load(); m.Has(OneCopy) && passed != nil && m.hasLostSessionsSince(passed) {
			_ = s.fenceBefore(m) // That session could never give its word. The next turn tries again.
		}
		isDue := m.Has(OneCopy) && len(m.silentSince(m.Fenced)) > 0
		if !isDue || s.rank() > 0 || s.isolated() != nil || s.fenceBefore(m) != nil {
			continue
		}
		_ = s.changeLimit.TryWithin(s.life, func(ctx context.Context) error { return s.passEpoch(ctx, m) }) // the next turn tries again
	}
}
