package mount

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"hash/maphash"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// When another machine has moved a directory, the mount has the kernel move its entry too:
//
//  1. It walks to the new parent, and looks the directory up there.
//  2. It answers that lookup with the directory's id. The kernel moves the entry, or fails with ESTALE and is asked again.
//
// That lookup would wait for a program's lookup of the same name, which may be waiting for the move. So beside one of
// those the mount uses a name that it has made up, which getcwd can show for a moment, and adds a step:
//
//  3. It looks up the true name. That is a move within one parent, which cannot fail.

const (
	// followPause comes between lookups that the kernel refuses, as it does during any rename between directories.
	followPause = 200 * time.Microsecond
	// walkLimit bounds a lookup's wait for the first step. It takes several calls to the cluster, but seldom a lock.
	walkLimit = 2 * time.Second
)

// A follow is one attempt to move an alias to where the cluster has its directory.
type follow struct {
	alias  *alias
	name   string // which has been made up
	began  time.Time
	wanted context.Context
	giveUp func()
	// These are closed at the start of step 2, at its end, and at the end of step 3, whatever the outcome.
	walked, moved, ended chan struct{}
	// changers are the threads that have changed a name since it began.
	changers sync.Map

	// trueName is the directory's. It is under the file system's lock.
	trueName string
	// isOffered says that the kernel may have moved the alias into parent, whose id is parentID. They are under the file system's lock.
	isOffered bool
	parentID  uint64
	parent    *node
}

// awaitClose reports whether a channel is closed by the deadline, and before ctx ends.
func awaitClose(ctx context.Context, channel <-chan struct{}, deadline time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// followForLookup does not wait long, since the caller holds a lock of the new parent, and others may be queued for that.
func (r *request) followForLookup(a *alias) {
	f := r.startFollowing(a)
	if !awaitClose(r.ctx, f.walked, f.began.Add(walkLimit)) || !awaitClose(r.ctx, f.moved, time.Now().Add(dropLimit)) {
		f.giveUp()
	}
}

// startFollowing joins the attempt that there is, if any.
func (r *request) startFollowing(a *alias) *follow {
	fs, cred := r.fs, r.credential()
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if a.follow == nil {
		f := &follow{alias: a, name: rand.Text(), began: time.Now(), walked: make(chan struct{}), moved: make(chan struct{}), ended: make(chan struct{})}
		f.wanted, f.giveUp = context.WithTimeout(context.Background(), ownLookupLimit)
		a.follow = f
		fs.follows.Store(f.name, f)
		fs.latestFollow.Store(f)
		go fs.follow(f, cred)
	}
	return a.follow
}

// follow makes its lookups with the rights of cred, since root may be squashed.
func (fs *fileSystem) follow(f *follow, cred *nfsclient.Cred) {
	defer close(f.ended)
	defer f.giveUp()
	defer fs.follows.Delete(f.name)
	dir := f.alias.node
	noteWalked := sync.OnceFunc(func() { close(f.walked) })
	defer noteWalked()

	below, err := fs.pool.Client(fs.self, dir.affinity).PathBelow(f.wanted, fs.root.handle, dir.handle)
	if err == nil {
		err = fs.onPathBelowRoot(context.Background(), path.Dir(below), func(parentPath string) error {
			thread := uint32(unix.Gettid())
			fs.followers.Store(thread, cred)
			defer fs.followers.Delete(thread)
			parent, err := unix.Open(parentPath, unix.O_PATH|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			defer unix.Close(parent)
			noteWalked()
			return fs.moveEntry(f, parent, path.Base(below))
		})
	}
	if err != nil {
		fs.logger.Info("another machine has moved a directory, and the kernel could not follow", "directory", dir.ino, "reason", err)
		fs.mu.Lock()
		defer fs.mu.Unlock()
		f.alias.follow = nil
		f.alias.failedAt = time.Now()
		close(f.moved)
	}
}

// moveEntry takes the steps after the walk. It fails only if the entry has stayed where it was.
func (fs *fileSystem) moveEntry(f *follow, parent int, name string) error {
	var found unix.Statx_t
	lookUp := func(name string) error {
		return unix.Statx(parent, name, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, 0, &found)
	}
	a := f.alias
	fs.mu.Lock()
	f.trueName = name
	fs.mu.Unlock()
	thread := uint32(unix.Gettid())
	fs.follows.Store(thread, f)
	defer fs.follows.Delete(thread)
	used := name
	for {
		if fs.lookupsOf(name).Load() > 0 {
			used = f.name
		}
		err := lookUp(used)
		if err == nil && found.Ino == a.node.ino && fs.isOffered(f) {
			break
		}
		switch {
		case err == unix.ESTALE && f.wanted.Err() == nil:
			time.Sleep(followPause)
		case used == name: // The kernel has something else under the true name.
			used = f.name
		default:
			return cmp.Or(err, errNotFollowed)
		}
	}

	fs.mu.Lock()
	at := place{f.parentID, name}
	if other := a.node.aliasForLocked(at, time.Now()); used != name && other != nil && other != a {
		at.name = "" // Programs may be using that one by now.
	}
	a.follow = nil
	fs.placeLocked(a, at, f.parent)
	fs.mu.Unlock()
	close(f.moved)
	if used != name && (at.name == "" || lookUp(name) != nil || found.Ino != a.node.ino) {
		go fs.server.EntryNotify(at.parent, f.name) // getcwd then fails, and does not show that name.
	}
	return nil
}

var errNotFollowed = errors.New("the kernel has not taken the directory's id")

func (fs *fileSystem) isOffered(f *follow) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return f.isOffered
}

// lookupsOf counts the lookups that are being served of a name, and of some others.
func (fs *fileSystem) lookupsOf(name string) *atomic.Int32 {
	return &fs.lookups[maphash.String(nameSeed, name)%uint64(len(fs.lookups))]
}

// followOf returns the follow whose step 2 a lookup is, or nil.
func (r *request) followOf(name string) *follow {
	fs := r.fs
	known, _ := fs.follows.Load(name)
	if f, isMadeUp := known.(*follow); isMadeUp {
		return f
	}
	known, _ = fs.follows.Load(r.caller.Pid)
	f, isFollower := known.(*follow)
	if !isFollower {
		return nil
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	a := f.alias
	other := a.node.aliasForLocked(place{r.nodeID, name}, time.Now())
	if a.follow != f || name != f.trueName || (other != nil && other != a) {
		return nil
	}
	return f
}

// answerFollow serves such a lookup.
func (r *request) answerFollow(f *follow, name string, out *fuse.EntryOut) error {
	fs, a := r.fs, f.alias
	fs.mu.Lock()
	isWanted := a.follow == f && a.lookups > 0 && f.wanted.Err() == nil
	if isWanted {
		f.isOffered, f.parentID, f.parent = true, r.nodeID, r.node
		a.lookups++
		a.node.references++
	}
	fs.mu.Unlock()
	if !isWanted {
		return nfsclient.ErrNoEnt
	}
	attr, _, _ := a.node.latest()
	out.NodeId = a.id
	if name != f.name {
		r.noteEntry(name, a.node, attr, f.began)
	}
	fs.fillAttr(a.node, attr, &out.Attr)
	return nil
}

// noteChanger is for a request that holds a directory's lock. The thread's next request mostly holds none.
func (r *request) noteChanger() {
	r.fs.trails.noteCallEnded(r.caller.Pid)
	if f := r.fs.latestFollow.Load(); f != nil && f.wanted.Err() == nil && r.caller.Pid != anyThread {
		f.changers.Store(r.caller.Pid, true)
	}
}

// yieldToFollow lets the queues for those locks run empty. Only the chance of a follow depends on it.
func (r *request) yieldToFollow() {
	if f := r.fs.latestFollow.Load(); f != nil && f.wanted.Err() == nil {
		if _, isChanger := f.changers.LoadAndDelete(r.caller.Pid); isChanger {
			awaitClose(r.ctx, f.moved, time.Now().Add(dropLimit))
		}
	}
}
