package nfs

import (
	"errors"

	"shoal/internal/fs"
)

// refuseAsReadOnly answers a call that would change a read-only export. If that has only just become
// so, it first stops any copy of the call that another front-end has let in: see fs.MayHaveLostRights.
// If such a copy has taken effect, the call succeeds.
func (r *request) refuseAsReadOnly(p *procedure, ino fs.Ino, args []byte) error {
	r.export.identify(&r.caller, r.Call)
	if isLock := p.name == ""; isLock || !r.fs.MayHaveLostRights(r.caller) {
		return errReadOnly
	}
	afterHandle := r.Args
	err := r.stopOtherCopies(ino)
	if err == nil {
		r.Args = afterHandle
		r.caller.OpID = operationID(r.Call, args)
		err = r.recall(ino)
	}
	if _, isSure := statusOf(err); err == nil || !isSure {
		return err
	}
	return errReadOnly // Any other refusal would have met the other copy too.
}

// recall appends the results of a call that has taken effect. For any other it returns errReadOnly.
// stopOtherCopies has checked the arguments that it uses, but for the destination of a RENAME.
func (r *request) recall(ino fs.Ino) error {
	var isDone bool
	var err error
	switch r.Procedure {
	case procSetAttr:
		if isDone, err = r.fs.RecallSetAttr(r.ctx, r.caller, ino); isDone && err == nil {
			err = r.putRecalledDelta(ino)
		}
	case procWrite:
		isAppend := r.isAppend()
		offset, count := decodeRange(&r.Args)
		if isDone, err = r.fs.RecallWrite(r.ctx, r.caller, ino, offset, isAppend); isDone && err == nil {
			err = r.putRecalledDelta(ino)
			r.Reply.Uint32(uint32(count), fileSync)
			r.Reply.Uint64(uint64(r.fs.Verifier(ino)))
		}
	case procRename:
		name := r.decodeName()
		toDir, _, refusal := r.decodeDestination()
		if refusal != nil {
			return refusal
		}
		isDone, err = r.fs.RecallRename(r.ctx, r.caller, ino, name, toDir)
		r.putDelta(fs.Delta{})
		r.putDelta(fs.Delta{})
	case procLink:
		dir, name, refusal := r.decodeDestination()
		if refusal != nil {
			return refusal
		}
		_, isDone, err = r.fs.RecallName(r.ctx, r.caller, dir, name)
		r.putOptionalAttr(fs.Attr{})
		r.putDelta(fs.Delta{})
	case procRemove, procRmdir:
		_, isDone, err = r.fs.RecallName(r.ctx, r.caller, ino, r.decodeName())
		r.putDelta(fs.Delta{})
	default:
		var made fs.Ino
		if made, isDone, err = r.fs.RecallName(r.ctx, r.caller, ino, r.decodeName()); isDone && err == nil {
			err = r.putRecalledInode(made)
		}
	}
	if err == nil && !isDone {
		return errReadOnly
	}
	return err
}

// putRecalledDelta gives attributes from before that cannot be the ones which the client has cached.
// Others may have changed the file since the first copy.
func (r *request) putRecalledDelta(ino fs.Ino) error {
	attr, err := r.recalledAttr(ino)
	r.putDelta(fs.Delta{Before: attr, After: attr})
	return err
}

func (r *request) recalledAttr(ino fs.Ino) (fs.Attr, error) {
	attr, err := r.fs.GetAttr(r.ctx, ino)
	if errors.Is(err, fs.ErrStale) { // It has been removed since, and the answer stands.
		return fs.Attr{}, nil
	}
	return attr, err
}

func (r *request) putRecalledInode(ino fs.Ino) error {
	attr, err := r.recalledAttr(ino)
	if attr.Ino == 0 {
		// It has gone. A native mount needs its number and kind all the same, which fs.Create gives too.
		attr = fs.Attr{Ino: ino, Kind: r.decodeKindMade(), UID: r.caller.UID, GID: r.caller.GID}
	}
	r.Reply.Bool(true)
	r.putHandle(ino)
	r.putOptionalAttr(attr)
	r.putDelta(fs.Delta{})
	return err
}

// decodeKindMade returns the kind of inode that the call makes. Its name must have been read.
func (r *request) decodeKindMade() fs.Kind {
	switch r.Procedure {
	case procMkdir:
		return fs.Directory
	case procSymlink:
		return fs.Symlink
	case procMknod:
		return fs.Kind(r.Args.UpTo(uint32(fs.FIFO)))
	}
	return fs.Regular
}

func (r *request) stopOtherCopies(ino fs.Ino) error {
	if err := r.checkHandleInExport(ino); err != nil {
		return err
	}
	switch r.Procedure {
	case procSetAttr:
		change := decodeChange(&r.Args)
		if err := r.Args.Err(); err != nil {
			return err
		}
		return r.fs.RefuseSetAttr(r.ctx, r.caller, ino, change)
	case procWrite:
		isAppend := r.isAppend()
		offset, _ := decodeRange(&r.Args)
		if err := r.Args.Err(); err != nil {
			return err
		}
		return r.fs.RefuseWrite(r.ctx, r.caller, ino, offset, isAppend)
	case procLink:
		dir, name, err := r.decodeDestination()
		if err != nil {
			return err
		}
		return r.fs.RefuseName(r.ctx, r.caller, dir, name)
	}
	// The arguments of all the others begin with a name that they would change.
	name := r.decodeName()
	if err := r.Args.Err(); err != nil {
		return err
	}
	return r.fs.RefuseName(r.ctx, r.caller, ino, name)
}
