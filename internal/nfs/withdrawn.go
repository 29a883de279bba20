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
	if errors.Is(denial, errLeftExport) {
		// After ESTALE, Linux would make the change again by its path, which may lead to a newer file.
		r.isShutOut = true
		r.export.identify(&r.caller, r.Call)
		return r.recallOr(denial, h.ino, args)
	}
	rules := r.formerWriteRules(h.export, r.Client)
	if r.export.letsWrite(r.Client) {
		rules = slices.DeleteFunc(rules, r.export.identifiesAs)
	}
	if len(rules) == 0 {
		return denial
	}
	if r.Stranger {
		return errJustAdmitted
	}
	r.isShutOut = r.export == nil || !r.export.admits(r.Client)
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
	return r.recallOr(denial, h.ino, args)
}

// recallOr answers a call that has taken effect, and returns denial for any other.
func (r *request) recallOr(denial error, ino fs.Ino, args []byte) error {
	r.caller.OpID = r.operationID(args)
	if err := r.recall(ino); err != nil {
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
func (r *request) recall(ino fs.Ino) error {
	result, isDone, err := r.findOutcome(ino)
	if err != nil {
		return err
	}
	if !isDone {
		return fs.ErrAccess
	}
	return r.putRecalled(ino, result)
}

// findOutcome is findReceipt, but also knows the answers that have been kept.
func (r *request) findOutcome(ino fs.Ino) (result uint64, isDone bool, _ error) {
	if made, isKept, err := r.keptAnswer(ino); isKept || err != nil {
		return uint64(made), isKept, err
	}
	return r.findReceipt(ino)
}

// findReceipt reports whether the call has taken effect. Its result is then the inode that it
// has made, or the count of bytes that it has cloned. The arguments are left unread.
func (r *request) findReceipt(ino fs.Ino) (result uint64, isDone bool, err error) {
	defer func(unread xdr.Decoder) { r.Args = unread }(r.Args)
	switch r.Procedure {
	case procSetAttr, frontendsChangeXattr, frontendsExtend:
		isDone, err = r.fs.RecallSetAttr(r.ctx, r.caller, ino)
	case procWrite:
		isAppend := r.isAppend()
		offset, _ := decodeRange(&r.Args)
		isDone, err = r.fs.RecallWrite(r.ctx, r.caller, ino, offset, isAppend)
	case frontendsClone:
		cloned, err := r.fs.RecallClone(r.ctx, r.caller, ino)
		return uint64(cloned), cloned > 0, err
	case procRename, frontendsRenameNoReplace:
		name := r.decodeName()
		toDir, _, refusal := r.decodeDestination()
		if refusal != nil && !errors.Is(refusal, errLeftExport) {
			return 0, false, refusal
		}
		isDone, err = r.fs.RecallRename(r.ctx, r.caller, ino, name, toDir)
	case procLink:
		dir, name, refusal := r.decodeDestination()
		if refusal != nil && !errors.Is(refusal, errLeftExport) {
			return 0, false, refusal
		}
		_, isDone, err = r.fs.RecallName(r.ctx, r.caller, dir, name)
	default:
		named, isDone, err := r.fs.RecallName(r.ctx, r.caller, ino, r.decodeName())
		return uint64(named), isDone, err
	}
	return 0, isDone, err
}

// putRecalled appends the results of a call that has taken effect. result is as for findReceipt.
func (r *request) putRecalled(ino fs.Ino, result uint64) (err error) {
	switch r.Procedure {
	case procSetAttr, frontendsChangeXattr, frontendsExtend:
		err = r.putRecalledDelta(ino)
	case procWrite:
		_, count := decodeRange(&r.Args)
		err = r.putRecalledDelta(ino)
		r.Reply.Uint32(uint32(count), fileSync)
		r.Reply.Uint64(uint64(r.fs.Verifier(ino)))
	case frontendsClone:
		r.Reply.Uint64(result)
		r.putOptionalAttr(fs.Attr{})
	case procRename, frontendsRenameNoReplace:
		r.putDelta(fs.Delta{})
		r.putDelta(fs.Delta{})
	case procLink:
		r.putOptionalAttr(fs.Attr{})
		r.putDelta(fs.Delta{})
	case procRemove, procRmdir:
		r.putDelta(fs.Delta{})
	default:
		r.decodeName()
		err = r.putRecalledInode(fs.Ino(result))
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
