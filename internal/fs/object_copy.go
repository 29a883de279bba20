package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A Source is what a copy was read from.
type Source struct {
	Bucket, Key string
	Object      // as Get returned it
	// Target is what the copy's own key held before the source was read.
	Target Target
}

// A Target identifies one version of the file or symbolic link under a key. It is zero if there is none.
type Target struct {
	ino   Ino
	ctime Time
}

func targetOf(tx *txn.Tx, l schema.Link) Target {
	if l.Ino == 0 || l.Kind == Directory {
		return Target{}
	}
	return Target{ino: l.Ino, ctime: schema.DecodeInode(l.Ino, tx.Get(l.Ino.Key())).Ctime}
}

// ReadTarget is the first step of a copy onto a key. If it fails it returns the zero
// Target, which only makes PutCopy stricter, and leaves the refusal to that.
func (f *FS) ReadTarget(ctx context.Context, c Caller, bucket, key string) Target {
	p, err := parsePath(bucket, key)
	if err != nil || p.name == "" {
		return Target{}
	}
	var found Target
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(ctx, tx, &c, p)
		if err != nil || !t.reaches(p) {
			return cmp.Or(err, ErrNotFound)
		}
		found = targetOf(tx, f.resolve(tx, t.last(), p.name, f.now()))
		return nil
	})
	if err != nil {
		return Target{}
	}
	return found
}

// PutCopy is Put for a draft that holds the bytes of a source.
//
// If what it replaces may be a later version of the source, it fails with ErrChanged unless the source is
// still as it was read. Otherwise it would put the old bytes back over a change that was acked meanwhile.
// Any other copy undoes nothing, and must not wait for a busy source to rest.
func (f *FS) PutCopy(ctx context.Context, c Caller, bucket, key string, d *Draft, label Label, cond Condition, from Source) (Object, error) {
	ctx = f.begin(ctx, c)
	if from.IsInSnapshot() { // To put old bytes back is then just what is asked for.
		return f.putIf(ctx, c, bucket, key, d, label, cond, nil)
	}
	isByItsKey := from.Bucket == bucket && (from.Key == key || from.isLinked)
	mayReplaceSource := func(tx *txn.Tx, replaced schema.Link) bool {
		switch {
		case isByItsKey || replaced.Ino == from.Ino:
			return true
		case replaced.Ino == 0:
			return false
		case targetOf(tx, replaced) != from.Target:
			return true // A newer source may have been renamed, linked or copied here.
		}
		return replaced.Kind == Symlink && !f.leadsElsewhere(ctx, tx, c, bucket, key, from)
	}
	given := &premise{isCertain: isByItsKey, holds: func(tx *txn.Tx, replaced schema.Link) error {
		if !mayReplaceSource(tx, replaced) {
			return nil
		}
		return f.requireUnchanged(ctx, tx, c, from)
	}}
	return f.putIf(ctx, c, bucket, key, d, label, cond, given)
}

// A premise is something that a put depends on, besides what its key holds. It may be nil.
type premise struct {
	holds func(tx *txn.Tx, replaced schema.Link) error
	// isCertain says that the put depends on it whatever it replaces.
	isCertain bool
}

func (p *premise) alwaysApplies() bool { return p != nil && p.isCertain }

func (p *premise) check(tx *txn.Tx, replaced schema.Link) error {
	if p == nil {
		return nil
	}
	return p.holds(tx, replaced)
}

// leadsElsewhere reports whether a key is known to lead to no file, or to one that neither
// was the source, nor has taken its place.
func (f *FS) leadsElsewhere(ctx context.Context, tx *txn.Tx, c Caller, bucket, key string, from Source) bool {
	target, err := f.findKey(ctx, tx, &c, bucket, key)
	if err != nil {
		return errors.Is(err, errLinkDangles)
	}
	if target.Ino == from.Ino {
		return false
	}
	source, err := f.findKey(ctx, tx, &c, from.Bucket, from.Key)
	return err == nil && source.Ino != target.Ino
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
		tx.LeaveNoTrace() // The copy starts again, and must not be overtaken by its own stamp.
		return ErrChanged
	}
	return f.requireSealed(ctx, n)
}
