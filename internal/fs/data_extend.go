package fs

import (
	"context"

	"shoal/internal/fs/schema"
)

// Extend makes a file at least so long. What it gains is a hole, which counts towards the quota. No room is set aside
// for that, but Extend fails if there is too little now. The Delta is empty if the request has taken effect before.
//
// It commutes with writes, and with other calls of Extend. A SetAttr of the size would cut off whatever those had just added.
func (f *FS) Extend(ctx context.Context, c Caller, ino Ino, size int64) (Delta, error) {
	if size < 0 || size > MaxFileSize {
		return Delta{}, ErrTooLarge
	}
	ctx = f.begin(ctx, c)
	if size > f.room.freeBytes.Load() { // A refusal must not rest on an old figure.
		if _, err := f.Usage(ctx); err != nil {
			return Delta{}, err
		}
	}
	return f.mutateInode(ctx, c, ino, func(m *mutation) error {
		f.grow(m.Tx)
		mergeInode(m.Tx, ino, m.notingDelta(func(n *schema.Inode, now Time) error {
			if err := c.mayUseFile(n, MayWrite); err != nil || size <= n.Size {
				return err
			}
			if n.Is(schema.Truncating) {
				return f.finishTruncationFirst(ctx, ino)
			}
			if size-n.Size > f.room.freeBytes.Load() {
				return ErrNoSpace
			}
			if err := f.mayExtend(n, size); err != nil {
				return err
			}
			n.Modified(now)
			contentChanged(n, c)
			n.SetSize(size)
			return nil
		}))
		return nil
	})
}
