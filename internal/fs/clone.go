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
	if err != nil || len(parts) == 0 {
		return parts, translate(err)
	}
	// A truncation to nothing frees an object's parts, but leaves their layout records.
	source, err := f.readInode(txn.AsOf(ctx, base.Cut), base.Ino)
	if err == nil && source.BaseSize == 0 {
		return nil, nil
	}
	return parts, ignoring(err, ErrStale)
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
func (f *FS) extentsOfPart(ctx context.Context, p Part, from, to int64, budget *extentBudget) (schema.Extents, error) {
	if p.Depth == 0 {
		return f.scanExtents(ctx, p.Ino, from, to, budget)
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
	own, ownErr := f.scanExtents(ctx, p.Ino, from, to, budget)
	base, baseErr := f.baseExtents(ctx, &source, from, to, budget)
	list := base.Overlay(own)
	for i := range list {
		list[i].Offset -= p.Offset
	}
	return list, cmp.Or(ownErr, baseErr)
}

// rangeAsOf describes some bytes of a file, with its base, as a clone's part would.
func rangeAsOf(file Ino, cut uint64, from, to int64) Part {
	return Part{Ino: file, Cut: cut, Offset: from, Size: to - from, Depth: 1}
}

// visitExtents visits all those of a part in order, a bounded number at a time.
func (f *FS) visitExtents(ctx context.Context, p Part, visit func(schema.Extents) error) error {
	const maxExtents = 1 << 16
	for from, length := int64(0), p.Size; from < p.Size; {
		to := from + min(length, p.Size-from)
		list, err := f.extentsOfPart(ctx, p, from, to, budgetFor(to-from, maxExtents))
		if errors.Is(err, errManyExtents) {
			length = (to - from) / 4
			continue
		}
		if err == nil {
			err = visit(list)
		}
		if err != nil {
			return err
		}
		from, length = to, min(length, p.Size/2+1)*2
	}
	return nil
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
	return parallel.Each(pins, maxTrimsAtOnce, func(pin schema.Pin) error { return f.trimUnder(ctx, pin) })
}

// trimUnder trims the records that a pin has covered. It leaves out the source's other
// chunks, or to free a copy of many parts would take the square of its size.
func (f *FS) trimUnder(ctx context.Context, pin schema.Pin) error {
	start, end := pin.Source.Key(), (pin.Source + 1).Key()
	if pin.To == 0 {
		return f.trimRange(ctx, start, end)
	}
	allChunks, afterChunks := pin.Source.Span(schema.ChunkRecord)
	ownChunks, afterOwnChunks := pin.Source.ChunkSpan(pin.From, pin.To)
	return cmp.Or(f.trimRange(ctx, start, allChunks), f.trimRange(ctx, ownChunks, afterOwnChunks), f.trimRange(ctx, afterChunks, end))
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

// pinReader reads each inode's pins once, for versions that come in the order of their keys.
// It judges only versions that were seen before it was made.
type pinReader struct {
	view *txn.View
	ino  Ino
	pins []schema.Pin // on ino, in the order of their cuts
}

// pinnedAt returns the earliest cut of the pins that hold a version, or 0.
func (r *pinReader) pinnedAt(v txn.Version) (cut uint64, _ error) {
	ino, _, _ := schema.ParseKey(v.Key)
	if ino.IsDirectory() {
		return 0, nil
	}
	if ino != r.ino {
		var pins []schema.Pin
		prefix := schema.PinsPrefix(ino)
		err := r.view.Scan(prefix, keyspace.End(prefix), func(key, value []byte) bool {
			pins = append(pins, schema.DecodePin(key, value))
			return true
		})
		if err != nil {
			return 0, translate(err)
		}
		slices.SortFunc(pins, func(a, b schema.Pin) int { return cmp.Compare(a.Cut, b.Cut) })
		r.ino, r.pins = ino, pins
	}
	for _, pin := range r.pins {
		if v.IsSeenBy(pin.Cut) && pin.Covers(v.Key) {
			return pin.Cut, nil
		}
	}
	return 0, nil
}
