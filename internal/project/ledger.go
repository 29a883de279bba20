package project

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// Inode numbers are divided into zones, and each zone into ranges. A range is small,
// since it is counted again after every change. A zone is large, so that few changes
// have to wait for a mark.
const (
	rangeSize     = 256
	rangesPerZone = 64
	zoneSize      = rangeSize * rangesPerZone

	// markLinger is how long a mark stays once its zone is idle. Longer would save more
	// marks, and leave more to count after a death.
	markLinger = 2 * time.Minute
)

// A Span is the inode numbers in [From, To).
type Span struct{ From, To uint64 }

// rangeOf returns the first number of an inode's range, by which that is known.
func rangeOf(ino uint64) uint64 { return ino - ino%rangeSize }

// A zone is known by its first inode number.
type zone uint64

func zoneOf(ino uint64) zone { return zone(ino - ino%zoneSize) }

func (z zone) span() Span { return Span{uint64(z), uint64(z) + zoneSize} }

func (z zone) ranges() (firsts []uint64) {
	for i := range uint64(rangesPerZone) {
		firsts = append(firsts, uint64(z)+i*rangeSize)
	}
	return firsts
}

// Inodes is the namespace as a Ledger sees it.
type Inodes interface {
	// Count visits the inodes in a span that belong to a project. It reads them with scan.
	Count(ctx context.Context, scan Scanner, s Span, visit func(ino uint64, id ID, u Usage)) error
	// FirstOf returns the least number that a session can give an inode.
	FirstOf(cluster.SessionID) uint64
}

// A Scanner is txn.DB.Scan, or txn.DB.Settle.
type Scanner = func(ctx context.Context, from, to []byte, visit txn.Visitor) error

// A Ledger is one session's part in the accounts of all projects.
type Ledger struct {
	session *cluster.Session
	db      *txn.DB
	inodes  Inodes

	remembered atomic.Pointer[map[ID]Project] // never changed in place
	hasLeaves  atomic.Bool                    // see Prepare
	// marking keeps the writing and the deleting of one zone's mark from overlapping.
	marking singleflight.Group

	mu sync.Mutex
	// zones holds only those whose marks are durable.
	zones map[zone]*zoneState
}

type zoneState struct {
	holds    int // changes in progress
	dirty    map[uint64]dirtyRange
	lastUsed time.Time
}

// A dirtyRange is one that is to be counted again.
type dirtyRange struct {
	changed time.Time // last
	// uncounted is when it became dirty, or was last counted.
	uncounted time.Time
}

// Open returns the session's ledger.
func Open(s *cluster.Session, db *txn.DB, inodes Inodes) *Ledger {
	l := &Ledger{session: s, db: db, inodes: inodes, zones: map[zone]*zoneState{}}
	l.remembered.Store(new(map[ID]Project))
	for _, prefix := range []byte{keyspace.DirtyZones, keyspace.Tallies, keyspace.Projects} {
		db.Expect(prefix, checkRecord)
	}
	db.Declare(keyspace.DirtyZones, txn.Region{Keeps: keptFor(marksOf)})
	db.Declare(keyspace.Tallies, txn.Region{Keeps: keptFor(l.talliesOf), Unit: 1 + 8})
	db.Declare(keyspace.Projects, txn.Region{Keeps: func(_ *cluster.Map, low []byte) bool { return len(low) == 1 }})
	return l
}

// keptFor keeps the leaf that begins at a session's key for as long as the session lives.
func keptFor(start func(cluster.SessionID) codec.Writer) func(*cluster.Map, []byte) bool {
	return func(m *cluster.Map, low []byte) bool {
		return slices.ContainsFunc(m.Sessions, func(s cluster.SessionInfo) bool { return bytes.Equal(start(s.ID), low) })
	}
}

// talliesOf is where the tallies of the inodes that a session makes begin.
func (l *Ledger) talliesOf(s cluster.SessionID) codec.Writer {
	return codec.Writer{keyspace.Tallies}.Word(l.inodes.FirstOf(s))
}

const (
	markKeySize = 1 + 8 + 8
	markValue   = 1 // A record cannot be empty.
)

func marksOf(s cluster.SessionID) codec.Writer {
	return codec.Writer{keyspace.DirtyZones}.Word(uint64(s))
}

type mark struct {
	session cluster.SessionID
	zone    zone
}

func (m mark) key() []byte { return marksOf(m.session).Word(uint64(m.zone)) }

func (l *Ledger) readMarks(ctx context.Context) (marks []mark, err error) {
	prefix := []byte{keyspace.DirtyZones}
	err = l.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, _ []byte) bool {
		marks = append(marks, mark{cluster.SessionID(binary.BigEndian.Uint64(key[1:])), zone(binary.BigEndian.Uint64(key[9:]))})
		return true
	})
	return marks, err
}

// Hold must be called before a change to what an inode adds to a project's usage. If it
// returns true, the change may be made, and Release must follow. Otherwise the caller
// must call Mark, and try again. Hold does not block.
func (l *Ledger) Hold(ino uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	state := l.zones[zoneOf(ino)]
	if state != nil {
		state.holds++
	}
	return state != nil
}

// Release is called once a change has been committed, or never will be.
func (l *Ledger) Release(ino uint64) { l.release(zoneOf(ino), rangeOf(ino)) }

// release ends a hold on a zone, and notes that some of its ranges have changed.
func (l *Ledger) release(z zone, changed ...uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	state := l.zones[z]
	state.holds--
	state.lastUsed = now
	for _, first := range changed {
		r, isDirty := state.dirty[first]
		if !isDirty {
			r.uncounted = now
		}
		r.changed = now
		state.dirty[first] = r
	}
}

// hold is Hold for a caller that may wait.
func (l *Ledger) hold(z zone) error {
	for !l.Hold(uint64(z)) {
		if err := l.Mark(uint64(z)); err != nil {
			return err
		}
	}
	return nil
}

// Mark marks an inode's zone as dirty. It may return without having done so, if the
// zone's last mark was just being deleted.
func (l *Ledger) Mark(ino uint64) error {
	z := zoneOf(ino)
	_, err, _ := l.marking.Do(fmt.Sprint(z), func() (any, error) {
		if l.Hold(ino) {
			l.release(z)
			return nil, nil
		}
		if err := l.put(l.session.Context(), mark{l.session.ID(), z}.key(), []byte{markValue}); err != nil {
			return nil, fmt.Errorf("mark a zone of inodes as dirty: %w", err)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		l.zones[z] = &zoneState{dirty: map[uint64]dirtyRange{}, lastUsed: time.Now()}
		return nil, nil
	})
	return err
}

// Prepare does in advance what a change to an inode would otherwise wait for. It gives
// the session leaves of its own for its marks and its tallies, and marks the inode's zone.
func (l *Ledger) Prepare(ctx context.Context, ino uint64) error {
	if !l.hasLeaves.Load() {
		err := l.db.Cut(ctx, marksOf(l.session.ID()), l.talliesOf(l.session.ID()), []byte{keyspace.Projects})
		if err != nil {
			return err
		}
		l.hasLeaves.Store(true)
	}
	return l.Mark(ino)
}

// unmarkIfIdle deletes the mark of a zone whose tallies have long been right.
func (l *Ledger) unmarkIfIdle(ctx context.Context, z zone) error {
	_, err, _ := l.marking.Do(fmt.Sprint(z), func() (any, error) {
		l.mu.Lock()
		state := l.zones[z]
		isIdle := state != nil && state.holds == 0 && len(state.dirty) == 0 && time.Since(state.lastUsed) > markLinger
		if isIdle {
			delete(l.zones, z)
		}
		l.mu.Unlock()
		if !isIdle {
			return nil, nil
		}
		return nil, l.put(ctx, mark{l.session.ID(), z}.key(), nil)
	})
	return err
}

func (l *Ledger) put(ctx context.Context, key, value []byte) error {
	return l.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Put(key, value)
		return nil
	})
}

// Inherit takes over the marks of evicted sessions, and counts their zones. It returns those.
func (l *Ledger) Inherit(ctx context.Context) (zones []Span, _ error) {
	marks, err := l.readMarks(ctx)
	if err != nil {
		return nil, err
	}
	m := l.session.Map()
	marks = slices.DeleteFunc(marks, func(left mark) bool { return !m.Evicted(left.session) })
	if len(marks) == 0 {
		return nil, nil
	}
	if _, err := l.session.Seal(ctx); err != nil {
		return nil, err
	}
	err = parallel.Each(marks, maxParallel, func(left mark) error {
		if err := l.hold(left.zone); err != nil {
			return err
		}
		defer l.release(left.zone, left.zone.ranges()...)
		// A change that the evicted session left half done could still be finished by any
		// reader, after the count. So all such are first finished or undone.
		if _, _, err := l.survey(ctx, l.db.Settle, left.zone.span()); err != nil {
			return err
		}
		return l.put(ctx, left.key(), nil)
	})
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.zone, b.zone) })
	for _, left := range marks {
		zones = append(zones, left.zone.span())
	}
	return slices.Compact(zones), cmp.Or(l.Recount(ctx), err)
}
