// Package marks keeps track of where the namespace has changed since each snapshot, so that a diff need read only there.
//
// Invariant: before a record of a project is changed under the cut c, a durable mark covers it, and that mark's
// period began between c and the cut of each of the project's marked snapshots up to c.
//
//  1. The commit shows Marker.Note every change before its swap. No operation has to remember anything.
//  2. A session's first change in a zone of inodes waits until it has written an open mark, which covers the whole zone.
//  3. Later changes there are only noted in memory.
//  4. After the next snapshot, or once the zone is idle, the session forgets the mark, and narrows it to what it has noted.
//
// A session that dies leaves its marks wide, which costs a diff time and nothing else. A mark for each
// change would double the swaps of a create, and notes that are written afterwards would die with their session.
package marks

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

const (
	// A zone is so many inode numbers. Larger ones would need fewer marks, and leave more to read after a death.
	filesPerZone       = 1 << 14
	directoriesPerZone = 1 << 8

	// maxIdle is how long a mark stays open without a change.
	maxIdle = 10 * time.Minute
	// Once a session holds maxNoted spans, or maxOpen marks, it narrows them all.
	maxNoted, maxOpen = 1 << 18, 1 << 14

	maxParallel = 32
)

// A Marker is one session's access to the marks.
type Marker struct {
	session *cluster.Session
	db      *txn.DB
	// snapshots reads the records of all projects' snapshots afresh.
	snapshots func(context.Context) ([]schema.Snapshot, error)

	period  atomic.Pointer[period]
	serials atomic.Uint64
	flights singleflight.Group
	hasLeaf atomic.Bool

	mu sync.Mutex
	// open holds only the marks that are durable.
	open  map[subject]*openMark
	noted int
}

// A period is the time from one marked snapshot's cut to the next. Cuts that are made for clones begin none.
type period struct {
	// cut is the latest cut, for which the rest holds.
	cut   uint64
	since uint64
	// projects are those that have marked snapshots.
	projects map[schema.Ino]bool
}

// A subject is what one mark is for.
type subject struct {
	since   uint64
	project schema.Ino
	zone    Span
}

type openMark struct {
	mark
	noted    map[Span]struct{}
	lastUsed time.Time
}

// Open returns the session's marker. The caller must have the commit show it every change: see Note.
func Open(s *cluster.Session, db *txn.DB, snapshots func(context.Context) ([]schema.Snapshot, error)) *Marker {
	k := &Marker{session: s, db: db, snapshots: snapshots, open: map[subject]*openMark{}}
	k.period.Store(new(period))
	db.Expect(keyspace.ChangeMarks, checkRecord)
	db.Declare(keyspace.ChangeMarks, txn.Region{Keeps: func(m *cluster.Map, low []byte) bool {
		return slices.ContainsFunc(m.Sessions, func(s cluster.SessionInfo) bool { return bytes.Equal(shardKey(s.ID), low) })
	}})
	return k
}

// Note is the txn.History.Changing of the namespace's records.
func (k *Marker) Note(c txn.Change) (first func() error) {
	p := k.period.Load()
	if p.cut != c.Cut {
		return k.learnPeriod
	}
	if len(p.projects) == 0 {
		return nil
	}
	ino, kind, _ := schema.ParseKey(c.Key)
	slot := slotOf(c.Key)
	place := Span{ino, ino, slot, slot}
	if kind != 0 {
		project := anyProject
		if inode, isKnown := c.Beside(ino.Key()); isKnown {
			project = projectOf(ino, inode)
		}
		return k.note(p, project, place)
	}
	before, after := projectOf(ino, c.Old), projectOf(ino, c.New)
	if before == after {
		return k.note(p, after, place)
	}
	// What happens to an inode while it is outside a project is not marked for that. So all of it is, as it leaves and as it enters.
	if first := k.note(p, before, Whole(ino, ino)); first != nil {
		return first
	}
	return k.note(p, after, Whole(ino, ino))
}

// projectOf returns the project in which an inode may have a name, or 0, or anyProject.
func projectOf(ino schema.Ino, value []byte) schema.Ino {
	switch n := schema.DecodeInode(ino, value); {
	case n.MayBeNamedIn(anyProject):
		return anyProject
	case n.MayBeNamedIn(n.Project):
		return n.Project
	}
	return 0
}

func zoneOf(ino schema.Ino) Span {
	size := schema.Ino(filesPerZone)
	if ino.IsDirectory() {
		size = directoriesPerZone
	}
	first := ino - ino%size
	return Whole(first, first+size-1)
}

func (k *Marker) note(p *period, project schema.Ino, place Span) (first func() error) {
	if project != anyProject && !p.projects[project] {
		return nil
	}
	s := subject{p.since, project, zoneOf(place.From)}
	k.mu.Lock()
	defer k.mu.Unlock()
	m := k.open[s]
	if m == nil {
		return func() error { return k.openMark(s, time.Now()) }
	}
	m.lastUsed = time.Now()
	if _, isNoted := m.noted[place]; !isNoted {
		m.noted[place] = struct{}{}
		k.noted++
	}
	return nil
}

// once lets concurrent changes share work, which therefore belongs to none of their requests.
func (k *Marker) once(name any, work func(context.Context) error) error {
	_, err, _ := k.flights.Do(fmt.Sprint(name), func() (any, error) { return nil, work(k.session.Context()) })
	return err
}

// learnPeriod reads the snapshots after it has learned of a cut. A snapshot's record is older than its cut, so none is missed.
func (k *Marker) learnPeriod() error {
	return k.once("period", func(ctx context.Context) error {
		next := &period{cut: k.session.Map().Cut, projects: map[schema.Ino]bool{}}
		if next.cut == k.period.Load().cut {
			return nil
		}
		snapshots, err := k.snapshots(ctx)
		if err != nil {
			return err
		}
		for _, s := range snapshots {
			if !s.IsMarked || s.Cut > next.cut {
				continue
			}
			next.projects[s.Project] = true
			next.since = max(next.since, s.Cut)
			if s.State != schema.SnapshotReady {
				next.since = next.cut // Its record may not have its cut.
			}
		}
		k.period.Store(next)
		return nil
	})
}

func (k *Marker) openMark(s subject, lastUsed time.Time) error {
	return k.once(s, func(ctx context.Context) error { return k.writeOpenMark(ctx, s, lastUsed) })
}

func (k *Marker) writeOpenMark(ctx context.Context, s subject, lastUsed time.Time) error {
	k.mu.Lock()
	isOpen, isCrowded := k.open[s] != nil, k.isCrowded()
	k.mu.Unlock()
	if isOpen {
		return nil
	}
	if isCrowded { // A tool's session has no upkeep.
		go func() { _ = k.narrowDue(ctx) }()
	}
	m := mark{since: s.since, session: k.session.ID(), serial: k.serials.Add(1), isOpen: true, project: s.project, spans: []Span{s.zone}}
	err := k.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Put(m.key(), m.encode())
		return nil
	})
	if err != nil {
		return fmt.Errorf("mark a change since a snapshot: %w", err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.open[s] = &openMark{mark: m, noted: map[Span]struct{}{}, lastUsed: lastUsed}
	return nil
}

func (k *Marker) isCrowded() bool { return k.noted >= maxNoted || len(k.open) >= maxOpen }

// Tend narrows the marks that are due, and does in advance what the first change after a cut would wait for.
func (k *Marker) Tend(ctx context.Context) error {
	if k.session.Map().Cut == 0 {
		return nil
	}
	if err := cmp.Or(k.learnPeriod(), k.carryOver(), k.narrowDue(ctx)); err != nil {
		return err
	}
	if len(k.period.Load().projects) > 0 && !k.hasLeaf.Swap(true) {
		_ = k.db.Cut(ctx, shardKey(k.session.ID())) // It only adds speed.
	}
	return nil
}

// carryOver opens marks in a new period for the zones that are in use, so that a checkpoint after a snapshot waits for none.
func (k *Marker) carryOver() error {
	p := k.period.Load()
	lastUsed := map[subject]time.Time{}
	k.mu.Lock()
	for s, m := range k.open {
		isStillMarked := p.projects[s.project] || (s.project == anyProject && len(p.projects) > 0)
		if s.since != p.since && isStillMarked && len(lastUsed) < maxParallel {
			lastUsed[subject{p.since, s.project, s.zone}] = m.lastUsed
		}
	}
	k.mu.Unlock()
	return parallel.Each(slices.Collect(maps.Keys(lastUsed)), maxParallel, func(s subject) error { return k.openMark(s, lastUsed[s]) })
}

func (k *Marker) narrowDue(ctx context.Context) error {
	k.mu.Lock()
	isCrowded := k.isCrowded()
	k.mu.Unlock()
	since := k.period.Load().since
	return k.narrow(ctx, func(m *openMark) bool { return isCrowded || m.since != since || time.Since(m.lastUsed) > maxIdle })
}

// NarrowAll is for a session that is about to end.
func (k *Marker) NarrowAll(ctx context.Context) error {
	return k.narrow(ctx, func(*openMark) bool { return true })
}

// narrow waits for no transaction, since a change is noted before its swap.
func (k *Marker) narrow(ctx context.Context, isDue func(*openMark) bool) error {
	var due []*openMark
	k.mu.Lock()
	for s, m := range k.open {
		if isDue(m) {
			due = append(due, m)
			delete(k.open, s)
			k.noted -= len(m.noted)
		}
	}
	k.mu.Unlock()
	return parallel.Each(due, maxParallel, func(m *openMark) error {
		m.isOpen = false
		m.spans = Merge(slices.Collect(maps.Keys(m.noted)))
		value := m.encode()
		return k.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
			if tx.Get(m.key()) != nil { // Otherwise it has been swept.
				tx.Put(m.key(), value)
			}
			return nil
		})
	})
}
