package fs

import (
	"bytes"
	"context"

	"shoal/internal/txn"
)

// A Source is what a copy was read from.
type Source struct {
	Bucket, Key string
	Object      // as Get returned it
}

// PutCopy is Put for a draft that holds the bytes of a source.
//
// If the copy may replace its own source, it fails with ErrChanged unless that is still as it
// was read. Otherwise it would put the old bytes back over a change that was acked meanwhile.
func (f *FS) PutCopy(ctx context.Context, c Caller, bucket, key string, d *Draft, label Label, cond Condition, from Source) (Object, error) {
	mayReplaceSource := from.Bucket == bucket && (from.Key == key || from.isLinked)
	if !mayReplaceSource {
		return f.Put(ctx, c, bucket, key, d, label, cond)
	}
	ctx = f.begin(ctx, c)
	return f.putIf(ctx, c, bucket, key, d, label, cond, func(tx *txn.Tx) error {
		return f.requireUnchanged(ctx, tx, c, from)
	})
}

// A premise is something that a put depends on, besides what its key holds. It may be nil.
type premise func(*txn.Tx) error

func (p premise) check(tx *txn.Tx) error {
	if p == nil {
		return nil
	}
	return p(tx)
}

func (f *FS) requireUnchanged(ctx context.Context, tx *txn.Tx, c Caller, read Source) error {
	n, _, err := f.findObject(ctx, tx, c, read.Bucket, read.Key)
	if err != nil {
		return err
	}
	meta, err := f.readMeta(ctx, tx, n) // EditMeta leaves Ctime alone.
	if err != nil {
		return err
	}
	// A directory's Ctime moves with its entries, which are no part of its key.
	wasWritten := n.Kind == Regular && n.Ctime != read.Ctime
	if n.Ino != read.Ino || wasWritten || !bytes.Equal(meta, read.Meta) {
		return ErrChanged
	}
	return nil
}
