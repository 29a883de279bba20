package mount

import (
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// Lseek serves SEEK_DATA and SEEK_HOLE. The kernel makes all other seeks by itself.
func (fs *fileSystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	defer r.end()
	wantsHole := in.Whence == unix.SEEK_HOLE
	found, size, err := r.seek(fs.files.get(in.Fh), in.Offset, wantsHole)
	if err != nil {
		return fs.status(err)
	}
	if in.Offset >= size || (found == size && !wantsHole) {
		return fuse.Status(unix.ENXIO)
	}
	out.Offset = found
	return fuse.OK
}

// seek takes all of a file for data if the kernel may have dirty pages of it, or if the opener may not read it.
func (r *request) seek(f *openFile, offset uint64, wantsHole bool) (found, size uint64, err error) {
	n := f.node
	if err := n.flush(r.ctx); err != nil {
		return 0, 0, err
	}
	if mayBeDirty := n.hasPages.Load() && n.mappableFiles.Load() > 0; !mayBeDirty {
		found, size, err = r.fs.pool.Client(*f.cred, n.affinity).SeekIn(r.ctx, n.handle, offset, wantsHole)
		if !errors.Is(err, nfsclient.ErrAccess) {
			return found, size, err
		}
	}
	attr, err := r.fs.refresh(r.ctx, n)
	if wantsHole {
		return attr.Size, attr.Size, err
	}
	return offset, attr.Size, err
}
