package fs

import (
	"cmp"
	"context"
	"slices"

	"shoal/internal/fs/schema"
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

// CheckPut fails with ErrTooOld if a put by c would now be refused for what newer requests have done.
func (f *FS) CheckPut(ctx context.Context, c Caller, bucket, key string) error {
	p, err := parsePath(bucket, key)
	if err != nil {
		return err
	}
	ctx = f.begin(ctx, c)
	return f.checkStamps(ctx, func(tx *txn.Tx) (replaced [][]byte, _ error) {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil || !t.reaches(p) || p.name == "" {
			return nil, err
		}
		s := f.getSlot(tx, t.last(), p.name)
		watchInode(tx, s.dir, nil)
		if s.Ino == 0 {
			return [][]byte{s.key}, nil
		}
		return [][]byte{s.key, s.Ino.Key()}, nil
	})
}

// CheckPart is CheckPut for a part of an upload.
func (f *FS) CheckPart(ctx context.Context, c Caller, bucket, key string, id Ino, number int) error {
	ctx = f.begin(ctx, c)
	if _, _, err := f.findUpload(ctx, c, bucket, key, id); err != nil {
		return err
	}
	return f.checkStamps(ctx, func(*txn.Tx) ([][]byte, error) {
		return [][]byte{id.Numbered(schema.PartRecord, uint64(number))}, nil
	})
}

// checkStamps has a request meet the stamps of all that find reads, and of the records that it would replace.
func (f *FS) checkStamps(ctx context.Context, find func(*txn.Tx) (replaced [][]byte, _ error)) error {
	request := txn.RequestOf(ctx)
	err := f.run(ctx, func(tx *txn.Tx) error {
		tx.LeaveNoTrace()
		replaced, err := find(tx)
		if slices.ContainsFunc(replaced, func(key []byte) bool { return tx.Overtakes(request, key) }) {
			return ErrTooOld
		}
		return err
	})
	if err == nil && request.Refused() {
		return ErrTooOld
	}
	return err
}
