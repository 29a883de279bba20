package fs

import (
	"context"
	"fmt"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// Some changes destroy a file's bytes only because its ctime says that nobody has written them: a put or
// a delete with a condition, a copy onto its source, a guarded SETATTR, an expiry, and the removal of a tree.
// But a write inside a large file takes effect when it swaps its chunks, and moves the ctime afterwards.
// So each of those changes requires the file to be sealed.
//
// Invariant: the ctime of a sealed file tells of all its bytes, and they cannot change unless it moves.
//
//  1. The inode is marked as sealing. A write that sees the mark changes its chunks and the inode at once.
//  2. The chunks are fenced, so a write that has not seen the mark has landed, or starts again.
//  3. If the fence has met a half-done write, or the file is busy, the ctime is moved. Otherwise the inode is marked as sealed.
//
// Any move of the ctime takes either mark off, so only one write pays for a seal. It would be simpler
// for every write to take one step, but the writers of one file then collapse: see journal/design/seals.md.

// requireSealed returns a prerequisite unless the ctime of n tells of all its bytes. The
// transaction must have read n with Get.
func (f *FS) requireSealed(ctx context.Context, n *schema.Inode) error {
	// A write takes one step anyway if it drops a tag, or extends the file.
	isEmpty := n.Size == 0 && !n.Is(schema.Truncating)
	if n.Kind != Regular || n.Seal == schema.Sealed || len(n.Tag) > 0 || isEmpty {
		return nil
	}
	return f.sealFirst(ctx, n.Ino, n.Ctime)
}

// requireSealedFor is requireSealed for a file that has passed a condition, if that rests on its ctime.
func (f *FS) requireSealedFor(ctx context.Context, tx *txn.Tx, file destination, cond Condition) error {
	if file.Kind != Regular {
		return nil
	}
	n := schema.DecodeInode(file.Ino, tx.Get(file.Ino.Key()))
	if !n.Exists() || len(n.Tag) > 0 {
		return nil
	}
	written := n
	written.ChangedLate(f.now())
	if cond(new(objectOf(&written, file.named))) == nil {
		return nil // It would pass anyway, and must not wait for a file that is always being written.
	}
	return f.requireSealed(ctx, &n)
}

func (f *FS) sealFirst(ctx context.Context, ino Ino, ctime Time) prerequisite {
	return func() error { return f.awaitSeal(ctx, ino, ctime) }
}

// awaitSeal shares one seal among a session's requests, and lets it outlive them. It swaps every
// leaf of the file, which can take longer than a client waits. The repetition then finds it done.
func (f *FS) awaitSeal(ctx context.Context, ino Ino, ctime Time) error {
	seal := func() (any, error) { return nil, f.seal(txn.WithoutRequest(f.session.Context()), ino, ctime) }
	select {
	case result := <-f.sealings.DoChan(fmt.Sprint(ino, "/", int64(ctime)), seal):
		return ignoring(result.Err, ErrStale)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// seal returns when a file is sealed, or no longer has the given ctime.
func (f *FS) seal(ctx context.Context, ino Ino, ctime Time) error {
	var n schema.Inode
	mark := func(state schema.SealState) error {
		return f.rewriteInode(ctx, ino, func(current *schema.Inode) error {
			if current.Ctime == ctime {
				current.Seal = max(current.Seal, state)
			}
			n = schema.Inode{Attr: current.Attr, Seal: current.Seal, BusyUntil: current.BusyUntil}
			return nil
		})
	}
	if err := mark(schema.Sealing); err != nil || n.Ctime != ctime || n.Seal == schema.Sealed {
		return err
	}
	half, err := f.findHalfWrites(ctx, &n, f.db.Fence)
	switch {
	case err != nil:
		return err
	case n.IsBusyFile():
		return f.endTerm(ctx, half, ctime)
	case half.mayBeAfter(ctime):
		return f.announceUnlessChanged(ctx, half, ctime)
	}
	return mark(schema.Sealed)
}

// findHalfWrites looks for both signs of a half-done write in all of a file.
func (f *FS) findHalfWrites(ctx context.Context, n *schema.Inode, scan scanner) (*halfWrites, error) {
	found := &halfWrites{ino: n.Ino, ids: map[string]uint64{}}
	var mu sync.Mutex
	err := visitChunks(ctx, n, scan, func(key, value []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		if schema.IsReceiptsKey(key) {
			found.noteReceipts(key, value)
		} else {
			found.noteExtents(schema.DecodeChunk(schema.KeyOffset(key), value))
		}
		return true
	})
	return found, translate(err)
}

// announceUnlessChanged moves a file's ctime for half-done writes, if it is still the given one.
// A front-end that was held up must not move the times long after those writes have finished.
func (f *FS) announceUnlessChanged(ctx context.Context, half *halfWrites, ctime Time) error {
	var isAnnounced bool
	err := f.rewriteInode(ctx, half.ino, func(n *schema.Inode) error {
		isAnnounced = n.Ctime == ctime
		if isAnnounced {
			n.ChangedLate(max(f.now(), half.latest))
		}
		return nil
	})
	if err != nil || !isAnnounced {
		return ignoring(err, ErrStale)
	}
	return f.noteAnnounced(ctx, half)
}
