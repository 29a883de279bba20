package mount

import (
	"context"
	"runtime"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel has one entry for a directory. If another machine has moved that, a lookup moves the
// entry too. But a lookup within a rename between directories cannot, and fails with ESTALE. So a
// caller that is in a rename is lent another id, for which the kernel makes a second entry. That
// may not be cached, and the next lookup of its name puts the first entry in its place.
//
// It would be simpler to have the first entry dropped. But one that is in use stays all the same.

// dropLimit bounds the wait for an entry to be dropped, since the rename may hold its parent's lock.
const dropLimit = 200 * time.Millisecond

// A place is a name in the directory that the kernel knows by an id.
type place struct {
	parent uint64
	name   string
}

// placeDirectory finishes the entry that tells the kernel that a name leads to a directory.
func (r *request) placeDirectory(name string, dir *node, askedAt time.Time, out *fuse.EntryOut) {
	fs := r.fs
	fs.mu.Lock()
	old := dir.place
	fs.mu.Unlock()
	hasMoved := old != place{} && old.parent != r.nodeID
	needsOtherID := hasMoved && isRenaming(r.caller.Pid)

	fs.mu.Lock()
	defer fs.mu.Unlock()
	if askedAt.Before(dir.renamedAt) {
		return // This mount has renamed it since the cluster was asked, and the kernel knows.
	}
	at := place{r.nodeID, name}
	if !needsOtherID {
		fs.setPlaceLocked(dir, at)
		return
	}
	delete(fs.directories, at)
	out.NodeId = fs.addSpareID(dir)
	out.SetEntryTimeout(0)
}

// dropOtherEntry follows a rename that came by a lent id of dir. The kernel may have cached the old name under its usual one.
func (r *request) dropOtherEntry(dir *node, at place) {
	if at.parent == dir.id() {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, dropLimit)
	defer cancel()
	_ = inBackground(ctx, func() { r.fs.server.EntryNotify(dir.id(), at.name) })
}

// setPlaceLocked needs fs.mu. The zero place is none.
func (fs *fileSystem) setPlaceLocked(dir *node, at place) {
	if fs.directories[dir.place] == dir {
		delete(fs.directories, dir.place)
	}
	dir.place = at
	if at != (place{}) {
		fs.directories[at] = dir
	}
}

// noteRenamed follows the kernel, which moves the entry of what this mount renames.
func (fs *fileSystem) noteRenamed(from, to place) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if dir := fs.directories[from]; dir != nil {
		fs.setPlaceLocked(dir, to)
		dir.renamedAt = time.Now()
	}
}

func isRenaming(thread uint32) bool {
	number, _ := callOf(thread)
	const plainRename = 82 // which newer architectures lack
	return number == unix.SYS_RENAMEAT || number == unix.SYS_RENAMEAT2 || (runtime.GOARCH == "amd64" && number == plainRename)
}
