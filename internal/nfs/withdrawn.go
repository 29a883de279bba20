package nfs

import (
	"errors"
	"net/netip"
	"slices"

	"shoal/internal/fs"
	"shoal/internal/nfs/xdr"
)

// formerWriteRules returns the rules that let a client make changes until lately. It must follow exportCache.find.
func (s *Server) formerWriteRules(id exportID, peer netip.AddrPort) (found []*export) {
	table := s.exports.table.Load()
	if table == nil {
		return nil
	}
	for _, rules := range table.former[id] {
		e := narrowestRule(rules, peer.Addr())
		if e.letsWrite(peer) && !slices.ContainsFunc(found, e.identifiesAs) {
			found = append(found, e)
		}
	}
	return found
}

func (e *export) letsWrite(peer netip.AddrPort) bool {
	return e != nil && e.admits(peer) && !e.ReadOnly
}

func (e *export) identifiesAs(other *export) bool { return e.RootSquash == other.RootSquash }

// isDenial reports whether a change to the export can be the reason for a failure.
func isDenial(err error) bool {
	return errors.Is(err, errReadOnly) || errors.Is(err, fs.ErrAccess) || errors.Is(err, fs.ErrNotOwner) || errors.Is(err, fs.ErrStale)
}

// makeDenialFinal answers a change that has been denied. If a rule that has lately been replaced
// would have judged it otherwise, another front-end may have let in a copy of the call: see package former.
// That copy is stopped first. If it has taken effect, the call succeeds.
func (r *request) makeDenialFinal(h handle, args []byte, denial error) error {
	rules := r.formerWriteRules(h.export, r.Peer)
	if r.export.letsWrite(r.Peer) {
		rules = slices.DeleteFunc(rules, r.export.identifiesAs)
	}
	if len(rules) == 0 {
		return denial
	}
	if r.Stranger {
		return errJustAdmitted
	}
	r.isShutOut = r.export == nil || !r.export.admits(r.Peer)
	afterHandle := r.Args
	for _, r.export = range rules {
		r.export.identify(&r.caller, r.Call)
		err := r.stopOtherCopies(h.ino)
		r.Args = afterHandle
		if errors.Is(err, fs.ErrTooOld) {
			denial = err // There is no room for the trace.
		} else if err != nil {
			return unlessUnsure(err, denial) // The other copy would have met that refusal too.
		}
	}
	r.caller.OpID = operationID(r.Call, args)
	if err := r.recall(h.ino); err != nil {
		return unlessUnsure(err, denial)
	}
	return nil
}

// unlessUnsure returns answer in place of err, unless err leaves the call's outcome unknown.
func unlessUnsure(err, answer error) error {
	if _, isSure := statusOf(err); isSure || errors.Is(err, xdr.ErrMalformed) {
		return answer
	}
	return err
}

// recall appends the results of a call that has taken effect. For any other it returns fs.ErrAccess.
// stopOtherCopies has checked the arguments that it uses, but for the destination of a RENAME.
func (r *request) recall(ino fs.Ino) error {
	var isDone bool
	var err error
	switch r.Procedure {
	case procSetAttr, frontendsChangeXattr, frontendsExtend:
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
	case frontendsClone:
		var cloned int64
		cloned, err = r.fs.RecallClone(r.ctx, r.caller, ino)
		isDone = cloned > 0
		r.Reply.Uint64(uint64(cloned))
		r.putOptionalAttr(fs.Attr{})
	case procRename, frontendsRenameNoReplace:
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
		return fs.ErrAccess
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
	if r.isShutOut {
		return fs.Attr{}, nil
	}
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
	case frontendsChangeXattr:
		return r.fs.RefuseXattrChange(r.ctx, r.caller, ino)
	case frontendsClone, frontendsExtend: // The commit changes only the inode, as that of a new size does.
		return r.fs.RefuseSetAttr(r.ctx, r.caller, ino, fs.Change{Size: new(int64(0))})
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
