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
	ctx = f.begin(ctx, c)
	isByItsKey := from.Bucket == bucket && (from.Key == key || from.isLinked)
	given := &premise{holds: func(tx *txn.Tx, replaced link) error {
		if !isByItsKey && replaced.kind == Symlink && f.leadsElsewhere(ctx, tx, c, bucket, key, from) {
			return nil
		}
		return f.requireUnchanged(ctx, tx, c, from)
	}}
	if !isByItsKey {
		given.onlyOver = from.Ino // The source may have that key too, or get it meanwhile.
	}
	return f.putIf(ctx, c, bucket, key, d, label, cond, given)
}

// A premise is something that a put depends on, besides what its key holds. It may be nil.
type premise struct {
	holds func(tx *txn.Tx, replaced link) error
	// onlyOver, if not 0, limits it to a put that replaces this file, or a symbolic link, which may lead there.
	onlyOver Ino
}

func (p *premise) alwaysApplies() bool { return p != nil && p.onlyOver == 0 }

// appliesTo reports whether a put that replaces the given link depends on the premise.
func (p *premise) appliesTo(replaced link) bool {
	return p.alwaysApplies() || p != nil && (p.onlyOver == replaced.ino || replaced.kind == Symlink)
}

func (p *premise) check(tx *txn.Tx, replaced link) error {
	if !p.appliesTo(replaced) {
		return nil
	}
	return p.holds(tx, replaced)
}

// leadsElsewhere reports whether a key is known to lead to a file that neither was the source, nor
// has taken its place. A copy onto it undoes nothing, and must not wait for a busy source to rest.
func (f *FS) leadsElsewhere(ctx context.Context, tx *txn.Tx, c Caller, bucket, key string, from Source) bool {
	target, err := f.findKey(ctx, tx, &c, bucket, key)
	if err != nil || target.ino == from.Ino {
		return false
	}
	source, err := f.findKey(ctx, tx, &c, from.Bucket, from.Key)
	return err == nil && source.ino != target.ino
}

func (f *FS) requireUnchanged(ctx context.Context, tx *txn.Tx, c Caller, read Source) error {
	n, file, err := f.findObject(ctx, tx, c, read.Bucket, read.Key)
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
	// A write between its two steps has changed the bytes, and not yet the Ctime.
	return f.requireFinished(ctx, tx, file, func(current *Object) error {
		if current.Ctime != read.Ctime {
			return ErrChanged
		}
		return nil
	})
}
