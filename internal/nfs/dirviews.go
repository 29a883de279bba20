package nfs

import (
	"shoal/internal/fs"
	"shoal/internal/lane"
)

// DIRS tells a native mount of all the directories in a path at once, and leases them where it can,
// if the bool that follows their handles asks for that. Each has:
//
//	post_op_attr, and if that is present: uint64 parent, string name, uint32 microseconds of lease, bool is busy, opaque lane key<16>,
//	bool may be removed, bool the export squashes root
//
// fs.DirView says what those mean. A directory without attributes must be asked about by GETATTR.
const (
	maxDirsAtOnce  = 64
	maxDirViewSize = optionalAttrSize + 8 + 4 + (fs.MaxName + 1) + 4 + 4 + 4 + len(lane.Key{}) + 4 + 4
)

var viewDirs = procedure{name: "dirs", serve: (*request).viewDirs, effect: reads}

func (r *request) viewDirs(fs.Ino) error {
	dirs := make([]fs.Ino, r.Args.UpTo(maxDirsAtOnce))
	for i := range dirs {
		h, err := r.decodeHandle()
		if err != nil {
			return err
		}
		if h.export == r.export.id && h.kind == plainHandle {
			dirs[i] = h.ino
		}
	}
	wantsLeases := r.Args.Bool()
	if err := r.Args.Err(); err != nil {
		return err
	}
	views, err := r.fs.ViewDirs(r.ctx, dirs, wantsLeases)
	if len(views) > 0 {
		r.project.Set(views[0].Project)
	}
	for _, view := range views {
		if view.Ino != 0 && r.checkHandleInExport(view.Ino) != nil {
			view = fs.DirView{}
		}
		r.putDirView(view)
	}
	return err
}

func (r *request) putDirView(view fs.DirView) {
	r.putOptionalAttr(view.Attr)
	if view.Ino == 0 {
		return
	}
	var lease uint32
	if view.IsLeased {
		lease = uint32(fs.MountLeaseTerm.Microseconds())
	}
	var key []byte
	if view.LaneKey != nil {
		key = view.LaneKey[:]
	}
	r.Reply.Uint64(uint64(view.Parent))
	r.Reply.String(view.Name)
	r.Reply.Uint32(lease)
	r.Reply.Bool(view.IsBusy)
	r.Reply.Opaque(key)
	r.Reply.Bool(view.MayBeRemoved)
	r.Reply.Bool(r.export.RootSquash)
}
