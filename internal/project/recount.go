package project

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

const (
	// quietTime settles this race. Session A counts a range, and is held up. B changes an
	// inode, finds that the tally happens to be right, and writes nothing. A then stores its
	// old count. So B's count is final only if it began quietTime after B's change, and A's
	// only if it was stored within quietTime of its beginning. For the race to happen, one
	// of the two must fail, and that session counts again. Each times itself by its own clock.
	//
	// Waiting also lets one count cover a whole burst of changes.
	quietTime = time.Second
	// maxUncounted is how long a range that never falls quiet waits for a count.
	maxUncounted = 1900 * time.Millisecond
)

// RecountDue counts the ranges that the session has changed, and whose turn has come, and
// corrects their tallies. It reads nothing if there are none.
func (l *Ledger) RecountDue(ctx context.Context) error {
	return l.recount(ctx, false)
}

// Recount counts all the ranges that the session has changed, now and by itself.
func (l *Ledger) Recount(ctx context.Context) error {
	return l.recount(ctx, true)
}

// RecountAll is Recount, but also for what other sessions have changed, and may have yet to count.
func (l *Ledger) RecountAll(ctx context.Context) error {
	marks, err := l.readMarks(ctx)
	if err != nil {
		return err
	}
	for _, m := range marks {
		if m.session == l.session.ID() {
			continue
		}
		if err := l.hold(m.zone); err != nil {
			return err
		}
		l.release(m.zone, m.zone.ranges()...)
	}
	return l.Recount(ctx)
}

// A rangeCount is one dirty range on its way through a recount.
type rangeCount struct {
	first   uint64
	changed time.Time
	// These two were read before the count.
	stored  tallies
	receipt []byte

	due []correction
	// unsure says that the tallies may be wrong afterwards.
	unsure bool
}

func (l *Ledger) recount(ctx context.Context, forced bool) error {
	ctx = txn.WithoutRequest(ctx)
	ranges, cleanZones := l.holdRanges(forced)
	var err error
	for _, batch := range l.byZone(ranges) {
		began := time.Now()
		err = cmp.Or(err, l.countAndCorrect(ctx, batch, began, forced))
		l.releaseRanges(batch, began)
	}
	for _, z := range cleanZones {
		err = cmp.Or(err, l.unmarkIfIdle(ctx, z))
	}
	return err
}

// byZone divides ranges, which are in order, and starts at a random zone. Sessions that
// have changed the same zones then count different ones, and find receipts for the rest.
func (l *Ledger) byZone(ranges []*rangeCount) (batches [][]*rangeCount) {
	for i, r := range ranges {
		if i == 0 || zoneOf(r.first) != zoneOf(ranges[i-1].first) {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], r)
	}
	if len(batches) < 2 {
		return batches
	}
	start := l.session.Random() % uint64(len(batches))
	return slices.Concat(batches[start:], batches[:start])
}

func (l *Ledger) countAndCorrect(ctx context.Context, ranges []*rangeCount, began time.Time, forced bool) error {
	countedAt := l.session.Now()
	var readErr error
	uncounted := map[uint64]*rangeCount{}
	view := l.db.View(ctx) // The tallies of a zone usually share a leaf.
	for _, r := range ranges {
		// One range that cannot be read must not hold up the accounts of all the others.
		if err := r.readStored(view); err != nil {
			r.unsure = true
			readErr = err
		} else if forced || !l.isCountedAlready(r, began) {
			uncounted[r.first] = r
		}
	}
	countErr := l.findCorrections(ctx, uncounted)

	wrong := slices.DeleteFunc(slices.Clone(ranges), func(r *rangeCount) bool { return r.due == nil })
	writeErr := l.correct(ctx, wrong, countedAt)
	if writeErr != nil || time.Since(began) >= quietTime {
		for _, r := range wrong {
			r.unsure = true
		}
	}
	return cmp.Or(readErr, countErr, writeErr)
}

func (r *rangeCount) readStored(view *txn.View) error {
	r.stored = tallies{}
	// The receipt comes first. If it is unchanged at the commit, then so is all the rest.
	return view.Scan(receiptKey(r.first), receiptKey(r.first+rangeSize), func(key, value []byte) bool {
		if t := parseTallyKey(key); t.isReceipt() {
			r.receipt = value
		} else {
			r.stored[t] = decodeTally(value)
		}
		return true
	})
}

func (l *Ledger) findCorrections(ctx context.Context, ranges map[uint64]*rangeCount) error {
	return parallel.Each(spansOf(slices.Sorted(maps.Keys(ranges))), maxParallel, func(s Span) error {
		counted, err := l.count(ctx, l.db.Scan, s)
		stored := tallies{}
		for first := s.From; first < s.To; first += rangeSize {
			maps.Copy(stored, ranges[first].stored)
			ranges[first].unsure = err != nil
		}
		if err != nil {
			return err
		}
		for _, c := range differences(stored, counted) {
			ranges[c.first].due = append(ranges[c.first].due, c)
		}
		return nil
	})
}

// holdRanges returns, in order, the ranges that are due, and takes a hold for each. It
// also returns the zones that have no dirty range.
func (l *Ledger) holdRanges(forced bool) (ranges []*rangeCount, clean []zone) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for z, state := range l.zones {
		if len(state.dirty) == 0 {
			clean = append(clean, z)
		}
		for first, r := range state.dirty {
			if forced || time.Since(r.changed) >= quietTime || time.Since(r.uncounted) >= maxUncounted {
				ranges = append(ranges, &rangeCount{first: first, changed: r.changed})
				state.holds++
			}
		}
	}
	slices.SortFunc(ranges, func(a, b *rangeCount) int { return cmp.Compare(a.first, b.first) })
	slices.Sort(clean)
	return ranges, clean
}

// releaseRanges ends a count. A range is clean if it was quiet when that began, and its tallies are not in doubt.
// Nor may it have changed since it was held, which can be long before: a receipt stands only for the changes up to then.
func (l *Ledger) releaseRanges(ranges []*rangeCount, began time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range ranges {
		state := l.zones[zoneOf(r.first)]
		state.holds--
		current, isDirty := state.dirty[r.first]
		switch {
		case r.unsure:
			state.dirty[r.first] = dirtyRange{changed: time.Now(), uncounted: began}
		case !isDirty || (current.changed.Equal(r.changed) && began.Sub(r.changed) >= quietTime):
			delete(state.dirty, r.first)
		default:
			state.dirty[r.first] = dirtyRange{changed: current.changed, uncounted: began}
		}
	}
}

// maxCorrections is how many tallies one transaction has room for, with their projects
// and their receipts.
const maxCorrections = 24

// correct writes tallies and their projects' totals. The caller holds their zones.
func (l *Ledger) correct(ctx context.Context, ranges []*rangeCount, countedAt time.Time) error {
	for len(ranges) > 0 {
		size := len(ranges[0].due)
		end := 1
		for end < len(ranges) && size+len(ranges[end].due) <= maxCorrections {
			size += len(ranges[end].due)
			end++
		}
		err := l.db.Run(ctx, func(tx *txn.Tx) error {
			for _, r := range ranges[:end] {
				r.unsure = !r.correct(tx, l.session.Map(), countedAt)
			}
			return nil
		})
		if err != nil {
			return err
		}
		ranges = ranges[end:]
	}
	return nil
}

// correct reports whether tx puts all the range's tallies right. It leaves them alone if
// another session has written them since they were read, as that may have seen more.
func (r *rangeCount) correct(tx *txn.Tx, m *cluster.Map, countedAt time.Time) (isComplete bool) {
	due := r.due[:min(len(r.due), maxCorrections)]
	isOutdated := func(c correction) bool { return decodeTally(tx.Get(c.key())) != c.stored }
	if !bytes.Equal(tx.Get(receiptKey(r.first)), r.receipt) || slices.ContainsFunc(due, isOutdated) {
		return false
	}
	for _, c := range due {
		tx.Put(c.key(), encodeTally(c.counted))
		correctTotal(tx, c)
	}
	isComplete = len(due) == len(r.due)
	tx.Put(receiptKey(r.first), receipt{countedAt, isComplete}.encode())
	return isComplete
}
