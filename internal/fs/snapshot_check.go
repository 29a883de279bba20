package fs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// salvageVersions visits the versions that can be read. A cluster that has never had a cut has none.
func (f *FS) salvageVersions(ctx context.Context, visit func(txn.Version), lost func(from []byte, err error)) error {
	if f.session.Map().Cut == 0 {
		return nil
	}
	for _, prefix := range [][]byte{{keyspace.Inodes}, {keyspace.Lanes}} {
		err := f.db.SalvageVersions(ctx, prefix, keyspace.End(prefix), func(v txn.Version) bool {
			if v.Died != 0 {
				visit(v)
			}
			return true
		}, lost)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkVersions counts the versions, and checks their extents.
func (f *FS) checkVersions(ctx context.Context, c *Census, report func(Problem), lost func([]byte, error)) error {
	reportOld := func(p Problem) {
		p.Detail = "in an old version, " + p.Detail
		report(p)
	}
	var pieces errgroup.Group
	pieces.SetLimit(maxChunkChecks)
	err := f.salvageVersions(ctx, func(v txn.Version) {
		c.Versions++
		if schema.IsChunkKey(v.Key) {
			pieces.Go(func() error { return f.checkChunk(ctx, v.Key, v.Value, reportOld) })
		}
	}, lost)
	return cmp.Or(err, pieces.Wait())
}

// findFormerNames is FindNames for the wanted inodes that only snapshots still name, and for their directories.
func (f *FS) findFormerNames(ctx context.Context, c *Census, wanted map[Ino]bool) error {
	visit := func(v txn.Version) {
		switch ino, kind, _ := schema.ParseKey(v.Key); kind {
		case 0:
			if n := schema.DecodeInode(ino, v.Value); wanted[ino] && n.Is(schema.IsPart|schema.Completed) {
				c.tally(ino).flags, c.tally(ino).parent = n.Flags, n.Parent
				wanted[n.Parent] = true
			}
		case schema.EntryRecord:
			child, kind := schema.DecodeTarget(v.Value)
			if !wanted[child] && kind != Directory {
				return
			}
			if t := c.tally(child); t.dir == 0 && t.flags&schema.Restorable == 0 {
				t.dir, t.name, t.hasOnlyFormerName = ino, schema.KeyName(v.Key), true
			}
		}
	}
	// A part leads to its upload, and that to its object, each of which a scan may have passed.
	for before := 0; len(wanted) > before; {
		before = len(wanted)
		if err := f.salvageVersions(ctx, visit, func([]byte, error) {}); err != nil {
			return err
		}
	}
	return nil
}

// checkClone checks that each file which a clone reads from exists as of its cut, and is pinned.
func (f *FS) checkClone(ctx context.Context, clone Ino, base Part, report func(Problem)) error {
	parts, err := f.partsUnder(ctx, base)
	pins, past := f.db.View(ctx), f.db.View(txn.Afresh(txn.AsOf(ctx, base.Cut)))
	isSound := true
	for _, pin := range pinsOf(clone, base, parts) {
		stored, pinErr := pins.Get(pin.Record().Key)
		source, sourceErr := past.Get(pin.Source.Key())
		err = cmp.Or(err, translate(pinErr), translate(sourceErr))
		isSound = isSound && source != nil && stored != nil && bytes.HasPrefix(pin.Record().Value, stored) // It need have no range.
	}
	if err = ignoring(err, ErrDamaged); err != nil || isSound {
		return err
	}
	// A clone is a draft, which is made for no name, until it has been pinned.
	n, err := f.readInode(ctx, clone)
	if isDraft := n.Is(schema.Unclaimed) && n.Parent == 0; n.BaseSize > 0 && !isDraft {
		detail := fmt.Sprintf("it is a clone of inode %#x, which is missing or is not held for it", uint64(base.Ino))
		report(Problem{Fault: DanglingExtent, Ino: clone, Detail: detail})
	}
	return ignoring(err, ErrStale)
}

// pinsOn returns those that can be read, of the pins on a file.
func (f *FS) pinsOn(ctx context.Context, source Ino) (pins []schema.Pin, _ error) {
	prefix := schema.PinsPrefix(source)
	err := f.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		pins = append(pins, schema.DecodePin(key, value))
		return true
	})
	return pins, ignoring(translate(err), ErrDamaged)
}

// ClonesOf returns the clones that were made of a file while it had any of some pieces, and the clones of those.
func (f *FS) ClonesOf(ctx context.Context, source Ino, pieces []stripe.Piece) (clones []Ino, _ error) {
	pins, err := f.pinsOn(ctx, source)
	if err != nil {
		return nil, err
	}
	isFound := map[Ino]bool{}
	add := func(clone Ino) {
		if !isFound[clone] {
			isFound[clone] = true
			clones = append(clones, clone)
		}
	}
	for _, pin := range pins {
		hadAny, err := f.hasAnyOf(txn.Afresh(txn.AsOf(ctx, pin.Cut)), pieces)
		if err != nil {
			return nil, err
		}
		if hadAny {
			add(pin.Clone)
		}
	}
	for i := 0; i < len(clones) && err == nil; i++ {
		pins, err = f.pinsOn(ctx, clones[i])
		for _, pin := range pins {
			add(pin.Clone)
		}
	}
	return clones, err
}

// hasAnyOf reports whether their file points at any of some pieces. If its records are damaged too, it may.
func (f *FS) hasAnyOf(ctx context.Context, pieces []stripe.Piece) (bool, error) {
	for _, p := range pieces {
		list, err := f.scanExtents(ctx, Ino(p.File), p.Offset, pieceEnd(p), unlimited)
		if err != nil || len(usedBy([]schema.Extents{list}, p)) > 0 {
			return true, ignoring(err, ErrDamaged)
		}
	}
	return false, nil
}
