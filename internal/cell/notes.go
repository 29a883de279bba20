package cell

// A note says that a version has been complete in some configuration, and lets any session look the page up on one
// member. It is a hash of the two, and lies in the Scratch space of each member, at a place that follows from the page's.
// It is true for ever and names its version, so it may be late, lost or damaged. Nobody waits for one.
//
// To note every version would add a half to a storm's Ops, mostly for versions that nobody reads. So a writer notes a page
// that is its own once that has rested, and one that others write too only while its session reads far more than it writes.
// Any other is noted by the first reader that finds no note.

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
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

type note [Size / fabric.ScratchShare]byte

// noteOf is a format: other builds must find the same.
func (g group) noteOf(complete *header) (n note) {
	var named [headerSize + 4 + 8 + 8]byte
	rest := named[copy(named[:], complete[:]):]
	binary.LittleEndian.PutUint32(rest, g.Config)
	binary.LittleEndian.PutUint64(rest[4:], uint64(g.addr))
	binary.LittleEndian.PutUint64(rest[12:], g.m.ID)
	binary.LittleEndian.PutUint64(n[:], xxhash.Sum64(named[:])|1)
	return n
}

func (g group) readNote(member int) cluster.Op {
	op := g.read(member, new(note)[:])
	op.Space, op.Offset = fabric.Scratch, op.Offset/fabric.ScratchShare
	return op
}

func (g group) writeNote(member int, n *note) cluster.Op {
	patch := fabric.Patch{Offset: g.offset(member) / fabric.ScratchShare, Data: n[:]}
	return cluster.Op{Drive: g.Members[member].Drive, Op: fabric.Op{Verb: fabric.Write, Space: fabric.Scratch, Patches: []fabric.Patch{patch}}}
}

type notes struct {
	mu sync.Mutex
	// young and old have the pages that were last written in this restTime, and in the one before.
	young, old map[Addr]*Page
	isTicking  bool
	// isManual is set in the model checker, which calls sendRested itself.
	isManual bool
	sent     sync.WaitGroup // nobody waits for it

	// restless has, by a hash of the address, cells that had changed and had no note when they were last looked up.
	restless [1 << swapsBits]atomic.Uint64
	// missed has those that were lately found so. A hot page often rests between two lookups, and changes before the third.
	missed    hotCells
	coldDoubt atomic.Int32
	credit    atomic.Int32 // in lookups
}

func (n *notes) restlessAt(a Addr) *atomic.Uint64 { return &n.restless[a.hash()>>(64-swapsBits)] }

func (n *notes) isRestless(a Addr) bool { return n.restlessAt(a).Load() == uint64(a)+1 }

// areUnlikely guesses that one member will not do. To ask the others afterwards costs a second round trip.
func (n *notes) areUnlikely(l *lookup) bool {
	switch {
	case l.isWarm:
		return n.isRestless(l.addr) || n.missed.has(l.addr)
	case l.hint != nil && !l.hint.image.isVersion():
		return true
	}
	return n.coldDoubt.Load() > maxColdDoubt/2
}

// noteLookup is told of each lookup that has found its page.
func (s *Store) noteLookup(l *lookup, found *Page) {
	if !found.image.isVersion() {
		return
	}
	s.notes.learn(l)
	switch {
	case l.hasNote:
	case l.hasProof && time.Since(found.found) < 2*restTime: // Its writer may be about to note it.
	case !l.hasProof && l.isWarm && l.isHard: // It would change again before the next reader came.
	default:
		s.noteNow(l.addr, found)
	}
}

func (n *notes) learn(l *lookup) {
	if l.hasProof && n.credit.Load() < maxSavedNotes*lookupsPerNote {
		n.credit.Add(1)
	}
	switch doubt := n.coldDoubt.Load(); {
	case l.isWarm && !l.hasProof:
		n.restlessAt(l.addr).Store(uint64(l.addr) + 1)
		n.missed.add(l.addr)
	case l.isWarm && l.isHard:
		n.restlessAt(l.addr).Store(0)
	case l.isWarm:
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
	n := g.noteOf(complete.image.header())
	for i := range g.Members {
		ops = append(ops, g.writeNote(i, &n))
	}
	return ops
}

// noteWrite is told of each page that the session has written.
func (s *Store) noteWrite(a Addr, written *Page) {
	if !s.session.MayAsk(s.session.Map()) {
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
