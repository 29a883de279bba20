package cell

// A page whose copies are all damaged must not keep its group's other pages from being rebuilt.
// But once a successor is Full, its zeros would pass for a page that was never written. So the rebuild
// first writes the page off: each copy that could come to be trusted gets a tombstone for a header.
//
// A tombstone is a garbled header of a known form, so it reads as damage, also to earlier builds.
// Damaged copies keep their bodies, and a sound one that turns up still mends the page.
// The map lists such pages, so that status goes on telling of them once their groups are whole.

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

var errWrittenOff = fmt.Errorf("%w, and it has been written off", ErrDamaged)

func (g group) tombstone() *header {
	h := new(header)
	copy(h[:], "lost")
	binary.LittleEndian.PutUint32(h[20:], ^h.sum(g.m.ID, g.addr))
	return h
}

func (g group) isTombstone(r replica) bool { return r.garbled && r.stored == *g.tombstone() }

// wasReadable is false if a drive may have failed to read the copy, and so may yet find it sound.
// It gives bytes of 0xff for such a block.
func (r replica) wasReadable() bool {
	unread := bytes.Repeat([]byte{0xff}, headerSize)
	return !bytes.Equal(r.stored[:], unread) && (r.remains == nil || !bytes.Contains(r.remains[:], unread))
}

// scrubOrWriteOff is Scrub for a rebuild. After errWrittenOff, the members may become Full.
func (s *Store) scrubOrWriteOff(ctx context.Context, a Addr) (*Page, error) {
	page, err := s.Scrub(ctx, a)
	if !errors.Is(err, ErrDamaged) {
		return page, err
	}
	_, err = s.retryIn(ctx, a, func(g group) (*Page, error) { return nil, s.writeOff(g) })
	return nil, err
}

// writeOff always fails: with errWrittenOff if it has done its work.
func (s *Store) writeOff(g group) error {
	// The end of the rebuild would give up the absentees, and a lost drive may yet be reopened.
	if slices.ContainsFunc(g.Absent, g.m.MayReturn) {
		return fmt.Errorf("%w; bring back the group's lost drive, or else give it up with shoal declare-lost", g.damaged())
	}
	replicas, err := s.survey(g)
	if err != nil {
		return err
	}
	if _, trust := g.restore(replicas); trust != unfounded || untouched(replicas) {
		return g.damaged() // It has changed since the scrub, and the next rebuild will see to it.
	}
	if err := s.condemn(g, replicas); !errors.Is(err, ErrDamaged) {
		return err
	}
	// The copies that are not rotten are blank, or are known to lack acked updates.
	var ops []cluster.Op
	bury := func(i int) {
		ops = append(ops, g.swap(i, &replicas[i].stored, []fabric.Patch{{Data: g.tombstone()[:]}, g.mark()}, nil))
	}
	for i, r := range replicas {
		if !r.rotten {
			bury(i)
		}
	}
	// If all are rotten, one needs a tombstone all the same, or every sweep would report them again.
	if ops == nil && !slices.ContainsFunc(replicas, g.isTombstone) {
		if i := slices.IndexFunc(replicas, replica.wasReadable); i >= 0 {
			bury(i)
		}
	}
	if ops != nil {
		s.session.Do(g.m, ops)
	}
	switch err := firstError(ops); {
	case err == nil:
		return fmt.Errorf("%v: %w", g.addr, errWrittenOff)
	case errors.Is(err, fabric.ErrMismatch):
		return errRaced
	case errors.Is(err, fabric.ErrNoSpace):
		return fmt.Errorf("%v: %w: %w", g.addr, ErrCramped, err)
	default:
		return err
	}
}

// noteOutcome tells the map whether a scrub has found a cell to be lost.
func (s *Store) noteOutcome(ctx context.Context, a Addr, scrubErr error) error {
	switch {
	case scrubErr == nil:
		return s.session.NoteSound(ctx, a.Group(), a.index())
	case errors.Is(scrubErr, ErrDamaged):
		return s.session.NoteLost(ctx, cluster.LostPage{Group: a.Group(), Cell: a.index(), WrittenOff: errors.Is(scrubErr, errWrittenOff)})
	}
	return nil
}

// scrubLedger is Scrub for a ledger, and makes one that is lost anew.
func (s *Store) scrubLedger(ctx context.Context, t Tract) (*Page, error) {
	page, err := s.Scrub(ctx, t.Ledger)
	if !errors.Is(err, ErrDamaged) {
		return page, err
	}
	if _, err := s.retryIn(ctx, t.Ledger, func(g group) (*Page, error) { return nil, s.remakeLedger(g, t) }); err != nil {
		return nil, err
	}
	return s.Scrub(ctx, t.Ledger)
}

// remakeLedger gives one member a new version of a lost ledger, from which any reader mends the others.
//
// The version says that every cell may have been written. That is true whatever the lost one said,
// and stays true, and the bits are only a guide. So it may replace any version, however late it
// lands, and needs no reservation. Nor may it have one: if its maker died then, the reserved
// member would pass for a ledger that was never written, and no rebuild would copy its cells.
func (s *Store) remakeLedger(g group, t Tract) error {
	replicas, err := s.survey(g)
	if err != nil {
		return err
	}
	if _, trust := g.restore(replicas); trust != unfounded || untouched(replicas) {
		return nil // Another session has done it, or a copy has come back.
	}
	s.session.Logger().Warn("a ledger of free metadata pages is lost, and is made anew; no file is affected", "cell", g.addr)
	remade := new(image)
	binary.LittleEndian.PutUint32(remade.body(), t.cells)
	// Any member may have forgotten what it granted.
	remade.seal(g, highestCounter(replicas)+largestStep, 0, 0)
	err = s.placeBid(g, g.swap(0, &replicas[0].stored, g.changes(nil, remade), nil))
	if errors.Is(err, fabric.ErrNoSpace) {
		return fmt.Errorf("%v: %w: %w", g.addr, ErrCramped, err)
	}
	return err
}
