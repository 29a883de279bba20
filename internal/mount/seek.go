package mount

import (
	"errors"
	"sync"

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
// So it does if the file takes as much room as its size. To find that it has no hole, the cluster would map all of it.
func (r *request) seek(f *openFile, offset uint64, wantsHole bool) (found, size uint64, err error) {
	n := f.node
	if err := n.flush(r.ctx); err != nil {
		return 0, 0, err
	}
	if mayBeDirty := n.hasPages.Load() && n.mappableFiles.Load() > 0; !mayBeDirty {
		if attr, isDense := r.attrIfDense(); isDense {
			return seekInData(attr, offset, wantsHole), attr.Size, nil
		}
		from := offset
		if wantsHole {
			from += f.holes.toSkip(offset)
		}
		found, size, err = r.fs.pool.Client(*f.cred, n.affinity).SeekIn(r.ctx, n.handle, from, wantsHole)
		if !errors.Is(err, nfsclient.ErrAccess) {
			f.holes.note(offset, found, wantsHole)
			return found, size, err
		}
	}
	attr, err := r.fs.refresh(r.ctx, n)
	return seekInData(attr, offset, wantsHole), attr.Size, err
}

// attrIfDense makes no call for a file that was sparse when it was last seen.
func (r *request) attrIfDense() (_ nfsclient.Attr, isDense bool) {
	if attr, _, _ := r.node.latest(); attr.Used < attr.Size {
		return attr, false
	}
	attr, err := r.fs.refresh(r.ctx, r.node)
	return attr, err == nil && attr.Used >= attr.Size
}

func seekInData(attr nfsclient.Attr, offset uint64, wantsHole bool) uint64 {
	if wantsHole {
		return attr.Size
	}
	return offset
}

// A holeSurvey follows a program that goes through a file from hole to hole. Each costs it two calls. So once
// it has met many small ones in a row, the next few are reported as data, which lseek(2) allows.
type holeSurvey struct {
	mu sync.Mutex
	// end is what the last seek found.
	end        uint64
	smallHoles int
}

const (
	// A smallHole takes less time to read than to skip.
	smallHole = 64 << 10
	// exactHoles of those are reported. After that the stretches double, up to maxStretch.
	exactHoles = 8
	maxStretch = 8 << 20
)

// toSkip returns how many bytes from an offset are to pass for data.
func (s *holeSurvey) toSkip(offset uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset != s.end || s.smallHoles < exactHoles {
		return 0
	}
	return min(uint64(smallHole)<<min(s.smallHoles-exactHoles, 16), maxStretch)
}

func (s *holeSurvey) note(offset, found uint64, isHole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case offset != s.end || (!isHole && found > offset+smallHole):
		s.smallHoles = 0
	case !isHole && found > offset:
		s.smallHoles++
	}
	s.end = found
}
