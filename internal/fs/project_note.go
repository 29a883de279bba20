package fs

import (
	"context"
	"sync/atomic"
)

// A ProjectNote learns which project a request works in, from the inodes on which its
// rights are checked. That costs no read, and no operation has to remember it.
// It may be used by several goroutines, and a nil one learns nothing.
type ProjectNote struct{ project atomic.Uint64 }

// Set notes an inode's project, unless it is in none.
func (n *ProjectNote) Set(project Ino) {
	if n != nil && project != 0 {
		n.project.Store(uint64(project))
	}
}

// Get returns the project that was last noted, or 0.
func (n *ProjectNote) Get() Ino { return Ino(n.project.Load()) }

// ProjectAlong returns the project of the deepest directory that exists on a path, or 0. It checks no permissions.
func (f *FS) ProjectAlong(ctx context.Context, path string) (Ino, error) {
	dir := Root
	for name := range namesIn(path) {
		found, _, err := f.Lookup(ctx, Caller{}, dir, name)
		if err != nil || found.Project != 0 || found.Kind != Directory { // Projects do not nest.
			return found.Project, ignoring(err, ErrNotFound)
		}
		dir = found.Ino
	}
	return 0, nil
}
