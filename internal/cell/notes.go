package cell

// A note tells a member that its version has been complete in some configuration, and lets any session look the
// page up there. It is true for ever and names its version, so it may be late or lost. Nobody waits for one.
//
// To note every version would add a half to a storm's Ops, mostly for versions that nobody reads. So a writer notes a page
// that is its own once that has rested, and one that others write too only while its session reads far more than it writes.
// Any other is noted by the first reader that finds no note.

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
)

const (
	// A written page is noted once it has rested for between one restTime and two.
	restTime = 50 * time.Millisecond

	// A session may note a write at once for each lookupsPerNote lookups, and can save up for maxSavedNotes.
	lookupsPerNote = 8
	maxSavedNotes  = 8

	// Cold lookups ask all members at once while more than a third of them find no note.
	coldMissWeight = 2
	maxColdDoubt   = 16
)

type notes struct {
	mu sync.Mutex
	// young and old have the pages that were last written in this restTime, and in the one before.
	young, old map[Addr]*Page
	isTicking  bool
	// isManual is set in the model checker, which calls sendRested itself.
	isManual bool
	sent     sync.WaitGroup // nobody waits for it

	// restless has, by a hash of the address, cells that had changed and had no note when they were last looked up.
	restless  [1 << swapsBits]atomic.Uint64
	coldDoubt atomic.Int32
	credit    atomic.Int32 // in lookups
}

func (n *notes) restlessAt(a Addr) *atomic.Uint64 { return &n.restless[a.hash()>>(64-swapsBits)] }

// areUnlikely guesses that one member will not do. To ask the others afterwards costs a second round trip.
func (n *notes) areUnlikely(l *lookup) bool {
	switch {
	case l.isWarm:
		return n.restlessAt(l.addr).Load() == uint64(l.addr)+1
	case l.hint == nil:
		return n.coldDoubt.Load() > maxColdDoubt/2
	}
	return true
}

// learn is told of each lookup that has got its answers.
func (n *notes) learn(l *lookup) {
	if l.hasProof && n.credit.Load() < maxSavedNotes*lookupsPerNote {
		n.credit.Add(1)
	}
	switch doubt := n.coldDoubt.Load(); {
	case l.isWarm && !l.hasProof:
		n.restlessAt(l.addr).Store(uint64(l.addr) + 1)
	case l.isWarm && l.isHard:
		n.restlessAt(l.addr).Store(0)
	case l.hint != nil:
	case !l.hasProof:
		n.coldDoubt.Store(min(doubt+coldMissWeight, maxColdDoubt))
	case doubt > 0:
		n.coldDoubt.Store(doubt - 1)
	}
}

func (s *Store) noteNow(a Addr, complete *Page) {
	m := s.session.Map()
	s.session.Start(m, s.appendNotes(nil, m, a, complete), &s.notes.sent)
}

func (s *Store) appendNotes(ops []cluster.Op, m *cluster.Map, a Addr, complete *Page) []cluster.Op {
	g := group{Group: &m.Groups[a.Group()], m: m, addr: a}
	if complete.config != g.Config || !complete.image.isVersion() {
		return ops
	}
	notesTotal.Inc()
	for i := range g.Members {
		ops = append(ops, g.ask(i, complete.image.header(), nil))
	}
	return ops
}

// noteWrite is told of each page that the session has written.
func (s *Store) noteWrite(a Addr, written *Page) {
	if !s.session.MayAsk() {
		return
	}
	n := &s.notes
	isShared := written.image.shared(s.session.ID())
	if isShared && n.credit.Load() >= lookupsPerNote {
		n.credit.Add(-lookupsPerNote)
		s.noteNow(a, written)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.old, a)
	if isShared {
		delete(n.young, a)
		return
	}
	if n.young == nil {
		n.young = make(map[Addr]*Page)
	}
	n.young[a] = written
	if !n.isTicking && !n.isManual {
		n.isTicking = true
		time.AfterFunc(restTime, s.sendRested)
	}
}

// sendRested ends a restTime. The notes go together, so that they share their messages.
func (s *Store) sendRested() {
	n := &s.notes
	n.mu.Lock()
	rested := n.old
	n.old, n.young = n.young, nil
	if n.isTicking = len(n.old) > 0 && !n.isManual; n.isTicking {
		time.AfterFunc(restTime, s.sendRested)
	}
	n.mu.Unlock()

	m := s.session.Map()
	var ops []cluster.Op
	for _, a := range slices.Sorted(maps.Keys(rested)) {
		ops = s.appendNotes(ops, m, a, rested[a])
	}
	s.session.Start(m, ops, &n.sent)
}
