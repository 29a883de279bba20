package fs

import (
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// PartOf returns the part of an object that has the given index, from 0, and the offset at which it starts.
func (f *FS) PartOf(ctx context.Context, o Object, index int) (part Part, start int64, _ error) {
	if index < 0 || index >= o.Parts {
		return Part{}, 0, ErrInvalid
	}
	err := f.In(ctx, o.realm, func(ctx context.Context) (err error) {
		part, start, err = f.findPart(ctx, o.Ino, o, index)
		for err == nil && part.Cut != 0 { // A clone has the parts of its source.
			part, start, err = f.findPart(txn.AsOf(ctx, part.Cut), part.Ino, o, index)
		}
		return err
	})
	return part, start, translate(err)
}

// partsPerProbe is about a third of those in a leaf.
const partsPerProbe = 32

// findPart searches a layout, which is ordered by where the parts end. Most objects have parts of one size, and the
// first probe then finds it. Otherwise the range is halved. It returns the source of a clone whatever its index.
func (f *FS) findPart(ctx context.Context, ino Ino, o Object, index int) (part Part, start int64, err error) {
	_, last := ino.Span(schema.LayoutRecord)
	low, high := int64(0), o.Size // between which the part ends
	for probe := o.Size / int64(o.Parts) * int64(index); low <= high; probe = low + (high-low)/2 {
		var isFound, hasSeenEarlier bool
		var seen int
		var end int64
		err := f.db.Scan(ctx, ino.LayoutKey(probe, 0), last, func(key, value []byte) bool {
			at := schema.LayoutIndex(key)
			part, end = decodePart(value), int64(schema.KeyNumber(key))
			isFound = at == index || part.Cut != 0
			hasSeenEarlier = hasSeenEarlier || at < index
			seen++
			// Empty parts all end at one offset, so a probe must get beyond its own.
			return !isFound && at < index && (seen < partsPerProbe || end == probe)
		})
		switch {
		case err != nil || isFound:
			return part, end - part.Size, err
		case hasSeenEarlier:
			low = max(end, probe+1)
		default:
			high = probe - 1
		}
	}
	return Part{}, 0, ErrChanged
}
