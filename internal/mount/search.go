package mount

import (
	"fmt"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// The cluster checks the right to search a directory at each lookup. A name that the kernel keeps is
// looked up once for all users, and the kernel then goes by the directory's cached mode. So:
//
//   - No name is kept under a mode or owner that the cluster has just said to be out of date.
//   - No name is kept in a directory that root may not search, since the kernel would let it.

const searchableByAll = 0o111

// searchRights are those of one directory. They are safe for concurrent use.
type searchRights struct {
	// told is what the kernel has last been told, or nil.
	told atomic.Pointer[rights]
	// ofRoot is what the cluster has last said of root, or nil.
	ofRoot atomic.Pointer[rootsAccess]
	// last is the latest lookup that the cluster has allowed, or nil.
	last atomic.Pointer[search]
}

type search struct {
	by    fuse.Owner
	under rights
}

type rootsAccess struct {
	under     rights
	maySearch bool
}

// mayKeepNames is given the attributes of the request's directory that came with some names.
func (r *request) mayKeepNames(attr nfsclient.Attr) bool {
	dir, current := r.node, rightsOf(attr)
	if r.fs.timeoutOf(dir) == 0 || attr.Type == 0 {
		return false
	}
	if told := dir.search.told.Load(); told == nil || *told != current {
		r.fs.dropAttributes(dir)
	}
	if attr.Mode&searchableByAll == searchableByAll {
		return true
	}
	root := dir.search.ofRoot.Load()
	if root == nil || root.under != current {
		client := r.fs.pool.Client(nfsclient.Cred{Machine: r.fs.self.Machine}, dir.affinity)
		granted, err := client.Access(r.ctx, dir.handle, nfsclient.AccessLookup)
		if err != nil {
			return false
		}
		root = &rootsAccess{under: current, maySearch: granted != 0}
		dir.search.ofRoot.Store(root)
	}
	return root.maySearch
}

// refuseLookup is for a caller whom the kernel has let search a directory and the cluster has not, such as a squashed root.
// An older kernel drops a name for all users if its lookup fails with anything but ENOMEM, or EINTR, at which programs
// try again. Those who are using that name would lose their paths, and whatever is mounted below it would be detached.
func (r *request) refuseLookup(name string) fuse.Status {
	if !r.fs.dropsRefusedEntries || r.fs.nodeAt(place{r.nodeID, name}) == nil {
		return fuse.EACCES
	}
	r.fs.logger.Info("a caller may not search a directory, and gets ENOMEM in place of EACCES", "uid", r.caller.Uid, "directory", r.node.ino)
	return fuse.Status(unix.ENOMEM)
}

// kernelDropsRefusedEntries is false from Linux 7.3, the earliest that was seen to keep them.
func kernelDropsRefusedEntries() bool { return isKernelBefore(7, 3) }

func isKernelBefore(wantedMajor, wantedMinor int) bool {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // Without a version, it counts as old.
	_, _ = fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	return major < wantedMajor || (major == wantedMajor && minor < wantedMinor)
}
