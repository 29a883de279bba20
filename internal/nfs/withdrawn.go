package nfs

import "shoal/internal/fs"

// refuseAsReadOnly answers a call that would change a read-only export. If that has only just become
// so, it first stops any copy of the call that another front-end has let in: see fs.MayHaveLostRights.
func (r *request) refuseAsReadOnly(p *procedure, ino fs.Ino) error {
	r.export.identify(&r.caller, r.Call)
	if isLock := p.name == ""; isLock || !r.fs.MayHaveLostRights(r.caller) {
		return errReadOnly
	}
	err := r.stopOtherCopies(ino)
	if _, isSure := statusOf(err); err != nil && !isSure {
		return err
	}
	return errReadOnly // Any other refusal would have met the other copy too.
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
