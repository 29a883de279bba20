package fs

import (
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A clone counts towards its project by its length, and may outlive its source. So it must not hold much
// that it does not show, or a team could keep any number of bytes for the price of a few. It would in two ways:
//
//   - A pin on a clone keeps all that clone's own pins, whatever its range.
//   - A pin on a file that has been overwritten keeps both the new bytes and the base below them.
//
// The bytes are then copied.

// hiddenShare is how many bytes a clone must show for each that it hides.
const hiddenShare = 16

// requireLittleHidden fails with ErrMustCopy if a clone with this base would hide more than its share.
func (f *FS) requireLittleHidden(ctx context.Context, base Part, parts []usedPart) error {
	if len(parts) == 0 {
		return f.requireNoBaseBefore(ctx, base)
	}
	allowance := base.Size / hiddenShare
	for _, p := range parts {
		if p.Depth > 0 {
			allowance -= p.Size - (p.to - p.from)
		}
	}
	first, last := parts[0], parts[len(parts)-1]
	from, to := first.start+first.from, last.start+last.to
	firstChunk, endOfChunks := base.Ino.ChunkSpan(from, to)
	err := f.db.Scan(txn.AsOf(ctx, base.Cut), firstChunk, endOfChunks, func(key, value []byte) bool {
		for _, e := range schema.DecodeChunk(schema.KeyOffset(key), value).Within(from, to) {
			allowance -= e.End() - e.Offset
		}
		return allowance >= 0
	})
	if err == nil && allowance < 0 {
		return ErrMustCopy
	}
	return translate(err)
}

// requireNoBaseBefore is for a range that reads from no part. Its source may be a clone that has grown.
func (f *FS) requireNoBaseBefore(ctx context.Context, base Part) error {
	if base.Offset == 0 {
		return nil
	}
	before, err := f.partsUnder(ctx, Part{Ino: base.Ino, Cut: base.Cut, Size: 1})
	if len(before) > 0 && before[0].Cut != 0 {
		return ErrMustCopy
	}
	return err
}
