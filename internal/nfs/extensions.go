package nfs

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"shoal/internal/fs"
)

// These procedures of the front-ends program serve the system calls that NFSv3 lacks. Each result
// begins with an nfsstat3, and has the rest only if that is NFS3_OK.
//
//	33 GETXATTR(nfs_fh3, string name) -> opaque value<65536>
//	34 LISTXATTRS(nfs_fh3) -> opaque names<65536>, with a zero byte after each
//	35 CHANGEXATTR(nfs_fh3, fs.XattrAction, string name, opaque value<65536>) -> wcc_data
//	36 RENAME_NOREPLACE, as NFS's RENAME, but it gets NFS3ERR_EXIST if the new name is taken
//	37 EXTEND(nfs_fh3, uint64 least size) -> wcc_data
//	38 SEEK(nfs_fh3, uint64 offset, bool wants a hole) -> uint64 offset, uint64 size
const (
	frontendsGetXattr        = 33
	frontendsListXattrs      = 34
	frontendsChangeXattr     = 35
	frontendsRenameNoReplace = 36
	frontendsExtend          = 37
	frontendsSeek            = 38
)

type extension struct {
	procedure
	latency prometheus.Observer
}

func newExtension(name string, serve func(*request, fs.Ino) error, e effect) *extension {
	return &extension{procedure{name: name, serve: serve, effect: e}, requestSeconds.WithLabelValues(name)}
}

var extensions = map[uint32]*extension{
	frontendsGetXattr:        newExtension("getxattr", (*request).getXattr, reads),
	frontendsListXattrs:      newExtension("listxattrs", (*request).listXattrs, reads),
	frontendsChangeXattr:     newExtension("changexattr", (*request).changeXattr, changesNames),
	frontendsRenameNoReplace: newExtension("rename", (*request).renameNoReplace, changesNames),
	frontendsExtend:          newExtension("extend", (*request).extend, changesNames),
	frontendsSeek:            newExtension("seek", (*request).seek, reads),
}

func (r *request) getXattr(ino fs.Ino) error {
	name := r.decodeName()
	if err := r.Args.Err(); err != nil {
		return err
	}
	value, err := r.fs.GetXattr(r.ctx, r.caller, ino, name)
	r.Reply.Opaque(value)
	return err
}

func (r *request) listXattrs(ino fs.Ino) error {
	names, err := r.fs.ListXattrs(r.ctx, r.caller, ino)
	r.Reply.String(strings.Join(append(names, ""), "\x00"))
	return err
}

func (r *request) changeXattr(ino fs.Ino) error {
	change := fs.XattrChange{Action: fs.XattrAction(r.Args.Uint32()), Name: r.decodeName(), Value: r.Args.Opaque(fs.MaxXattrValue)}
	if err := r.Args.Err(); err != nil {
		return err
	}
	delta, err := r.fs.ChangeXattr(r.ctx, r.caller, ino, change)
	r.putDelta(delta)
	return err
}

func (r *request) renameNoReplace(fromDir fs.Ino) error {
	r.caller.NeverReplaces = true
	return r.rename(fromDir)
}

func (r *request) extend(ino fs.Ino) error {
	size := decodeOffset(&r.Args)
	if err := r.Args.Err(); err != nil {
		return err
	}
	delta, err := r.fs.Extend(r.ctx, r.caller, ino, size)
	r.putDelta(delta)
	return err
}

func (r *request) seek(ino fs.Ino) error {
	offset, wantsHole := decodeOffset(&r.Args), r.Args.Bool()
	if err := r.Args.Err(); err != nil {
		return err
	}
	found, size, err := r.fs.Seek(r.ctx, r.caller, ino, min(offset, fs.MaxFileSize), wantsHole)
	r.Reply.Uint64(uint64(found), uint64(size))
	return err
}
