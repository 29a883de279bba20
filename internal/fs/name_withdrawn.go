package fs

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A client may lose the right to write between two copies of one request. The first has been let
// in, and its swap may be on its way, so nothing but a trace on its own records can stop it. The
// protocol refuses the second before it has a transaction, and so must ask for that trace.
//
// A trace makes the slow changes of others start again. So it is left only for a client that had
// the right until lately, as package former tells, and whom the permissions would let make the change.
// Nothing here writes a value. If there is no room for a trace, the client is told to try again.

// HasRoomForTraces reports whether a refusal may add a record to the tree.
func (f *FS) HasRoomForTraces() bool { return !f.tight.Load() }

// RefuseName is RefusePut for a request that would make, remove or move a name.
func (f *FS) RefuseName(ctx context.Context, c Caller, dir Ino, name string) error {
	if checkName(name) != nil || isDots(name) {
		return nil // No copy of the request can succeed.
	}
	return f.leaveTrace(ctx, c, func(tx *txn.Tx) error {
		d := watchInode(tx, dir, nil)
		if err := c.mayUseDir(d, MayWrite|MayExecute); err != nil {
			return err
		}
		// A create may truncate the file, and only read its name.
		if s := f.getSlot(tx, dir, name); s.Kind != Directory {
			tx.Stamp(s.key)
		}
		return nil
	})
}

// RefuseSetAttr is RefusePut for a change of attributes.
func (f *FS) RefuseSetAttr(ctx context.Context, c Caller, ino Ino, change Change) error {
	if change == (Change{IfCtime: change.IfCtime}) {
		return nil
	}
	return f.refuseInodeChange(ctx, c, ino, func(n *schema.Inode) error { return c.mayChange(n, change) })
}

// RefuseXattrChange is RefusePut for a change of extended attributes.
func (f *FS) RefuseXattrChange(ctx context.Context, c Caller, ino Ino) error {
	return f.refuseInodeChange(ctx, c, ino, c.mayChangeXattrs)
}

func (f *FS) refuseInodeChange(ctx context.Context, c Caller, ino Ino, checkRights func(*schema.Inode) error) error {
	return f.leaveTrace(ctx, c, func(tx *txn.Tx) error {
		n := watchInode(tx, ino, nil)
		if !n.Exists() {
			return ErrStale
		}
		if err := checkRights(n); err != nil {
			return err
		}
		tx.Stamp(ino.Key())
		return nil
	})
}

// RefuseWrite is RefusePut for a write at an offset, or for an append.
func (f *FS) RefuseWrite(ctx context.Context, c Caller, ino Ino, offset int64, isAppend bool) error {
	if isAppend {
		offset = 0
	}
	if offset < 0 || offset >= MaxFileSize {
		return nil
	}
	return f.leaveTrace(ctx, c, func(tx *txn.Tx) error {
		if err := c.mayUseFile(watchInode(tx, ino, nil), MayWrite); err != nil {
			return err
		}
		tx.Stamp(writeStopper(ino, offset, isAppend))
		return nil
	})
}

// The first copy may also have taken effect already, and then its answer stands. The Recall methods
// look for its id, and must follow the Refuse methods, after which no copy can commit. They carry
// out nothing of the request: a client can choose a call whose id collides with that of another.

// RecallName reports whether c's request has made or removed a name. It also returns the inode that was named.
func (f *FS) RecallName(ctx context.Context, c Caller, dir Ino, name string) (named Ino, isDone bool, _ error) {
	if checkName(name) != nil {
		return 0, false, nil
	}
	ctx = txn.WithoutRequest(ctx)
	err := f.run(ctx, func(tx *txn.Tx) error {
		named, isDone = f.getSlot(tx, dir, name).repeats(tx, c)
		return nil
	})
	if err == nil && isDone {
		err = f.closeDirAgain(ctx, dir)
	}
	return named, isDone, err
}

// RecallRename reports whether c's request has moved a name.
func (f *FS) RecallRename(ctx context.Context, c Caller, fromDir Ino, fromName string, toDir Ino) (isDone bool, _ error) {
	_, isDone, err := f.RecallName(ctx, c, fromDir, fromName)
	if err != nil || !isDone || toDir == fromDir {
		return isDone, err
	}
	ctx = txn.WithoutRequest(ctx)
	target, err := f.readInode(ctx, toDir)
	if err == nil && target.Is(schema.IsDropBox) {
		return true, f.markTreeRemovedAgain(ctx, fromDir, fromName)
	}
	return true, f.closeDirAgain(ctx, toDir)
}

// RecallSetAttr reports whether c's request has changed an inode's attributes.
func (f *FS) RecallSetAttr(ctx context.Context, c Caller, ino Ino) (isDone bool, _ error) {
	ctx = txn.WithoutRequest(ctx)
	err := f.run(ctx, func(tx *txn.Tx) error {
		n := schema.DecodeInode(ino, tx.Get(ino.Key()))
		isDone = slices.Contains(n.Touches, c.OpID) || tx.Get(ino.Numbered(schema.OpRecord, c.OpID)) != nil
		return nil
	})
	if err != nil || !isDone {
		return false, err
	}
	// The first copy's front-end may have been lost before these steps.
	if err := ignoring(f.finishTruncation(ctx, ino), ErrStale); err != nil {
		return false, err
	}
	return true, f.fenceWriters(ctx, ino)
}

// RecallWrite reports whether c's write has taken effect.
func (f *FS) RecallWrite(ctx context.Context, c Caller, ino Ino, offset int64, isAppend bool) (isDone bool, _ error) {
	if isAppend {
		offset = appendReceipts
	} else if offset >= MaxFileSize {
		return false, nil
	}
	var found *schema.Receipt
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		found = f.findReceipt(tx, ino, offset, c.OpID)
		return nil
	})
	switch {
	case err != nil || found == nil:
		return false, err
	case found.Unfinished: // Its bytes are there, and the times must tell of them before the ack.
		return true, f.announceWrite(ctx, ino, 0)
	}
	return true, f.moveStoppedMtimeAgain(ctx, ino)
}

// leaveTrace stamps the records that read names, unless it fails.
func (f *FS) leaveTrace(ctx context.Context, c Caller, read func(*txn.Tx) error) error {
	if !f.HasRoomForTraces() {
		return ErrTooOld
	}
	err := f.run(f.begin(ctx, c), func(tx *txn.Tx) error {
		if read(tx) != nil {
			tx.LeaveNoTrace()
		}
		return errRefusedAbove
	})
	return ignoring(deferIfFull(err), errRefusedAbove, ErrStale)
}

// deferIfFull has a client try again if the trace that would make its refusal final has found no room.
func deferIfFull(err error) error {
	if errors.Is(err, ErrNoSpace) {
		return ErrTooOld
	}
	return err
}
