package fs

import (
	"context"
	"errors"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

const (
	// A search maps firstSeekWindow bytes, and then seekGrowth times as many in each step, so that it crosses any hole in a few.
	firstSeekWindow, seekGrowth = 4 << 20, 16
	// maxDataWindow bounds a step through data, and maxSeekExtents the extents of any step.
	maxDataWindow  = 256 << 20
	maxSeekExtents = 4096
)

// Seek returns the first offset from the given one on that is in a hole, or else in data, and the file's size.
// If there is none, that offset is the size.
func (f *FS) Seek(ctx context.Context, c Caller, ino Ino, offset int64, wantsHole bool) (found, size int64, _ error) {
	if realmOf(ctx).IsLive() {
		if err := f.flush(ctx, ino); err != nil {
			return 0, 0, err
		}
	}
	for window := int64(firstSeekWindow); ; {
		m, err := f.mapWindow(ctx, c, ino, offset, window)
		if errors.Is(err, errTruncated) {
			continue
		}
		if err != nil {
			return 0, 0, err
		}
		found = seekIn(m.Extents, offset, m.to, wantsHole)
		if found < m.to || m.to >= m.Size {
			return min(found, m.Size), m.Size, nil
		}
		window = min(window, MaxFileSize/seekGrowth) * seekGrowth
		if wantsHole {
			window = min(window, maxDataWindow)
		}
		offset = m.to
	}
}

func (f *FS) mapWindow(ctx context.Context, c Caller, ino Ino, offset, length int64) (m mapping, _ error) {
	end := min(offset+length, MaxFileSize)
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) (err error) {
		n := watchInode(tx, ino, func(past, current *schema.Inode) bool { return sameBytes(past, current, end) })
		if err := c.mayUseFile(n, MayRead); err != nil {
			return err
		}
		m, err = f.mapRange(ctx, tx, n, offset, end)
		return err
	})
	if err == nil {
		err = f.mapRest(ctx, &m, maxSeekExtents)
	}
	return m, err
}

// seekIn returns end if the extents of a range have no such offset.
func seekIn(extents schema.Extents, offset, end int64, wantsHole bool) int64 {
	if !wantsHole {
		if len(extents) == 0 {
			return end
		}
		return extents[0].Offset
	}
	for _, e := range extents {
		if e.Offset > offset {
			break
		}
		offset = e.End()
	}
	return offset
}
