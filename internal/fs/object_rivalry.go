package fs

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A rivalry is an unconditional put's struggle for a key that many are putting.
// If the put sees the key, and later sees that another such put has replaced it,
// no reader can tell that it did not come just before that one. It is then acked
// without changing the key, so each winner lets all its rivals go and none of them starves.
//
// The put must have seen the key itself. An earlier stamp does not show that the two overlapped: if the
// rival's clock was ahead, a put that followed its ack has one too. See journal/bugs/rival2-put-lost-to-a-fast-clock.md.
type rivalry struct {
	request *txn.Request
	waits   int
	// look waits for a read of the entry with this key, and returns when that had last been written.
	key  []byte
	look func() (Time, error)
	// trailVersion is that of the trail which led to the entry then.
	trailVersion uint64
	// trash, if not 0, is the project that keeps what the key loses.
	trash     Ino
	gaveWayAt Time
}

const (
	// A put that has been overtaken waits this long, this often, for a rival to
	// give way to. That is kinder to a crowd under overload than to refuse it.
	rivalWait     = 25 * time.Millisecond
	maxRivalWaits = 8
)

var errOverwritten = errors.New("a concurrent put has overwritten this one")

// mayTradePlaces reports whether c's put could have come just before the one that has written a slot.
// Under the sticky bit, one user's may be allowed to replace what another's is not.
func (c Caller) mayTradePlaces(tx *txn.Tx, dir *schema.Inode, s *slot) bool {
	return dir.Mode&schema.Sticky == 0 || s.Ino == 0 || watchInode(tx, s.Ino, nil).UID == c.UID
}

// giveWay returns errOverwritten if the put need not write the slot.
func (r *rivalry) giveWay(ctx context.Context, f *FS, t trail, s *slot) error {
	if s.Ino == 0 {
		return nil // Most puts are of new keys, and have no rival.
	}
	// While a directory on the way had another name, a put of this slot was one of another key.
	if !bytes.Equal(r.key, s.key) || r.trailVersion != t.version {
		r.startLook(ctx, f, t, s.key)
		return nil
	}
	written, err := r.look()
	if err == nil && s.Written > written && s.PutCutoff != 0 && r.request.MayPrecede(s.PutCutoff.Std()) {
		return errOverwritten
	}
	return err
}

// startLook reads an entry beside the attempt that is under way. The slot may come from a hint, which says
// nothing of the time since the put began. A rival that wins before this read gets the put refused, so it must come early.
func (r *rivalry) startLook(ctx context.Context, f *FS, t trail, key []byte) {
	r.key, r.trailVersion = key, t.version
	var value []byte
	var reading errgroup.Group
	reading.Go(func() (err error) {
		value, err = f.db.Get(txn.WithoutRequest(ctx), key)
		return err
	})
	r.look = func() (Time, error) {
		err := reading.Wait()
		return schema.DecodeEntry(value).Written, err
	}
}

// keepLoser puts the inode of a put that has given way where the winner would have: in the trash,
// if there is one. That writes no record which the rivals share.
func (r *rivalry) keepLoser(ctx context.Context, f *FS, b *pendingInode, loser schema.Inode) error {
	if r.trash == 0 {
		return nil
	}
	if !b.isWrittenAs(&loser) {
		if err := f.writePending(ctx, b, loser); err != nil {
			return err
		}
	}
	err := f.rewriteInode(ctx, b.ino, func(n *schema.Inode) error {
		n.Flags |= schema.Trashed
		n.MarkLinked()
		n.Project, n.RemovedAt = r.trash, r.gaveWayAt
		return nil
	})
	b.named = err == nil
	return err
}

func (r *rivalry) worthWaiting() bool {
	time.Sleep(time.Duration(min(r.waits, 1)) * rivalWait)
	r.waits++
	return r.waits <= maxRivalWaits
}
