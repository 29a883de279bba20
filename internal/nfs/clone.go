package nfs

import (
	"cmp"

	"shoal/internal/fs"
)

// frontendsClone serves a native mount's copy_file_range. The log of changes goes by a procedure's
// number, so this has one that no procedure of NFS has.
const frontendsClone = 32

var cloneRange = procedure{name: "clone", serve: (*request).cloneRange, effect: changesBytes}

func (r *request) cloneRange(to fs.Ino) error {
	from, err := r.decodeHandle()
	offset, length := decodeOffset(&r.Args), decodeOffset(&r.Args)
	if err := cmp.Or(r.Args.Err(), err); err != nil {
		return err
	}
	if from.export != r.export.id {
		return errCrossExport
	}
	cloned, attr, err := r.fs.CloneRange(r.ctx, r.caller, from.realm, from.ino, to, offset, length)
	r.Reply.Uint64(uint64(cloned))
	r.putOptionalAttr(attr)
	return err
}
