package fs

import (
	"context"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// Every key's path begins at the root, so every S3 request in the cluster would check one page, on the
// same three drives. A read need not. It depends on two things there, and the bucket's inode vouches for both:
//
//   - The bucket has its name, since it has lost none since the entry was made. See resolve.
//   - Anybody may search the root. A chmod that would end that first spoils every bucket's word, for good.
//
// That chmod takes three steps, so that it has no effect if its front-end stops after any but the last:
//
//  1. It raises the root's LinkGeneration. A hint of the root's leaf that has a later bucket also shows that.
//  2. It raises that of each bucket. Whoever has an earlier hint then reads the root again.
//  3. It sets the mode.

const searchableByAll = 0o111

// findVouchedBucket returns the entry of a bucket, if tx can depend on it without checking the root.
// A request for a change cannot, since it must meet the stamps there.
func (f *FS) findVouchedBucket(ctx context.Context, tx *txn.Tx, name string) (_ schema.Entry, isVouched bool) {
	if tx.Request() != nil || !realmOf(ctx).IsLive() {
		return schema.Entry{}, false
	}
	key := Root.HomeKey(f.laneOfName(name), name)
	e := schema.DecodeEntry(tx.Peek(key))
	root := schema.DecodeInode(Root, tx.Peek(Root.Key()))
	isOpen := root.Mode&searchableByAll == searchableByAll && root.LinkGeneration == 0
	return e, isOpen && e.Kind == Directory && tx.Together(Root.Key(), key) && watchIfVouched(tx, e.Link)
}

func (change Change) closesRoot(ino Ino) bool {
	return ino == Root && change.Mode != nil && *change.Mode&searchableByAll != searchableByAll
}

// prepareToCloseRoot takes steps 1 and 2.
func (f *FS) prepareToCloseRoot(ctx context.Context) error {
	ctx = txn.WithoutRequest(ctx)
	spoil := func(dir Ino) error {
		return ignoring(f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
			n.LinkGeneration++
			return nil
		}), ErrStale)
	}
	if err := spoil(Root); err != nil {
		return err
	}
	return f.forEachBucket(ctx, spoil)
}

// maxBucketsAtOnce bounds the buckets that a chmod of the root works on side by side.
const maxBucketsAtOnce = 8

// forEachBucket fences the root's entries. So it misses no bucket whose maker has read the root before the call.
func (f *FS) forEachBucket(ctx context.Context, do func(bucket Ino) error) error {
	root, err := f.readInode(ctx, Root)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var buckets []Ino
	err = f.fenceEntries(ctx, &root, func(_, value []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		if e := schema.DecodeEntry(value); e.Kind == Directory {
			buckets = append(buckets, e.Ino)
		}
		return true
	})
	if err != nil {
		return translate(err)
	}
	return parallel.Each(buckets, maxBucketsAtOnce, do)
}
