package mount

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// The kernel answers ".." by itself, with the parent under which it last found a directory. Only a lookup of the new
// path moves that entry. But just before it follows "..", the kernel asks for the directory's attributes. So then:
//
//  1. The mount checks that the directory is still in that parent.
//  2. If not, it looks up the new path itself, and the request waits for that.
//  3. The lookup may need a lock that the caller holds, as in a rename. So all requests together wait for
//     only dropLimit. After that they are answered, and their threads are watched.
//  4. If such a thread turns next to the old parent, it may have come by "..", and gets ESTALE. The kernel gives
//     up its locks and starts the call again, so this time the thread can wait for as long as it takes.
//
// To let each request wait by itself would hold up every rename that is queued for those locks.

const (
	// followPause comes between lookups that the kernel refuses, as it does during any rename between directories.
	followPause = time.Millisecond
	// failedFollowLife is how long a directory is left where it is, after an attempt to move it has failed.
	failedFollowLife = time.Second
)

// parentage is what the mount knows of a directory's "..". It is under the file system's lock.
type parentage struct {
	// parents are those that the kernel may have. It does not tell whether a lookup has moved its entry.
	parents []*node
	// follow is the attempt that is under way or has just failed, or nil.
	follow *follow
}

// maxParents bounds parentage.parents. The first is kept, since the kernel may have refused every move.
const maxParents = 16

func (p *parentage) noteFoundIn(parent *node) {
	p.parents = slices.DeleteFunc(p.parents, func(other *node) bool { return other == parent })
	if len(p.parents) == maxParents {
		p.parents = slices.Delete(p.parents, 1, 2)
	}
	p.parents = append(p.parents, parent)
}

// noteMovedTo is for a move that the kernel is known to have made.
func (p *parentage) noteMovedTo(parent *node) {
	p.parents = []*node{parent}
}

// A follow is one attempt to move the kernel's entry of a directory to where the cluster has it.
type follow struct {
	began time.Time
	// hasSucceeded may be read once ended is closed.
	ended        chan struct{}
	hasSucceeded bool
}

// await reports whether the attempt has succeeded before ctx ends.
func (f *follow) await(ctx context.Context) bool {
	select {
	case <-f.ended:
		return f.hasSucceeded
	case <-ctx.Done():
		return false
	}
}

// A detour says that ".." may be about to lead a thread to one of some wrong parents.
type detour struct {
	parents []*node
	follow  *follow
	// isRefused says that the thread has had ESTALE for that.
	isRefused bool
}

// refuseWrongParent takes step 4. It must come first in each request for a directory that can follow "..".
func (r *request) refuseWrongParent() error {
	d := r.fs.trails.swapDetour(r.caller.Pid, nil)
	switch {
	case d == nil:
	case d.isRefused && r.fs.seesRenames():
		d.follow.await(r.ctx)
	case !d.isRefused && slices.Contains(d.parents, r.node):
		r.fs.trails.swapDetour(r.caller.Pid, &detour{follow: d.follow, isRefused: true})
		return nfsclient.ErrStale
	}
	return nil
}

// checkParent takes steps 1 to 3 for the request's directory, given its true parent's inode number.
// It reports whether ".." is now right.
func (r *request) checkParent(parent uint64) bool {
	fs, dir := r.fs, r.node
	if dir == fs.root || r.isByLentID() || fs.hasOnlyParent(dir, parent) {
		return true
	}
	if _, isFollowing := fs.followers.Load(r.caller.Pid); isFollowing {
		return false
	}
	d := r.startFollowing()
	ctx, cancel := context.WithDeadline(r.ctx, d.follow.began.Add(dropLimit))
	defer cancel()
	if d.follow.await(ctx) && fs.hasOnlyParent(dir, parent) { // It may have been moved again since that attempt began.
		return true
	}
	fs.mu.Lock()
	d.parents = append(d.parents, dir.parentage.parents...)
	fs.mu.Unlock()
	d.parents = slices.DeleteFunc(d.parents, func(n *node) bool { return n.ino == parent })
	if fs.dirCache > 0 {
		for _, wrong := range d.parents {
			fs.dropAttributes(wrong)
		}
	}
	fs.trails.swapDetour(r.caller.Pid, d)
	return false
}

// hasOnlyParent reports whether the kernel is known to have a directory in the parent with a given inode number.
func (fs *fileSystem) hasOnlyParent(dir *node, parent uint64) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return len(dir.parentage.parents) == 1 && dir.parentage.parents[0].ino == parent
}

// startFollowing joins the attempt that there is, if any.
func (r *request) startFollowing() *detour {
	fs, dir, cred := r.fs, r.node, r.credential()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	p := &dir.parentage
	if p.follow == nil {
		p.follow = &follow{began: time.Now(), ended: make(chan struct{})}
		go fs.follow(dir, p.follow, cred)
	}
	return &detour{parents: slices.Clone(p.parents), follow: p.follow}
}

func (fs *fileSystem) follow(dir *node, f *follow, cred *nfsclient.Cred) {
	ctx, cancel := context.WithTimeout(context.Background(), ownLookupLimit)
	defer cancel()
	err := fs.lookUpNewPath(ctx, dir, cred)
	for errors.Is(err, unix.ESTALE) {
		time.Sleep(followPause)
		err = fs.lookUpNewPath(ctx, dir, cred)
	}
	if err != nil {
		fs.logger.Info("another machine has moved a directory that is in use, and its .. gets ESTALE", "directory", dir.ino, "reason", err)
		close(f.ended)
		time.Sleep(failedFollowLife)
	} else {
		f.hasSucceeded = true
		defer close(f.ended)
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	dir.parentage.follow = nil
}

var errMovedAgain = errors.New("its new path leads to another directory")

// lookUpNewPath has the kernel move its entry of a directory. The lookups have the rights of cred, since root may be squashed.
func (fs *fileSystem) lookUpNewPath(ctx context.Context, dir *node, cred *nfsclient.Cred) error {
	below, err := fs.pool.Client(fs.self, dir.affinity).PathBelow(ctx, fs.root.handle, dir.handle)
	if err != nil {
		return err
	}
	return fs.onPathBelowRoot(ctx, below, func(path string) error {
		thread := uint32(unix.Gettid())
		fs.followers.Store(thread, cred)
		defer fs.followers.Delete(thread)
		found, err := statInKernel(path)
		if err != nil {
			return err
		}
		above, err := statInKernel(path + "/..")
		if err != nil {
			return err
		}
		fs.mu.Lock()
		defer fs.mu.Unlock()
		parent := fs.nodes[above.Ino]
		if found.Ino != dir.ino || parent == nil {
			return errMovedAgain
		}
		dir.parentage.noteMovedTo(parent)
		return nil
	})
}
