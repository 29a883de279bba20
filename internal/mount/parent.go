package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/nfsclient"
)

// The kernel answers ".." from its own entries, so it misses that another machine has moved a directory
// which a program is in. But it first asks for that directory's attributes, and a move changes the ctime.
// The mount then asks the cluster for the parent. If that is another, it finds the new path, and has a
// process look that up, which moves the entry. No notice does. forcestat.go says why it is a process.

const (
	// followLimit bounds all that, since a parent that must be listed may be huge.
	followLimit = 10 * time.Second
	// maxFollowers bounds the attempts. The kernel moves no entry while a rename between directories is under way.
	maxFollowers = 8
)

var errFollowerBlocked = errors.New("the lookup waits for a directory's lock")

// A follower is the process that looks up the new path of dir. It has the rights of cred, since the export may squash root.
type follower struct {
	dir      *node
	cred     *nfsclient.Cred
	hasBegun atomic.Bool
}

// A parentage says which inode was a directory's parent when it had some ctime.
type parentage struct {
	ctime  nfsclient.Time
	parent uint64
}

// followMove comes before the kernel is given the attributes of the request's directory.
func (r *request) followMove(ctime nfsclient.Time) {
	fs, dir := r.fs, r.node
	if len(fs.statCommand) == 0 || r.nodeID != dir.id() || fs.parentInKernel(dir) == nil {
		return
	}
	known := dir.parentage.Load()
	if known == nil || known.ctime != ctime {
		found, err := r.client(dir.affinity).Lookup(r.ctx, dir.handle, "..")
		if err != nil {
			return
		}
		known = &parentage{ctime, found.Attr.FileID}
		dir.parentage.Store(known)
	}
	isSettled := func() bool {
		parent := fs.parentInKernel(dir)
		return parent == nil || parent.ino == known.parent || dir.unreachedParent.Load() == known.parent
	}
	// The place is noted before the kernel has moved the entry, so a caller also waits for a move that is under way.
	if isSettled() {
		if f := fs.follower.Load(); f == nil || f.dir != dir {
			return
		}
	}
	if isOwnChild(r.caller.Pid) {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, followLimit)
	defer cancel()
	if fs.following.Acquire(ctx, 1) != nil {
		return
	}
	defer fs.following.Release(1)
	if isSettled() {
		return
	}
	dir.unreachedParent.Store(0)
	if r.moveEntry(ctx) != errFollowerBlocked && r.ctx.Err() == nil && !isSettled() {
		dir.unreachedParent.Store(known.parent)
	}
}

// moveEntry needs fs.following.
func (r *request) moveEntry(ctx context.Context) (err error) {
	defer r.fs.follower.Store(nil)
	for range maxFollowers {
		path, isFound := r.findPath(ctx)
		if !isFound {
			return nfsclient.ErrNoEnt
		}
		err = r.fs.runFollower(ctx, &follower{dir: r.node, cred: r.credential()}, path)
		if err == nil || err == errFollowerBlocked {
			break
		}
	}
	return err
}

// runFollower gives up a process that waits for a lock. The kernel also asks for attributes in
// the middle of a mkdir or a rename, so the caller itself may hold that lock, or hold up its holder.
func (fs *fileSystem) runFollower(ctx context.Context, f *follower, path string) error {
	const looks = 4 // within dropLimit
	fs.follower.Store(f)
	stat := exec.CommandContext(ctx, fs.statCommand[0], slices.Concat(fs.statCommand[1:], []string{filepath.Join(fs.dir, path)})...)
	if err := stat.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- stat.Wait() }()
	for blocked := 0; blocked < looks; {
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(dropLimit / looks):
			blocked++
		}
		if !f.hasBegun.Load() || !waitsForLock(stat.Process.Pid) {
			blocked = 0
		}
	}
	return errFollowerBlocked
}

// waitsForLock goes by the state of its threads. One that waits for the mount's answer is in "S".
func waitsForLock(process int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", process))
	return slices.ContainsFunc(threads, func(path string) bool {
		status, _ := os.ReadFile(path)
		return bytes.HasPrefix(statusField(status, "State"), []byte("D"))
	})
}

// noteIfFollower is for each lookup, and for each request for a directory's attributes.
func (r *request) noteIfFollower() {
	if f := r.fs.follower.Load(); f != nil && isOwnChild(r.caller.Pid) {
		f.hasBegun.Store(true)
		r.cred = f.cred
	}
}

// parentInKernel returns nil for the root, and for a directory that this mount has removed.
func (fs *fileSystem) parentInKernel(dir *node) *node {
	fs.mu.Lock()
	at := dir.place
	fs.mu.Unlock()
	return fs.node(at.parent)
}

// findPath returns where the cluster has the request's directory, below the mount's root.
func (r *request) findPath(ctx context.Context) (path string, isFound bool) {
	client := r.client(r.node.affinity)
	handle, ino := r.node.handle, r.node.ino
	for range maxDepth {
		parent, err := client.Lookup(ctx, handle, "..")
		if err != nil || parent.Attr.FileID == ino {
			break
		}
		name := r.findName(ctx, parent.Handle, ino)
		if name == "" {
			break
		}
		path = filepath.Join(name, path)
		handle, ino = parent.Handle, parent.Attr.FileID
		if ino == r.fs.root.ino {
			return path, true
		}
	}
	return "", false
}

// findName returns the name of a subdirectory, or "". It first tries the one that the kernel has, which needs no right to list.
func (r *request) findName(ctx context.Context, parent nfsclient.Handle, ino uint64) string {
	var oldName string
	r.fs.mu.Lock()
	if dir := r.fs.nodes[ino]; dir != nil {
		oldName = dir.place.name
	}
	r.fs.mu.Unlock()
	client := r.client(r.node.affinity)
	if oldName != "" {
		if found, err := client.Lookup(ctx, parent, oldName); err == nil && found.Attr.FileID == ino {
			return oldName
		}
	}
	var cursor nfsclient.Cursor
	for {
		page, err := client.ReadDir(ctx, parent, cursor, listingSize)
		if err != nil {
			return ""
		}
		for _, e := range page.Entries {
			if e.FileID == ino {
				return e.Name
			}
		}
		if page.EOF {
			return ""
		}
		cursor = page.Next
	}
}
