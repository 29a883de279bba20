package fs

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A clone is a file whose base is another file as of a cut, as an object's is its parts. Its own extents lie
// over that. So extents still never change inode, and nothing is counted. A pin on the source, and
// on each of the source's parts, keeps the trimmer from the versions that the cut sees.
//
//  1. The clone's inode and its layout record are written, with no name.
//  2. The pins are written.
//  3. The maker checks that nothing can have been trimmed before step 2. Either a snapshot has held the
//     cut all along (clone_tree.go), or the source has not changed since the cut (clone_object.go).
//  4. The clone gets its name.
//
// The trimmer reads the pins after the snapshots, so it finds one or the other. A pin goes once its clone
// has no layout record, live or old. A clone of a clone pins that one, and so keeps its pins too.

// maxCloneDepth bounds the files through which a read is led.
const maxCloneDepth = 4

// ErrMustCopy says that some bytes cannot be cloned.
var ErrMustCopy = errors.New("the bytes must be copied")

// pinsPerBatch is how many pins one goroutine writes.
const pinsPerBatch = 48

// beginClone takes steps 1 and 2, for a range of a file. The draft must be discarded, even after a failure.
func (f *FS) beginClone(ctx context.Context, source Ino, cut uint64, offset, length int64) (*Draft, error) {
	d := &Draft{f: f, pendingInode: pendingInode{ino: f.newIno(Regular)}, size: length}
	base, parts, err := f.planBase(ctx, Part{Ino: source, Size: length, Cut: cut, Offset: offset})
	if err != nil {
		return d, err
	}
	d.cloneDepth = base.Depth
	d.with = []schema.Record{{Key: d.ino.LayoutKey(length, 0), Value: base.Encode()}}
	if err := f.writePending(ctx, &d.pendingInode, d.content()); err != nil {
		return d, err
	}
	return d, f.pin(ctx, pinsOf(d.ino, base, parts))
}

// planBase fills in the depth of a clone's base, and returns the parts under that.
func (f *FS) planBase(ctx context.Context, base Part) (Part, []usedPart, error) {
	parts, err := f.partsUnder(ctx, base)
	if err != nil {
		return base, nil, err
	}
	for _, p := range parts {
		base.Depth = max(base.Depth, p.Depth)
	}
	base.Depth++
	if base.Depth > maxCloneDepth {
		return base, nil, ErrMustCopy
	}
	return base, parts, f.requireLittleHidden(ctx, base, parts)
}

func (f *FS) pin(ctx context.Context, pins []schema.Pin) error {
	var records []schema.Record
	for _, pin := range pins {
		records = append(records, pin.Record())
	}
	batches := slices.Collect(slices.Chunk(records, pinsPerBatch))
	return parallel.Each(batches, maxFills, func(batch []schema.Record) error { return f.putAll(ctx, batch) })
}

// A usedPart is a part of a clone's source, which begins at start there. The clone reads its bytes in [from, to).
type usedPart struct {
	Part
	start, from, to int64
}

// partsUnder returns the parts of a clone's source that the clone reads from.
func (f *FS) partsUnder(ctx context.Context, base Part) (parts []usedPart, _ error) {
	end := base.Offset + base.Size
	err := f.scanLayout(txn.AsOf(ctx, base.Cut), base.Ino, base.Offset, end, func(p Part, start int64) {
		if start < end { // A layout that is being deleted has gaps.
			parts = append(parts, usedPart{Part: p, start: start, from: max(0, base.Offset-start), to: min(end-start, p.Size)})
		}
	})
	return parts, translate(err)
}

// pinsOf returns a clone's pins, in the order of their keys.
func pinsOf(clone Ino, base Part, parts []usedPart) []schema.Pin {
	pins := []schema.Pin{{Source: base.Ino, Clone: clone, Cut: base.Cut, From: base.Offset, To: base.Offset + base.Size}}
	for _, p := range parts {
		if p.Cut == 0 { // Otherwise the source has pinned it.
			pins = append(pins, schema.Pin{Source: p.Ino, Clone: clone, Cut: base.Cut, From: p.from, To: p.to})
		}
	}
	slices.SortFunc(pins, func(a, b schema.Pin) int { return cmp.Compare(a.Source, b.Source) })
	return pins
}

// extentsOfPart looks up a range of a part of a file's base.
func (f *FS) extentsOfPart(ctx context.Context, p Part, from, to int64) (schema.Extents, error) {
	if p.Depth == 0 {
		return f.scanExtents(ctx, p.Ino, from, to, unlimited)
	}
	if p.Cut != 0 {
		ctx = txn.AsOf(ctx, p.Cut)
	}
	from, to = from+p.Offset, to+p.Offset
	source, err := f.readInode(ctx, p.Ino)
	if errors.Is(err, ErrStale) {
		err = dangling(p.Ino) // unless the clone has gone too: see mapRest
	}
	if err != nil {
		return nil, err
	}
	own, ownErr := f.scanExtents(ctx, p.Ino, from, to, unlimited)
	base, baseErr := f.baseExtents(ctx, &source, from, to)
	list := base.Overlay(own)
	for i := range list {
		list[i].Offset -= p.Offset
	}
	return list, cmp.Or(ownErr, baseErr)
}

// dropBase deletes the first layout record of a file that no longer reads from that.
func (f *FS) dropBase(ctx context.Context, ino Ino) error {
	var first schema.Record
	from, to := ino.Span(schema.LayoutRecord)
	err := f.db.Scan(ctx, from, to, func(key, value []byte) bool {
		first = schema.Record{Key: key, Value: value}
		return false
	})
	if err != nil || first.Key == nil {
		return translate(err)
	}
	if err := f.deleteAll(ctx, [][]byte{first.Key}); err != nil {
		return err
	}
	return f.releaseBase(ctx, first.Key, first.Value)
}

// releaseBase follows the deletion of a layout record, or of one of its versions.
func (f *FS) releaseBase(ctx context.Context, key, value []byte) error {
	clone, kind, _ := schema.ParseKey(key)
	if kind != schema.LayoutRecord || decodePart(value).Cut == 0 {
		return nil
	}
	base := decodePart(value)
	parts, err := f.partsUnder(ctx, base)
	if err != nil {
		return err
	}
	return f.unpinIfUnused(ctx, pinsOf(clone, base, parts))
}

// unpinIfUnused deletes some pins of one clone, and trims what they have held, unless that clone can still be read.
func (f *FS) unpinIfUnused(ctx context.Context, pins []schema.Pin) error {
	isUsed := false
	from, to := pins[0].Clone.Span(schema.LayoutRecord)
	err := f.db.SettleVersions(ctx, from, to, func(txn.Version) bool {
		isUsed = true
		return false
	})
	if err != nil || isUsed {
		return translate(err)
	}
	var keys [][]byte
	for _, pin := range pins {
		keys = append(keys, pin.Record().Key)
	}
	if err := f.deleteAll(ctx, keys); err != nil {
		return err
	}
	return parallel.Each(pins, maxTrimsAtOnce, func(pin schema.Pin) error {
		return f.trimRange(ctx, pin.Source.Key(), (pin.Source + 1).Key())
	})
}

// sweepPins makes up for the sessions that died between deleting a clone and its pins.
func (f *FS) sweepPins(ctx context.Context, records []txn.Record) error {
	byClone := map[Ino][]schema.Pin{}
	for _, r := range records {
		if schema.IsPinKey(r.Key) {
			pin := schema.DecodePin(r.Key, r.Value)
			byClone[pin.Clone] = append(byClone[pin.Clone], pin)
		}
	}
	return parallel.Each(slices.Collect(maps.Values(byClone)), maxFills, func(pins []schema.Pin) error { return f.unpinIfUnused(ctx, pins) })
}

// pinnedAt returns the earliest cut of the pins that hold a version, or 0.
func pinnedAt(pins *txn.View, v txn.Version) (cut uint64, _ error) {
	ino, _, _ := schema.ParseKey(v.Key)
	if ino.IsDirectory() {
		return 0, nil
	}
	prefix := schema.PinsPrefix(ino)
	err := pins.Scan(prefix, keyspace.End(prefix), func(key, value []byte) bool {
		pin := schema.DecodePin(key, value)
		holds := v.IsSeenBy(pin.Cut) && pin.Covers(v.Key)
		if holds && (cut == 0 || pin.Cut < cut) {
			cut = pin.Cut
		}
		return true
	})
	return cut, translate(err)
}
