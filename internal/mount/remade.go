package mount

import (
	"errors"
	"slices"

	"shoal/internal/nfsclient"
)

// A cached name may lead to a directory that another machine has removed, and perhaps made again.
// After ESTALE the kernel walks the path afresh, unless that came from the lookup of the name that a
// mkdir, mknod, symlink or link is to make. After ENOENT those go on, meet ESTALE, and do start again.
//
// It would be simpler to answer ENOENT for every name in a removed directory. But the lookup may be of
// the middle of a path, where ENOENT is final, and the new directory may have that name.

// maxDepth bounds a climb through places, which can form a loop when some are out of date.
const maxDepth = 256

// explainStale returns the error for the lookup of a name in a cached directory that has gone.
func (r *request) explainStale(name string) error {
	// The next call that passes the directory then asks for them, and meets ESTALE in time.
	r.fs.dropAttributes(r.node)

	// The caller may have come by a cached symbolic link, which now leads to a directory that has the name.
	if r.fs.cache > 0 {
		return nfsclient.ErrStale
	}
	if r.isAbsentFromPath(name) {
		return nfsclient.ErrNoEnt
	}
	return nfsclient.ErrStale
}

// isAbsentFromPath reports whether a fresh walk to the request's directory would not find a name there.
func (r *request) isAbsentFromPath(name string) bool {
	path, isKnown := r.fs.pathOf(r.node)
	if !isKnown {
		return false
	}
	client := r.client(r.node.affinity)
	found := nfsclient.Object{Handle: r.fs.root.handle}
	var err error
	for _, step := range path {
		if err == nil {
			found, err = client.Lookup(r.ctx, found.Handle, step.name)
		}
		isInPlace := err == nil && found.Attr.FileID == step.dir.ino
		if isInPlace || step.dir == r.node {
			continue
		}
		// If this one has only been moved, the caller may be in it, and its path then leads elsewhere.
		if _, err := r.fs.refresh(r.ctx, step.dir); !errors.Is(err, nfsclient.ErrStale) {
			return false
		}
	}
	if err == nil {
		_, err = client.Lookup(r.ctx, found.Handle, name)
	}
	return errors.Is(err, nfsclient.ErrNoEnt)
}

type pathStep struct {
	name string
	dir  *node
}

// pathOf returns the steps by which the kernel last reached a directory from the root.
func (fs *fileSystem) pathOf(dir *node) (path []pathStep, isKnown bool) {
	for dir != fs.root {
		if dir == nil || len(path) == maxDepth {
			return nil, false
		}
		at := fs.placeOf(dir)
		path = append(path, pathStep{at.name, dir})
		dir = fs.node(at.parent)
	}
	slices.Reverse(path)
	return path, true
}
