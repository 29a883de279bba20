package mount

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/nfsclient"
)

// The kernel knows a node by an id, which is usually its inode number. Sometimes the kernel's inode is of no use.
// The node then gets a spare id, which the kernel takes for another inode. Programs still see the same inode number.
//
//   - The kernel holds a directory that it has removed for dead, for as long as anything uses it.
//     If it is restored from the trash, it must come back under a new id, which lasts.
//   - A rename must not meet an entry that another machine has made wrong, and is lent an id: see moved.go.
//
// Invariant: a file is open only under its inode number. Each inode of the kernel's has its own pages and its own lock.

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

func (r *request) isByLentID() bool {
	if r.nodeID == r.node.id() || r.nodeID == r.node.ino {
		return false
	}
	r.fs.mu.Lock()
	defer r.fs.mu.Unlock()
	return !slices.Contains(r.node.lastingIDs, r.nodeID)
}

// isOfRemovedDirectory reports whether the request is about an inode that the kernel holds for dead.
func (r *request) isOfRemovedDirectory() bool {
	return r.node.kind == nfsclient.Directory && r.nodeID != r.node.id() && !r.isByLentID()
}

// noteRemovedAt gives a new id to the directory that the request has removed or replaced at a place.
// The one that was last seen there may only have been moved away, and must not be split in two.
func (r *request) noteRemovedAt(at place) {
	fs := r.fs
	dir := fs.nodeAt(at)
	if dir == nil || dir.kind != nfsclient.Directory {
		return
	}
	if _, err := fs.refresh(r.ctx, dir); !errors.Is(err, nfsclient.ErrStale) {
		return
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if dir.references > 0 {
		fs.removeEntriesLocked(dir)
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
