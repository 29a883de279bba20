package fs

import (
	"context"
	"errors"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// The cluster is not told of opens. So every file that loses its last name lingers for a grace
// period, in case a native mount has it open. Mounts ask after their open files every second, and
// that holds any which linger. A mount that closes a file, or dies, simply stops asking.
//
//	named --unlink--> lingering --lingerGrace--> deleted
//	                   |     ^
//	                  Hold  holdTerm without a Hold
//	                   v     |
//	                lingering, held
//
// Only native mounts can reach such a file, and only by a handle: see canReach. It may be in the
// trash too, and is then deleted once both have let it go. name_lingerqueue.go finds the files that are due.
//
// Times decide only when a file goes. Its inode goes before its bytes, and its number is never
// used again, so a mount that comes too late gets ErrStale, and never other bytes.

const (
	// lingerGrace is how long a mount may be out of touch without losing its open files.
	lingerGrace = Time(time.Minute)
	// shortGrace takes its place while room is short. A mount that is in touch needs one second.
	shortGrace = Time(3 * time.Second)
	// A hold is written again once it is holdRenewal old, and lapses when it is holdTerm old.
	holdRenewal = Time(3 * time.Second)
	holdTerm    = Time(10 * time.Second)
)

// canReach reports whether c's handle still leads to an inode, for the given use. It checks no permissions.
// Only the mount that has removed a file may change it. Any other would believe that it had saved its bytes.
func (c Caller) canReach(n *schema.Inode, want Permission) bool {
	switch {
	case !n.Is(schema.Removed):
		return n.Exists()
	case !n.Is(schema.Lingering) || c.Mount == 0:
		return false
	}
	return want&MayWrite == 0 || c.Mount == n.RemovedBy
}

// readUndeleted is readInode for the trash, to which a file that only lingers has gone.
func (f *FS) readUndeleted(ctx context.Context, ino Ino) (schema.Inode, error) {
	n, err := f.readInode(ctx, ino)
	if err == nil && n.IsDeleted() {
		return schema.Inode{}, ErrStale
	}
	return n, err
}

// letsLinger reports whether an inode of the given kind is to outlive its last name. That
// takes a little metadata for a while, and the reserve is for deletes that free some at once.
func (f *FS) letsLinger(kind Kind) bool {
	return kind == Regular && !f.tight.Load()
}

// startLingering is for a file from which c takes the last name. Unless the trash keeps the file,
// the transaction must also queue it.
func startLingering(n *schema.Inode, c Caller, now Time) {
	n.Flags |= schema.Lingering
	n.LingersFrom = now
	n.RemovedBy = c.Mount
}

// mayBeOpen reports whether a file without a name must still be kept for the mounts.
// Its grace runs only while the cluster serves, since no mount can ask after it otherwise.
func (f *FS) mayBeOpen(n *schema.Inode) bool {
	if n.Is(schema.Held) {
		return true
	}
	return n.Is(schema.Lingering) && Time(f.session.ServedWithin(time.Duration(f.now()-n.LingersFrom))) < f.grace()
}

func (f *FS) grace() Time {
	if f.room.isShort.Load() {
		return shortGrace
	}
	return lingerGrace
}

// A purging is what dropFromTrash has done.
type purging struct {
	garbage
	bytes int64 // that have left the trash
}

// dropFromTrash returns the edit by which tx must delete an inode that is in the trash.
// That lets the file linger if it may be open, and otherwise notes what is left to reap.
func (f *FS) dropFromTrash(tx *txn.Tx, ino Ino, purged *purging) func(*schema.Inode) error {
	stays := func(n *schema.Inode) bool { return f.mayBeOpen(n) && f.letsLinger(n.Kind) }
	isQueued := stays(new(schema.DecodeInode(ino, tx.Peek(ino.Key()))))
	if isQueued {
		f.queueLingering(tx, ino)
	}
	return func(n *schema.Inode) error {
		purged.bytes = n.Usage().TrashBytes
		switch {
		case !stays(n):
			purged.noteRecords(n, false)
			n.Ino = 0
		case !isQueued:
			return txn.Retry()
		default:
			n.Flags &^= schema.Trashed | schema.RemovedWithTree | schema.Nameless
			n.MarkLinked()
		}
		return nil
	}
}

// maxHolds bounds the holds that one call writes at once.
const maxHolds = 64

// Hold is GetAttrs for the files that c's mount has open. Those that linger do so for longer.
// It needs no permissions, since a file may be open whatever its mode has become.
func (f *FS) Hold(ctx context.Context, c Caller, inos []Ino) ([]Attr, error) {
	attrs, inodes, err := f.getAttrs(ctx, c, inos)
	if err != nil {
		return nil, err
	}
	var due []Ino
	for i := range inodes {
		if c.mustRenew(&inodes[i], f.now()) {
			due = append(due, inos[i])
		}
	}
	// A hold for which there is no room must not keep the mount from hearing of its other files.
	return attrs, parallel.Each(due, maxHolds, func(ino Ino) error {
		return ignoring(f.renewHold(ctx, c, ino), ErrStale, ErrNoSpace)
	})
}

// mustRenew is false for most of the mounts that share a file, since one hold serves them all.
func (c Caller) mustRenew(n *schema.Inode, now Time) bool {
	if !n.Is(schema.Lingering) || c.Mount == 0 {
		return false
	}
	if c.Mount == n.RemovedBy && !n.Is(schema.HeldByRemover) {
		return true
	}
	return !n.Is(schema.Held) || now-n.LingersFrom >= c.renewalAge(n)
}

// renewalAge lets the remover go first, for as long as it has the file open. See usage.
func (c Caller) renewalAge(n *schema.Inode) Time {
	if n.Is(schema.HeldByRemover) && c.Mount != n.RemovedBy {
		return 2 * holdRenewal
	}
	return holdRenewal
}

var errUnchanged = errors.New("the inode needs no change")

func (f *FS) renewHold(ctx context.Context, c Caller, ino Ino) error {
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		past := schema.DecodeInode(ino, tx.Peek(ino.Key()))
		if !past.Is(schema.Held) {
			f.queueHeld(tx, ino)
		}
		mergeInode(tx, ino, func(n *schema.Inode) error {
			if !c.mustRenew(n, f.now()) {
				return errUnchanged
			}
			if past.Is(schema.Held) && !n.IsQueued() {
				return txn.Retry()
			}
			n.Flags |= schema.Held
			n.SetFlag(schema.HeldByRemover, c.Mount == n.RemovedBy)
			n.LingersFrom = f.now()
			return nil
		})
		return nil
	})
	return ignoring(err, errUnchanged)
}
