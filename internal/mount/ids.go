package mount

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/nfsclient"
)

// The kernel knows a node by an id, which is usually its inode number. But it has one entry for
// each directory, and sometimes that entry is of no use. The directory then gets a spare id, which
// the kernel takes for another directory. Programs still see the same inode number.
//
//   - The kernel holds a directory that it has removed for dead, for as long as anything uses it.
//     If it is restored from the trash, it must come back under a new id.
//   - A rename cannot move an entry that another machine has made wrong: see moved.go.
//   - A rename must not take its two names for links to one file: see samerename.go. That alone is for files too.

// Spare ids count up from firstSpareID. An inode number begins with that of a session, which is never 0.
const firstSpareID = 1 << 32

// id is what a lookup tells the kernel.
func (n *node) id() uint64 { return n.currentID.Load() }

func (fs *fileSystem) node(id uint64) *node {
	if id == fuse.FUSE_ROOT_ID {
		return fs.root
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if n := fs.nodes[id]; n != nil {
		return n
	}
	return fs.spareIDs[id]
}

// addSpareID needs fs.mu. Unless the id is added to lastingIDs, it is good for only one lookup.
func (fs *fileSystem) addSpareID(n *node) uint64 {
	id := firstSpareID + fs.spareIDsMade
	fs.spareIDsMade++
	fs.spareIDs[id] = n
	return id
}

// noteRemovedAt gives a new id to the directory that the request has removed or replaced at a place.
// The one that was last seen there may only have been moved away, and must not be split in two.
func (r *request) noteRemovedAt(at place) {
	fs := r.fs
	fs.mu.Lock()
	dir := fs.directories[at]
	fs.mu.Unlock()
	if dir == nil {
		return
	}
	if fs.hiddenDir(dir.handle) == nil {
		if _, err := fs.refresh(r.ctx, dir); !errors.Is(err, nfsclient.ErrStale) {
			return
		}
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if dir.references > 0 {
		fs.setPlaceLocked(dir, place{})
		id := fs.addSpareID(dir)
		dir.lastingIDs = append(dir.lastingIDs, id)
		dir.currentID.Store(id)
	}
}

func (fs *fileSystem) Forget(id, lookups uint64) {
	n := fs.node(id)
	fs.mu.Lock()
	if !slices.Contains(n.lastingIDs, id) {
		delete(fs.spareIDs, id)
	}
	fs.mu.Unlock()
	fs.forget(n, lookups)
}
