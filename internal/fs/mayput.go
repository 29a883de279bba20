package fs

import (
	"cmp"
	"context"

	"shoal/internal/txn"
)

// MayPut checks that c may write in the directory that a key leads to, so that a
// caller can refuse content before it stages any. It promises nothing: Put checks again.
func (f *FS) MayPut(ctx context.Context, c Caller, bucket, key string) error {
	p, err := parsePath(bucket, key)
	if err != nil {
		return err
	}
	return f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil {
			return err
		}
		if t.blocked {
			return ErrNotDir
		}
		dir := watchInode(tx, t.last(), nil)
		return cmp.Or(c.mayUseDir(dir, MayWrite|MayExecute), f.withinQuota(dir.Project))
	})
}

// CouldReadIfPut reports whether c, who owns nothing and is in no group, could read an object
// that was put under a key now. Like MayPut, it promises nothing.
func (f *FS) CouldReadIfPut(ctx context.Context, c Caller, bucket, key string) (could bool, _ error) {
	p, err := parsePath(bucket, key)
	if err != nil {
		return false, err
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		could = false
		t, err := f.follow(ctx, tx, &c, p)
		if err == nil {
			// The object, and any directories that it implies, take their modes from this one.
			could = c.May(watchInode(tx, t.last(), nil).Attr, MayRead|MayExecute)
		}
		return err
	})
	return could, ignoring(err, ErrAccess)
}
