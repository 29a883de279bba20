package fs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// The removal of a bucket deletes its links and its empty directories one by one. A file or a
// mode that arrived meanwhile would have it refused halfway. So it first closes the bucket:
//
//  1. From the top down, each directory gets the number of the removal's session, and its
//     entries are fenced. Whoever saw it open has then committed, or must start again.
//  2. The removal looks again for keys, and at its rights. If it is refused, it has deleted nothing.
//  3. At its end it opens whatever is left.
//
// A change to a closed directory gets ErrTooOld, and its client sends it again. A session that is
// evicted keeps nothing closed, and will answer nobody. The deletes are ordinary ones, so
// no file is lost if a writer ignores all this, as those of earlier builds do.

// closedBy is kept in cuts, which a directory has no use for.
func (n *inode) closedBy() cluster.SessionID {
	if n.Kind != Directory || n.Ino == Root {
		return 0
	}
	return cluster.SessionID(n.cuts)
}

// refuseIfClosed is asked by every change to a directory, to its entries or to its place.
func (f *FS) refuseIfClosed(c Caller, n *inode) error {
	closer := n.closedBy()
	if closer == 0 || c.emptiesBucket || f.session.Map().Evicted(closer) {
		return nil
	}
	return ErrTooOld
}

// A closure is the directories that one removal may have closed.
type closure struct {
	f      *FS
	bucket Ino
	mu     sync.Mutex
	dirs   []Ino
}

var errClosedByAnother = errors.New("another request is removing the bucket")

// closeAll is step 1. open must follow, even if it fails.
func (cl *closure) closeAll(ctx context.Context) error {
	ctx = txn.WithoutRequest(ctx)
	// On the drives, two removals of one session would look alike.
	if _, isTaken := cl.f.closures.LoadOrStore(cl.bucket, cl); isTaken {
		return errClosedByAnother
	}
	if err := cl.close(ctx, cl.bucket); err != nil {
		return err
	}
	w := cl.f.newWalker(ctx, Caller{})
	w.enter = func(_ Ino, dir DirEntry) (bool, error) {
		err := cl.close(ctx, dir.Ino)
		return err == nil, ignoring(err, ErrStale)
	}
	w.files = func(_ Ino, files []DirEntry) error {
		for _, e := range files {
			if e.Kind != Symlink {
				return errHoldsKeys
			}
		}
		return nil
	}
	w.tooDeep = func(Ino) error { return errHoldsKeys }
	return w.walk(cl.bucket)
}

func (cl *closure) close(ctx context.Context, dir Ino) error {
	f := cl.f
	cl.mu.Lock()
	cl.dirs = append(cl.dirs, dir)
	cl.mu.Unlock()
	var closed inode
	err := f.runDelete(ctx, func(tx *txn.Tx) error {
		mergeInode(tx, dir, func(n *inode) error {
			if f.refuseIfClosed(Caller{}, n) != nil && n.closedBy() != f.session.ID() {
				return errClosedByAnother
			}
			n.cuts = uint64(f.session.ID())
			closed = *n
			return nil
		})
		return nil
	})
	if err != nil {
		return err
	}
	return translate(f.fenceEntries(ctx, &closed, func(_, _ []byte) bool { return true }))
}

// open is step 3. It outlasts its request, and keeps trying for as long as the session lives.
func (cl *closure) open() {
	f := cl.f
	defer f.closures.CompareAndDelete(cl.bucket, cl)
	ctx := f.session.Context()
	open := func(n *inode) error {
		if n.closedBy() == f.session.ID() {
			n.cuts = 0
		}
		return nil
	}
	// The bucket goes last, so that no other removal begins before the rest are open.
	for _, dir := range slices.Backward(cl.dirs) {
		for ignoring(f.rewriteInode(ctx, dir, open), ErrStale, ErrDamaged) != nil {
			if pace.Sleep(ctx, time.Second) != nil {
				return
			}
		}
	}
}
