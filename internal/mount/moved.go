package mount

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel has one entry for a directory. If another machine has moved that, a lookup moves the
// entry too. But a lookup within a rename between directories cannot, and fails with ESTALE. So
// for a caller that is in a rename, the mount first has the old entry dropped.

// dropLimit bounds the wait for that, since the rename may hold the old parent's lock. The entry
// then goes when the kernel lets go of that, to start the rename again.
const dropLimit = 200 * time.Millisecond

// A place is a name in a directory.
type place struct {
	parent uint64
	name   string
}

// noteDirectoryAt is called before the kernel is told that a name leads to a directory.
func (r *request) noteDirectoryAt(name string, dir *node) {
	old, wasThere := r.fs.setPlace(dir, place{r.node.id, name})
	if !wasThere || old.parent == r.node.id || !isRenaming(r.caller.Pid) {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, dropLimit)
	defer cancel()
	_ = inBackground(ctx, func() { r.fs.server.EntryNotify(old.parent, old.name) })
}

// setPlace returns a directory's last place, and whether no other has been seen there since.
func (fs *fileSystem) setPlace(dir *node, at place) (old place, wasThere bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.setPlaceLocked(dir, at)
}

// setPlaceLocked needs fs.mu. The zero place is none.
func (fs *fileSystem) setPlaceLocked(dir *node, at place) (old place, wasThere bool) {
	old = dir.place
	wasThere = fs.directories[old] == dir
	if wasThere {
		delete(fs.directories, old)
	}
	dir.place = at
	if at != (place{}) {
		fs.directories[at] = dir
	}
	return old, wasThere
}

// noteRenamed follows the kernel, which moves the entry of what this mount renames.
func (fs *fileSystem) noteRenamed(from, to place) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if dir := fs.directories[from]; dir != nil {
		fs.setPlaceLocked(dir, to)
	}
}

func isRenaming(thread uint32) bool {
	number, _ := callOf(thread)
	const plainRename = 82 // which newer architectures lack
	return number == unix.SYS_RENAMEAT || number == unix.SYS_RENAMEAT2 || (runtime.GOARCH == "amd64" && number == plainRename)
}
