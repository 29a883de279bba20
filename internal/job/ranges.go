package job

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	// candidatesPerSession keeps the sessions that claim at one moment from choosing the same range.
	candidatesPerSession = 4
	// maxClaimTries bounds the races that a session loses before it looks again.
	maxClaimTries = 4
	// Forks that have not been begun are saved in about so many records. One each would
	// cost more than the work, where they are small directories.
	recordsOfUnbegun = 8
)

var errTaken = errors.New("another session has the range")

func (b *Board) scanRanges(ctx context.Context, h *header, visit func(*savedRange) bool) error {
	prefix := h.prefix(rangeRecord)
	return b.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		s, _ := decodeRange(key, value)
		return visit(s)
	})
}

func isFree(holder cluster.SessionID, m *cluster.Map) bool { return holder == 0 || m.Evicted(holder) }

// claim returns a range that the session now holds, or nil.
func (b *Board) claim(ctx context.Context, h *header, takesReferred bool) (*savedRange, error) {
	mayClaim := func(s *savedRange, m *cluster.Map) bool {
		return s.forksLeft == 0 && isFree(s.holder, m) && (takesReferred || !s.isReferred)
	}
	_, sessions, _ := b.session.Seat()
	var candidates []*savedRange
	err := b.scanRanges(ctx, h, func(s *savedRange) bool {
		if mayClaim(s, b.session.Map()) {
			candidates = append(candidates, s)
		}
		return len(candidates) < candidatesPerSession*sessions
	})
	if err != nil {
		return nil, err
	}
	for range min(len(candidates), maxClaimTries) {
		i := slices.IndexFunc(candidates, func(s *savedRange) bool { return s.isReferred })
		if i < 0 {
			i = int(b.session.Random() % uint64(len(candidates)))
		}
		seen := candidates[i]
		candidates = slices.Delete(candidates, i, i+1)
		if err := b.shutOut(ctx, seen.holder); err != nil {
			return nil, err
		}
		var claimed savedRange
		err := b.transact(ctx, func(tx *txn.Tx) {
			editRange(tx, seen.key(), func(s *savedRange) error {
				if s.holder != seen.holder || !mayClaim(s, b.session.Map()) {
					return errTaken
				}
				s.holder = b.session.ID()
				claimed = *s
				return nil
			})
		})
		if err == nil {
			return &claimed, nil
		}
		if !errors.Is(err, errTaken) {
			return nil, err
		}
	}
	return nil, nil
}

// shutOut returns once an evicted holder can write no more.
func (b *Board) shutOut(ctx context.Context, holder cluster.SessionID) error {
	if holder == 0 {
		return nil
	}
	_, err := b.session.Seal(ctx)
	return err
}

func editRange(tx *txn.Tx, key []byte, edit func(*savedRange) error) {
	tx.Edit(key, func(old []byte) ([]byte, error) {
		if old == nil {
			return nil, errTaken
		}
		s, _ := decodeRange(key, old)
		err := edit(s)
		return s.encode(), err
	})
}

// replaceHeld needs no fear of an old holder, who has been evicted. Its check is for a broken invariant.
func (b *Board) replaceHeld(tx *txn.Tx, s *savedRange, value []byte) {
	key := s.key()
	tx.Edit(key, func(old []byte) ([]byte, error) {
		if found, err := decodeRange(key, old); err != nil || found.holder != b.session.ID() {
			return nil, errTaken
		}
		return value, nil
	})
}

func (s *savedRange) piece() *piece {
	if len(s.cursors) == 1 {
		return &piece{cursor: s.cursors[0], counts: s.counts}
	}
	return &piece{counts: s.counts, fork: newFork(s.cursors, nil, Counts{})}
}

// giveBack saves what is left of a range that the session holds, and ends the claim. If that cannot be saved,
// the slice is repeated. It takes the session's context, since nobody else can end the claim of a live session.
func (b *Board) giveBack(h *header, s *savedRange, p *piece, refers bool) error {
	ctx := b.session.Context()
	var held []heldRange
	var err error
	if p.isDone() {
		err = b.finish(ctx, h, s, p.counts)
	} else {
		held, err = b.save(ctx, s, p, refers)
	}
	if err == nil {
		for _, child := range held {
			err = cmp.Or(b.giveBack(h, child.savedRange, child.left, refers), err)
		}
		return err
	}
	unchanged := *s
	unchanged.holder = 0
	unchanged.isReferred = true
	return errors.Join(err, ignoreTaken(b.transact(ctx, func(tx *txn.Tx) { b.replaceHeld(tx, s, unchanged.encode()) })))
}

func ignoreTaken(err error) error {
	if errors.Is(err, errTaken) {
		return nil
	}
	return err
}

// finish deletes a range, and tells its parent. The end of the first range is that of the job.
func (b *Board) finish(ctx context.Context, h *header, s *savedRange, counts Counts) error {
	return b.transact(ctx, func(tx *txn.Tx) {
		b.replaceHeld(tx, s, nil)
		if s.depth == 0 {
			editHeader(tx, h, func(h *header) {
				h.counts = counts
				h.ended = b.session.Now()
			})
			return
		}
		editRange(tx, s.parentKey(), func(parent *savedRange) error {
			parent.forksLeft--
			parent.counts.Add(counts)
			return nil
		})
	})
}

// A heldRange has been saved as it was before it forked.
type heldRange struct {
	*savedRange
	left *piece
}

// save writes a range and its forks. Those that have forks of their own stay with the session, which must give them back next.
func (b *Board) save(ctx context.Context, s *savedRange, p *piece, refers bool) (held []heldRange, _ error) {
	saved := savedRange{run: s.run, depth: s.depth, id: s.id, parent: s.parent, isReferred: refers, counts: p.counts}
	next := p.cursor
	var children []*savedRange
	if p.fork != nil {
		newChild := func(counts Counts, cursors ...[]byte) *savedRange {
			child := &savedRange{run: s.run, depth: s.depth + 1, id: b.session.Random(), parent: s.id, isReferred: refers, counts: counts, cursors: cursors}
			children = append(children, child)
			return child
		}
		var unbegun [][]byte
		for _, forked := range p.fork.pieces {
			if !forked.isBegun {
				unbegun = append(unbegun, forked.cursor)
			} else if child := newChild(forked.counts, forked.cursor); forked.fork != nil {
				child.holder = b.session.ID()
				held = append(held, heldRange{child, forked})
			}
		}
		for _, cursors := range pack(unbegun) {
			newChild(Counts{}, cursors...)
		}
		next = p.fork.next
		saved.counts.Add(p.fork.counts)
		saved.forksLeft = uint64(len(children))
		saved.isReferred = false
	}
	if next != nil {
		saved.cursors = [][]byte{next}
	}
	return held, b.transact(ctx, func(tx *txn.Tx) {
		b.replaceHeld(tx, s, saved.encode())
		for _, child := range children {
			tx.Put(child.key(), child.encode())
		}
	})
}

// pack divides cursors among records.
func pack(cursors [][]byte) (records [][][]byte) {
	const maxBytes = txn.MaxValue - 200
	perRecord := (len(cursors) + recordsOfUnbegun - 1) / recordsOfUnbegun
	size := 0
	for _, cursor := range cursors {
		if records == nil || len(records[len(records)-1]) == perRecord || size+len(cursor) > maxBytes {
			records = append(records, nil)
			size = 0
		}
		records[len(records)-1] = append(records[len(records)-1], cursor)
		size += len(cursor)
	}
	return records
}
