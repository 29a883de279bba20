package cell

// An update of a shared page begins by reading its first member. A caller that has other work to do first can have that read
// sent beside it. If the page changes meanwhile, the swap that fails brings the new version, and so takes no longer than the read would have.

import (
	"sync"

	"shoal/internal/delay"
)

// A Scout is such a read.
type Scout struct {
	store  *Store
	lookup *lookup
	done   sync.WaitGroup
}

// scouts are those that no update has taken yet, at most one for each cell.
type scouts struct {
	mu sync.Mutex
	of map[Addr]*Scout
}

// Scout says that a cell is about to be updated. It does not wait. The caller must End the result, which may be nil.
func (s *Store) Scout(a Addr) *Scout {
	if k := s.knowledgeOf(a); k.complete != nil || !k.isShared {
		return nil
	}
	g, err := s.groupOf(a)
	if err != nil || g.Short() || !g.isPipelining() {
		return nil
	}
	s.scouts.mu.Lock()
	defer s.scouts.mu.Unlock()
	if s.scouts.of[a] != nil {
		return nil
	}
	if s.scouts.of == nil {
		s.scouts.of = make(map[Addr]*Scout)
	}
	scout := &Scout{store: s, lookup: s.newLookup(g)}
	s.scouts.of[a] = scout
	s.session.Start(g.m, scout.lookup.Prepare(0), &scout.done)
	return scout
}

// End drops what a scout has found, unless an update has taken it.
func (scout *Scout) End() {
	if scout == nil {
		return
	}
	all, a := &scout.store.scouts, scout.lookup.addr
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of[a] == scout {
		delete(all.of, a)
	}
}

// takeScouted adds what a scout has found to k, and reports whether that is of use.
func (s *Store) takeScouted(a Addr, k *knowledge) bool {
	s.scouts.mu.Lock()
	scout := s.scouts.of[a]
	delete(s.scouts.of, a)
	s.scouts.mu.Unlock()
	// Like a hint, it must not be older than the session's own last update: see remember.
	if scout == nil || k.complete != nil || scout.lookup.swaps != s.swapsOf(a).Load() {
		return false
	}
	waiting := delay.Drives.Begin(1)
	scout.done.Wait()
	waiting.End()
	var err error
	k.first, k.complete, err = s.concludeTip(scout.lookup)
	k.isTipFresh = err == nil // The next read will look into a failure.
	return k.isTipFresh
}
