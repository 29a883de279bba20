package stripe

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/txn"
)

const (
	// viewAge is how old the view of a share may be when it is reported or
	// borrowed from, and tightViewAge the same once it has shown no room.
	viewAge      = time.Second
	tightViewAge = 25 * time.Millisecond
	// recordCost paces all repeated scans, so that a session reads at most
	// 20,000 records a second for each, however large its share.
	recordCost = 50 * time.Microsecond

	// avoidTime is how long new segments avoid a drive that has failed an op. By
	// then the map says so too, or it was nothing.
	avoidTime = time.Second
	// hostFullTime is how long a drive's host is taken to be full.
	hostFullTime = time.Minute

	// Below tightShare of free space, reclaiming it gets more and more urgent.
	tightShare = 0.25
)

// space is what a session knows of the free zones. See share.go.
type space struct {
	session *cluster.Session
	db      *txn.DB
	lag     *lagWatch
	// events numbers the scans and the changes to views, in order.
	events atomic.Uint64

	mu sync.Mutex
	// home is the share in which the session claims, and borrowed the one that it
	// last turned to when that was full. Either is nil until it has been read.
	home, borrowed [tiers]*share
	reports        []report // the other sessions'
	// These say until when each drive is avoided, and its host taken to be full.
	avoided, hostFull map[cluster.DriveID]time.Time
	// unbacked are the zones for which a full host has had no room.
	unbacked map[arenaID]zoneSet
	// nextSearch is when everyShare may read them all again.
	nextSearch time.Time
}

func newSpace(session *cluster.Session, db *txn.DB, lag *lagWatch) *space {
	return &space{
		session: session, db: db, lag: lag,
		avoided:  make(map[cluster.DriveID]time.Time),
		hostFull: make(map[cluster.DriveID]time.Time),
		unbacked: make(map[arenaID]zoneSet),
	}
}

// scan reads a range of arenas into a new share. It shows their segments to
// visit, if that is not nil.
func (sp *space) scan(ctx context.Context, r arenaRange, visit func(*segment)) (*share, error) {
	sh := newShare(r)
	sh.scanned = time.Now()
	began := sp.events.Add(1)
	for i := range sh.arenas {
		sh.arenas[i].asOf = began
	}
	var err error
	sh.records, err = scanArenas(ctx, sp.db, r, arenaVisitor{
		arena:   func(id arenaID, a arena) { sh.arenas[id.index-r.first].arena = a },
		segment: visit,
		malformed: func(key []byte, _ error) {
			if len(key) == arenaKeySize {
				sh.arenas[arenaOfKey(key).index-r.first].unusable = true
			}
		},
	})
	return sh, err
}

// scanOwned visits the segments whose upkeep falls to the session, and returns how
// many records it read. That also renews the view of its share.
func (sp *space) scanOwned(ctx context.Context, t tier, visit func(*segment)) (records int, _ error) {
	owned := seatOf(sp.session).owned(sp.session.Map().Layout, t)
	if owned.count() == 0 {
		return 0, nil
	}
	sh, err := sp.renew(ctx, &sp.home[t], owned, visit)
	return sh.records, err
}

// renew reads a range of arenas into a slot.
func (sp *space) renew(ctx context.Context, slot **share, r arenaRange, visit func(*segment)) (sh *share, err error) {
	if slot == &sp.home[r.tier] {
		sh, err = sp.scanWithHealth(ctx, sp.session.Map(), r, visit)
	} else {
		sh, err = sp.scan(ctx, r, visit)
	}
	if err == nil {
		sp.keep(slot, sh)
	} else if ctx.Err() == nil {
		sp.forgetHealth(slot)
	}
	return sh, err
}

// forgetHealth makes status read a share for itself, and so meet what kept the
// session from reading it.
func (sp *space) forgetHealth(slot **share) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if *slot != nil {
		(*slot).health = shareHealth{}
	}
}

// keep puts a share in its slot. A scan may have missed a claim that was made while
// it ran, so an arena of which the slot has later news keeps its view. Working out
// an arena's room is dear, so that is carried over for those that have not changed.
func (sp *space) keep(slot **share, sh *share) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	old := *slot
	*slot = sh
	for i := range sh.arenas {
		if old == nil || !old.contains(sh.id(i)) {
			continue
		}
		now := &sh.arenas[i]
		was := &old.arenas[sh.first+i-old.first]
		switch {
		case was.asOf > now.asOf:
			*now = *was
		case !now.unusable && slices.Equal(now.taken, was.taken):
			now.room = was.room
			now.roomUnder = was.roomUnder
		}
	}
}

// refresh returns the share in a slot, having read it unless it is of the given
// range and no older than age.
func (sp *space) refresh(ctx context.Context, slot **share, r arenaRange, age time.Duration) (*share, error) {
	sp.mu.Lock()
	sh := *slot
	sp.mu.Unlock()
	if sh != nil && sh.arenaRange == r && time.Since(sh.scanned) <= max(age, time.Duration(sh.records)*recordCost) {
		return sh, nil
	}
	return sp.renew(ctx, slot, r, nil)
}

// homeShare returns a view of the session's share that is no older than age.
func (sp *space) homeShare(ctx context.Context, t tier, age time.Duration) (*share, error) {
	return sp.refresh(ctx, &sp.home[t], seatOf(sp.session).home(sp.session.Map().Layout, t), age)
}

// anyAge accepts a view however old it is.
const anyAge = time.Duration(math.MaxInt64)

// shares yields the shares in which p may look for room, and reads each only when
// it is asked for: first the session's own, and then up to so many of others'.
func (sp *space) shares(ctx context.Context, m *cluster.Map, t tier, p privilege, maxLenders int) iter.Seq2[*share, error] {
	return func(yield func(*share, error) bool) {
		if !yield(sp.homeShare(ctx, t, anyAge)) {
			return
		}
		lenders := sp.lenders(m, t, p)
		sp.mu.Lock()
		last := sp.borrowed[t]
		sp.mu.Unlock()
		// Borrowing from the same share again needs no scan.
		if last != nil && slices.Contains(lenders, last.arenaRange) {
			if !yield(sp.refresh(ctx, &sp.borrowed[t], last.arenaRange, viewAge)) {
				return
			}
		}
		if !yield(sp.homeShare(ctx, t, tightViewAge)) {
			return
		}
		for _, r := range lenders[:min(len(lenders), maxLenders)] {
			if !yield(sp.refresh(ctx, &sp.borrowed[t], r, tightViewAge)) {
				return
			}
		}
	}
}

// update changes every view of an arena.
func (sp *space) update(id arenaID, change func(*arena)) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for _, sh := range []*share{sp.home[id.tier], sp.borrowed[id.tier]} {
		if sh != nil && sh.contains(id) {
			view := &sh.arenas[id.index-sh.first]
			change(&view.arena)
			view.roomUnder = nil
			view.asOf = sp.events.Add(1)
		}
	}
}

// see takes in an arena's record.
func (sp *space) see(id arenaID, a arena) {
	sp.update(id, func(view *arena) { *view = arena{slices.Clone(a.taken), slices.Clone(a.written)} })
}

// note takes in a change that has been committed.
func (sp *space) note(m *cluster.Map, c zoneChange) {
	for _, id := range c.arenas(m) {
		sp.update(id, func(view *arena) { _ = c.apply(m, id, view) }) // It fails if the view has the change.
	}
}

// markUnbacked notes that a drive's host has had no room for a zone.
func (sp *space) markUnbacked(m *cluster.Map, p place) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	id, bit := p.arena(m)
	zones := sp.unbacked[id]
	zones.add(p.drive, bit)
	sp.unbacked[id] = zones
}

func (sp *space) isUnbacked(m *cluster.Map, p place) bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	id, bit := p.arena(m)
	return sp.unbacked[id].on(p.drive)&bit != 0
}

// noteRefusals marks the places whose ops have found no room. There is an op for each place.
func (sp *space) noteRefusals(m *cluster.Map, places []place, ops []cluster.Op) {
	for i := range ops {
		if errors.Is(ops[i].Err, fabric.ErrNoSpace) {
			sp.markUnbacked(m, places[i])
		}
	}
}

// blame notes that an op has failed.
func (sp *space) blame(m *cluster.Map, d cluster.DriveID, cause error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	now := time.Now()
	switch {
	case errors.Is(cause, fabric.ErrMismatch), !up(m, d):
	case errors.Is(cause, fabric.ErrNoSpace):
		sp.hostFull[d] = now.Add(hostFullTime)
	case errors.Is(cause, fabric.ErrUnreachable):
		for _, sibling := range m.DrivesOf(m.Drives[d].Enclosure) {
			sp.avoided[sibling] = now.Add(avoidTime)
		}
	default:
		sp.avoided[d] = now.Add(avoidTime)
	}
}

func (sp *space) isHostFull(d cluster.DriveID) bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return time.Now().Before(sp.hostFull[d])
}

// anyHostFull reports whether some drive's host is taken to be full.
func (sp *space) anyHostFull() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	maps.DeleteFunc(sp.hostFull, func(_ cluster.DriveID, until time.Time) bool { return time.Now().After(until) })
	if len(sp.hostFull) == 0 {
		clear(sp.unbacked)
	}
	return len(sp.hostFull) > 0
}

// inService reports whether a drive takes new strips, or will when it answers again.
func inService(d cluster.Drive) bool { return d.State < cluster.Lost && !d.Draining }

// fullWidth is the width of a segment on all the drives in service.
func fullWidth(m *cluster.Map, t tier) int {
	room := make([]int64, len(m.Drives))
	for id, d := range m.Drives {
		if inService(d) {
			room[id] = 1
		}
	}
	return t.widest(m, room)
}

// pressure rises from 0, while a tier has room to spare, to 1 when it is full.
func (sp *space) pressure(m *cluster.Map, t tier) float64 {
	total := sp.total(m, sp.report(m, t))
	if total.capacity == 0 {
		return 0 // Nothing is known yet, or no stripe can be placed until hardware returns.
	}
	return max(1-float64(total.free)/float64(total.capacity)/tightShare, 0)
}
