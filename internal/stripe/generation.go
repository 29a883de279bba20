package stripe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fabric"
)

// Each claim on a zone has a generation that is never used again, and each zone
// has a word on its drive. Every write to the zone is a CAS that compares the
// word, so a writer whose claim has been succeeded writes nothing, however long
// it slept. The word moves to a claim in three steps:
//
//  1. Read it.
//  2. See in the tree that the claim still stands.
//  3. CAS it from what was read.
//
// A later claim begins after step 2, so whatever it does to the word fails step
// 3. The obvious design, a counter that may only be raised, has to believe the
// word, which may have rotted to anything or been rolled back. Here it is never
// believed, only compared. But a drive that restarts may bring an old word back,
// so what was seen in step 2 is good only for the incarnation of step 1.
//
// So the word, and not the epoch, keeps an owner's strip from doing harm. The epoch matters only to its
// ack: whoever acks must know a map that is as late as the drive's. When the links are full, a second of strips
// is on its way at any moment, and each new epoch would have all of those sent again. So they may land late.
// The owner then fetches the map, and only compares the word again. If that succeeds in the same incarnation,
// nobody else has written to the zone, and all is as if the strip had been sent again under that map.

// A role is one of the two kinds of writer that a claim admits, one at a time.
type role uint64

const (
	appending role = iota // the segment's owner
	mending               // anyone; taking this role fences the owner for good
)

// maxSeizeAttempts bounds the races that one call of seize may lose.
const maxSeizeAttempts = 8

var errFenced = errors.New("claim on the zone has been succeeded")

// word is scattered so that rot does not turn one claim's into another's.
func (p place) word(m *cluster.Map, r role) fabric.Patch {
	return fabric.Patch{
		Offset: m.Layout.GenerationOffset(p.zone),
		Data:   codec.Writer(nil).Word(scatter(p.generation | uint64(r))),
	}
}

// write returns an op that stores blocks, if the zone is still seized for r.
func (p place) write(m *cluster.Map, t tier, r role, row int, blocks []byte) cluster.Op {
	return cluster.Op{Drive: p.drive, Op: fabric.Op{
		Verb: fabric.CAS, Space: t.space(), Compare: p.word(m, r),
		Patches: []fabric.Patch{{Offset: p.offset(m, t, row), Data: blocks}},
	}}
}

// swapWord returns an op that moves the zone's word from seen to this claim's.
func (p place) swapWord(m *cluster.Map, seen []byte, r role) cluster.Op {
	word := p.word(m, r)
	return cluster.Op{Drive: p.drive, Op: fabric.Op{
		Verb: fabric.CAS, Compare: fabric.Patch{Offset: word.Offset, Data: seen}, Patches: []fabric.Patch{word},
	}}
}

// seize lets ops under m write to places of a segment, in the given role.
func (s *Store) seize(ctx context.Context, m *cluster.Map, id SegmentID, places []place, r role) error {
	for range maxSeizeAttempts {
		reads := make([]cluster.Op, len(places))
		for i, p := range places {
			reads[i] = cluster.Op{Drive: p.drive, Op: fabric.Op{
				Verb: fabric.Read, Offset: m.Layout.GenerationOffset(p.zone), Into: make([]byte, 8),
			}}
		}
		if err := s.doAll(ctx, m, reads); err != nil {
			return err
		}

		seg, err := s.fetch(ctx, id)
		if err != nil {
			return err
		}
		standing := seg.places()
		var swaps []cluster.Op
		var swapped []place
		for i, p := range places {
			seen, word := reads[i].Into, p.word(m, r)
			switch {
			case !slices.Contains(standing, p):
				return errFenced
			case bytes.Equal(seen, word.Data):
			case bytes.Equal(seen, p.word(m, mending).Data):
				return errFenced
			default:
				swaps = append(swaps, p.swapWord(m, seen, r))
				swapped = append(swapped, p)
			}
		}
		err = s.doAll(ctx, m, swaps)
		s.space.noteRefusals(m, swapped, swaps)
		if !errors.Is(err, fabric.ErrMismatch) {
			return err
		}
	}
	return errFenced
}

// do runs ops, and follows the map through new epochs, but not to a drive that
// has restarted or been avoided since m. It fails only when ctx or the session has ended.
func (s *Store) do(ctx context.Context, m *cluster.Map, ops []cluster.Op) error {
	s.session.Do(m, ops)
	hasLanded := map[int]bool{}
	for latest := m; ; {
		var stale []int
		for i := range ops {
			if errors.Is(ops[i].Err, fabric.ErrStaleEpoch) {
				stale = append(stale, i)
			}
		}
		if stale == nil {
			return context.Cause(s.session.Context())
		}
		if err := s.session.Await(ctx, latest, fabric.ErrStaleEpoch); err != nil {
			return err
		}
		latest = s.session.Map()
		stale = slices.DeleteFunc(stale, func(i int) bool {
			switch op := &ops[i]; {
			case latest.Drives[op.Drive].Started > m.Epoch:
				op.Err = fabric.ErrIncarnation
			case latest.AvoidsSince(m, op.Drive):
				op.Err = fabric.ErrUnreachable
			}
			return !errors.Is(ops[i].Err, fabric.ErrStaleEpoch)
		})
		again := make([]cluster.Op, len(stale))
		for j, i := range stale {
			if ops[i].Err == fabric.ErrLandedLate {
				hasLanded[i] = true
			}
			if hasLanded[i] {
				again[j] = cluster.Op{Drive: ops[i].Drive, Op: fabric.Op{Verb: fabric.CAS, Compare: ops[i].Compare}}
				continue
			}
			again[j] = ops[i]
			if onEnd := ops[i].OnEnd; onEnd != nil {
				again[j].OnEnd = func() {
					ops[i].Err = again[j].Err
					onEnd()
				}
			}
		}
		s.session.Do(latest, again)
		for j, i := range stale {
			ops[i].Err = again[j].Err
			ops[i].Ended = again[j].Ended
		}
	}
}

// doAll is do for ops that must all succeed. New segments will avoid the drives
// of those that fail.
func (s *Store) doAll(ctx context.Context, m *cluster.Map, ops []cluster.Op) error {
	if err := s.do(ctx, m, ops); err != nil {
		return err
	}
	var errs []error
	for i := range ops {
		if op := &ops[i]; op.Err != nil {
			s.space.blame(m, op.Drive, op.Err)
			errs = append(errs, fmt.Errorf("drive %d: %w", op.Drive, op.Err))
		}
	}
	return errors.Join(errs...)
}

// mapFor returns the latest map, once that knows all the drives of seg.
func (s *Store) mapFor(ctx context.Context, seg *segment) (*cluster.Map, error) {
	for {
		m := s.session.Map()
		if seg.knownTo(m) {
			return m, nil
		}
		if err := s.session.Await(ctx, m, fabric.ErrStaleEpoch); err != nil {
			return nil, err
		}
	}
}

func (seg *segment) knownTo(m *cluster.Map) bool {
	return !slices.ContainsFunc(seg.strips, func(st strip) bool {
		return int(max(st.drive, st.incoming.drive)) >= len(m.Drives)
	})
}
