package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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

// checkVersions counts the versions, and checks their extents and bases.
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
		if _, kind, _ := schema.ParseKey(v.Key); kind == schema.LayoutRecord && decodePart(v.Value).Cut != 0 {
			pieces.Go(func() error { return f.checkOldClone(ctx, v, reportOld) })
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

// checkClone checks the base of a live clone.
func (f *FS) checkClone(ctx context.Context, clone Ino, base Part, report func(Problem)) error {
	flaw, err := f.findFlawInBase(ctx, clone, base)
	if err != nil || flaw == "" {
		return err
	}
	return f.reportIfRead(ctx, clone, flaw, report)
}

// checkOldClone is checkClone for a version of a layout record. One that nothing holds may have lost its base rightly.
func (f *FS) checkOldClone(ctx context.Context, layout txn.Version, report func(Problem)) error {
	clone, _, _ := schema.ParseKey(layout.Key)
	flaw, err := f.findFlawInBase(ctx, clone, decodePart(layout.Value))
	if err != nil || flaw == "" {
		return err
	}
	cut, err := f.oldestCutHolding(ctx, layout)
	if _, isUndecided := errors.AsType[*overfullVersion](err); isUndecided {
		return nil
	}
	if err != nil || cut == 0 {
		return ignoring(err, ErrDamaged)
	}
	return f.reportIfRead(txn.AsOf(ctx, cut), clone, flaw, report)
}

// reportIfRead reports a flaw in a clone's base, if the clone shows any of that.
func (f *FS) reportIfRead(ctx context.Context, clone Ino, flaw string, report func(Problem)) error {
	// A clone is a draft, which is made for no name, until it has been pinned.
	n, err := f.readInode(ctx, clone)
	if n.BaseSize > 0 && !n.IsDraft() {
		report(Problem{Fault: DanglingExtent, Ino: clone, Detail: flaw})
	}
	return ignoring(err, ErrStale)
}

// findFlawInBase checks that each file which a clone reads from exists as of its cut, is pinned, and is whole. It returns "" if so.
func (f *FS) findFlawInBase(ctx context.Context, clone Ino, base Part) (flaw string, _ error) {
	parts, err := f.partsUnder(ctx, base)
	pins, past := f.db.View(ctx), f.db.View(txn.Afresh(txn.AsOf(ctx, base.Cut)))
	for _, pin := range pinsOf(clone, base, parts) {
		stored, pinErr := pins.Get(pin.Record().Key)
		source, sourceErr := past.Get(pin.Source.Key())
		lost, chunksErr := countLostChunks(past, schema.DecodeInode(pin.Source, source), pin)
		err = cmp.Or(err, translate(pinErr), translate(sourceErr), translate(chunksErr))
		switch {
		case source == nil || stored == nil || !bytes.HasPrefix(pin.Record().Value, stored): // It need have no range.
			flaw = fmt.Sprintf("it is a clone of inode %#x, which is missing or is not held for it", uint64(base.Ino))
		case lost > 0 && chunksErr == nil:
			flaw = fmt.Sprintf("it is a clone of inode %#x, which has lost %d chunks; they read as zeros", uint64(base.Ino), lost)
		}
	}
	return flaw, ignoring(err, ErrDamaged)
}

// countLostChunks can tell a lost chunk from a hole only in what S3 has stored, and nobody has changed. That has no holes,
// unless it is the copy of a sparse file, which counts them: see clone_sparse.go.
func countLostChunks(past *txn.View, source schema.Inode, pin schema.Pin) (lost int64, _ error) {
	hasNoHoles := source.Upload == 0 && source.Holes == 0 && (len(source.Tag) > 0 || source.Is(schema.IsPart))
	to := min(pin.To, source.Size)
	if !hasNoHoles || pin.From >= to {
		return 0, nil
	}
	lost = (schema.ChunkStart(to-1)-schema.ChunkStart(pin.From))/schema.ChunkSize + 1
	first, end := source.Ino.ChunkSpan(pin.From, to)
	err := past.Scan(first, end, func(_, _ []byte) bool {
		lost--
		return true
	})
	return lost, err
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
		list, err := f.scanExtents(ctx, Ino(p.File), p.Offset, pieceEnd(p), nil)
		if err != nil || len(usedBy([]schema.Extents{list}, p)) > 0 {
			return true, ignoring(err, ErrDamaged)
		}
	}
	return false, nil
}

// A Use says who reads something.
type Use struct {
	IsLive    bool
	Snapshots []Snapshot
}

// Users finds the uses of damaged things. It is for one goroutine.
type Users struct {
	holders *holders
	// shown has, for each file whose base has been looked at, the stored bytes that it reads. It is nil for one that may read any.
	shown map[Ino]map[stripe.SegmentID][]stripe.Ref
}

// FindUsers reads the snapshots once, for many questions.
func (f *FS) FindUsers(ctx context.Context) (Users, error) {
	h, err := f.readHolders(ctx)
	return Users{h, map[Ino]map[stripe.SegmentID][]stripe.Ref{}}, ignoring(err, ErrDamaged)
}

// OfPiece returns the use of a piece by its own file. That may have been overwritten since a snapshot or a clone was made.
func (u Users) OfPiece(p stripe.Piece) (Use, error) {
	first, end := Ino(p.File).ChunkSpan(p.Offset, pieceEnd(p))
	return u.of(first, end, func(v txn.Version) bool {
		return schema.IsChunkKey(v.Key) && len(usedBy([]schema.Extents{extentsOfVersion(v)}, p)) > 0
	})
}

// OfBase returns the use of a clone's base. The clone may have been emptied, or deleted.
func (u Users) OfBase(clone Ino) (Use, error) {
	first, end := clone.Span(schema.LayoutRecord)
	return u.of(first, end, func(txn.Version) bool { return true })
}

// HasOverwritten reports whether a clone, or the object that a part belongs to, surely has
// bytes of its own over all that its base has of some pieces. It still holds those.
func (u Users) HasOverwritten(cloneOrPart Ino, pieces []stripe.Piece) bool {
	f, ctx := u.holders.f, u.holders.ctx
	n, err := f.readInode(ctx, cloneOrPart)
	if err == nil && n.Is(schema.IsPart) {
		if n, err = f.readInode(ctx, n.Parent); err != nil || !n.Is(schema.Completed) {
			return false
		}
		n, err = f.readInode(ctx, n.Parent)
	}
	if err != nil || n.BaseSize == 0 {
		return false
	}
	shown, isKnown := u.shown[n.Ino]
	if !isKnown {
		shown = f.shownByOverwritten(ctx, &n)
		u.shown[n.Ino] = shown
	}
	isShown := func(p stripe.Piece) bool {
		return slices.ContainsFunc(shown[p.Ref.Segment], func(r stripe.Ref) bool {
			return r.SameStripe(p.Ref) && r.Offset < p.Ref.Offset+p.Ref.Length && p.Ref.Offset < r.Offset+r.Length
		})
	}
	return shown != nil && !slices.ContainsFunc(pieces, isShown)
}

// shownByOverwritten returns the stored bytes that a file reads. It returns nil if its base has not been overwritten, or cannot be read.
func (f *FS) shownByOverwritten(ctx context.Context, n *schema.Inode) map[stripe.SegmentID][]stripe.Ref {
	own, err := f.scanExtents(ctx, n.Ino, 0, n.BaseSize, nil)
	if err != nil || len(own) == 0 {
		return nil
	}
	m := mapping{Inode: *n, to: n.Size, unscanned: true, lacksBase: true}
	if f.mapRest(ctx, &m, unlimited) != nil {
		return nil
	}
	shown := map[stripe.SegmentID][]stripe.Ref{}
	for _, e := range m.Extents {
		shown[e.Ref.Segment] = append(shown[e.Ref.Segment], e.Ref)
	}
	return shown
}

// of returns the use of the chosen values in a range. If that is damaged too, it may be live.
func (u Users) of(from, to []byte, isChosen func(txn.Version) bool) (use Use, _ error) {
	h := u.holders
	var chosen []txn.Version
	err := translate(h.f.db.ScanVersions(h.ctx, from, to, func(v txn.Version) bool {
		if isChosen(v) {
			chosen = append(chosen, v)
			use.IsLive = use.IsLive || v.Died == 0
		}
		return true
	}))
	for _, s := range h.snapshots {
		isHeld := false
		for i := 0; i < len(chosen) && !isHeld && err == nil; i++ {
			isHeld, err = h.holds(s, chosen[i])
		}
		if isHeld && s.State == schema.SnapshotReady && !s.IsTemporary() {
			use.Snapshots = append(use.Snapshots, s)
		}
	}
	use.IsLive = use.IsLive || errors.Is(err, ErrDamaged)
	return use, ignoring(err, ErrDamaged)
}
