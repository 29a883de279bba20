package mount

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/pool"
	"shoal/internal/mount/walk"
	"shoal/internal/nfsclient"
)

// The kernel holds a directory's lock until a CREATE is answered, so a machine's writers would make their files one at a time.
// But it ends the same open with a check of rights, which is a GETATTR, and makes that without the lock. So:
//
//  1. The lookup before the CREATE is told that the name is free, with no call, where a CREATE is certain to follow.
//  2. The CREATE is answered at once, with a provisional id, and its call starts.
//  3. The GETATTR waits for that call. It brings the true attributes and inode number, or the error.
//
// If the name turns out to be taken, the file that has it is opened under that id. If the kernel has that under another id,
// or must judge the open itself, the GETATTR gets ESTALE. The kernel then tries once more, and is served without these steps.
//
// Invariant: the open returns only when the cluster has answered. See journal/design/creates-outside-the-lock.md.

// A creation is a CREATE that has been answered before its call.
type creation struct {
	id, fh uint64
	dir    *node
	name   string
	// opener is the thread that has yet to hear of its failure, or 0.
	opener atomic.Uint32
	// file is the node that has taken its id, or nil. Other threads may have found that, even if the creation then fails.
	file *node
	// date is the cluster's time when it began.
	date   nfsclient.Date
	cancel context.CancelCauseFunc
	// answered is closed once the file that it has made, if any, has a node with its id. done follows, and err may then be read.
	answered, done chan struct{}
	err            error
}

func (fs *fileSystem) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	r := fs.begin(cancel, &in.InHeader)
	defer r.end()
	if err := fs.refuseIfReadOnly(); err != nil {
		return r.status(err)
	}
	defer r.noteChanger()
	isSecondTry := fs.trails.swapMayBeSecondTry(in.Pid, false)
	if !isSecondTry && r.mayCreateEarly(in.Flags) {
		r.createEarly(in, name, out)
		return fuse.OK
	}
	return r.status(r.create(name, in.Flags, in.Mode, nil, out))
}

// create is given the creation that it finishes, or nil if the kernel is waiting for out.
func (r *request) create(name string, flags, mode uint32, c *creation, out *fuse.CreateOut) error {
	dir := r.node
	defer dir.noteChangedName()
	for {
		askedAt := time.Now()
		file, refusal := r.client(dir.affinityOf(name)).CreateGuarded(r.ctx, dir.handle, name, withMode(mode))
		if refusal == nil {
			return r.openCreated(name, file, askedAt, flags, c, out)
		}
		c.noteAnswered()
		isTaken := errors.Is(refusal, nfsclient.ErrExist)
		if isTaken {
			dir.hasTakenNames.Store(true)
		}
		// The cluster refuses a caller who may not add a name before it looks whether that is taken.
		_, isRefusal := errors.AsType[nfsclient.Status](refusal)
		if !isRefusal || (isTaken && flags&syscall.O_EXCL != 0) {
			return refusal
		}
		err := r.openExisting(name, flags, c, out)
		if !errors.Is(err, nfsclient.ErrNoEnt) {
			return err
		}
		if !isTaken {
			return refusal
		}
	}
}

func (r *request) openCreated(name string, file nfsclient.Object, askedAt time.Time, flags uint32, c *creation, out *fuse.CreateOut) error {
	n, err := r.fs.retainFor(c, file, r.node.affinityOf(name))
	c.noteAnswered()
	if err != nil {
		return err
	}
	defer r.fs.forget(n, 1)
	return r.enterAndOpen(name, file, askedAt, flags, out)
}

func (r *request) enterAndOpen(name string, file nfsclient.Object, askedAt time.Time, flags uint32, out *fuse.CreateOut) error {
	n, err := r.enter(name, file, askedAt, &out.EntryOut)
	if err != nil {
		return err
	}
	if err := r.open(n, flags, &out.OpenOut); err != nil {
		r.fs.forget(n, 1)
		return err
	}
	if isOnlyOpener := n.opens.Load() == 1; isOnlyOpener && r.fs.cache == 0 {
		n.creator.Store(r.caller.Pid)
	}
	return nil
}

// openExisting checks rights and truncates, which the kernel does not do for a file
// that it believes to be new.
func (r *request) openExisting(name string, flags uint32, c *creation, out *fuse.CreateOut) error {
	askedAt := time.Now()
	affinity := r.node.affinityOf(name)
	file, err := r.client(affinity).Lookup(r.ctx, r.node.handle, name)
	switch {
	case err != nil:
		return err
	case flags&syscall.O_EXCL != 0:
		return nfsclient.ErrExist
	case file.Attr.Type != nfsclient.Regular:
		return nfsclient.ErrStale // The kernel starts again, and finds what is there.
	case c != nil && r.needsKernelsVerdict(file.Attr, flags):
		return nfsclient.ErrStale
	}
	if err := r.awaitMakerOf(file.Attr); err != nil {
		return err
	}
	n, err := r.fs.retainFor(c, file, affinity)
	if err != nil {
		return err
	}
	defer r.fs.forget(n, 1)
	if err := r.checkAccess(n, flags); err != nil {
		return err
	}
	n.observe(file.Attr, askedAt)
	if err := r.fs.awaitLatePages(r.ctx, n, flags); err != nil {
		return err
	}
	if flags&syscall.O_TRUNC != 0 {
		if file.Attr, err = r.setAttr(n, nfsclient.SetAttr{Size: new(uint64(0))}, nil); err != nil {
			return err
		}
	} else {
		// The kernel may have the file from another name, with an older size and older pages. As in Open, the mount
		// must show it the growth itself, or it would take the new pages for padding. The reply then has that very size.
		if err := r.fs.showChanges(r.ctx, n); err != nil {
			return err
		}
		file.Attr = n.inKernel().shown
	}
	return r.enterAndOpen(name, file, askedAt, flags, out)
}

// needsKernelsVerdict reports whether the kernel might refuse the open of a file that exists, although the cluster allows it.
// Only it knows the caller's capabilities, fs.protected_regular, and whether a sandbox forbids truncation.
func (r *request) needsKernelsVerdict(file nfsclient.Attr, flags uint32) bool {
	const readAndWrite = 0o600
	return flags&syscall.O_TRUNC != 0 || file.UID != r.caller.Uid || file.Mode&readAndWrite != readAndWrite
}

// retainFor gives a file's node the id of a creation, unless that is nil. It fails with ErrStale if the node has another.
func (fs *fileSystem) retainFor(c *creation, file nfsclient.Object, affinity pool.Affinity) (*node, error) {
	if c == nil {
		return fs.retain(file.Handle, file.Attr, affinity), nil
	}
	n := fs.retainAs(c.id, file.Handle, file.Attr, affinity)
	if n.id() != c.id {
		fs.forget(n, 1)
		return nil, nfsclient.ErrStale
	}
	c.file = fs.retainIfKnown(n.ino) // for the kernel, which has that id
	return n, nil
}

// isLookupOfCreate takes step 1. It does not guess that a name is free where the last such guess was wrong.
func (r *request) isLookupOfCreate(name string) bool {
	fs := r.fs
	if r.walk.Call.Purpose != walk.Create || fs.cache > 0 || r.node.hasTakenNames.Load() || fs.nodeAt(place{r.nodeID, name}) != nil {
		return false
	}
	return suitsEarlyCreate(r.walk.Call.Flags) && !fs.trails.mayBeSecondTry(r.caller.Pid) && r.isAtLastName(name)
}

// suitsEarlyCreate is false where the reply's flags depend on more than these: see pageFlags.
func suitsEarlyCreate(flags uint32) bool { return isWritable(flags) && flags&syscall.O_DIRECT == 0 }

func (r *request) mayCreateEarly(flags uint32) bool {
	if r.fs.cache > 0 || !suitsEarlyCreate(flags) {
		return false
	}
	// The kernel's own threads, such as its NFS server's, may use a new file without a check of rights.
	return r.fs.walks.Take(r.caller.Pid).Call.Purpose == walk.Create || processOf(r.caller.Pid) != nil
}

// createEarly takes step 2.
func (r *request) createEarly(in *fuse.CreateIn, name string, out *fuse.CreateOut) {
	fs, flags, mode := r.fs, in.Flags, in.Mode
	c := &creation{dir: r.node, name: name, fh: fs.files.reserve(), date: fs.pool.Now(), answered: make(chan struct{}), done: make(chan struct{})}
	c.opener.Store(r.caller.Pid)
	later := &request{fs: fs, node: r.node, nodeID: r.nodeID, caller: r.caller, cred: r.credential()}
	later.ctx, c.cancel = context.WithCancelCause(context.Background())
	fs.mu.Lock()
	c.id = fs.newSpareIDLocked()
	fs.creations[c.id] = c
	c.dir.references++
	fs.mu.Unlock()

	out.NodeId = c.id
	out.Attr = fuse.Attr{Ino: c.id, Mode: syscall.S_IFREG | mode&permissionBits, Nlink: 1, Owner: r.caller.Owner, Blksize: preferredTransfer}
	out.OpenFlags = fs.directFlag(flags)
	out.Fh = c.fh
	finished := &fuse.CreateOut{OpenOut: out.OpenOut}
	fs.unfinished.Go(func() {
		defer fs.forget(c.dir, 1)
		defer c.cancel(nil)
		defer close(c.done)
		if c.err = later.create(name, flags, mode, c, finished); c.err == nil {
			fs.forget(c.file, 1) // The entry has counted the kernel's reference again.
			fs.removeCreation(c)
		}
	})
}

func (fs *fileSystem) removeCreation(c *creation) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.creations, c.id)
}

func (c *creation) noteAnswered() {
	if c != nil && !isClosed(c.answered) {
		close(c.answered)
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// creationOf returns nil unless an id is that of a creation which is under way, or has failed.
func (fs *fileSystem) creationOf(id uint64) *creation {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.creations[id]
}

// awaitOwnCreation takes step 3. It must come first in each request that the kernel can send for a provisional id.
func (r *request) awaitOwnCreation() error {
	if r.node != nil && r.nodeID == r.node.ino {
		return nil
	}
	if c := r.fs.creationOf(r.nodeID); c != nil {
		select {
		case <-c.done:
		case <-r.ctx.Done():
			if c.opener.Load() == r.caller.Pid { // Nothing may be sent for a program that has ended.
				c.cancel(context.Cause(r.ctx))
				<-c.done
			}
			return context.Cause(r.ctx)
		}
		if c.err != nil && c.opener.CompareAndSwap(r.caller.Pid, 0) {
			return c.err
		}
	}
	if r.node = r.fs.node(r.nodeID); r.node == nil {
		return nfsclient.ErrStale // It is a stand-in: see unlink.go.
	}
	return nil
}

// abandonCreation is for a file that the kernel is releasing. It reports whether that is of a creation which has failed.
func (fs *fileSystem) abandonCreation(id, fh uint64) (hasFailed bool) {
	c := fs.creationOf(id)
	if c == nil || c.fh != fh {
		return false
	}
	c.cancel(errKilled)
	<-c.done
	fs.removeCreation(c)
	return c.err != nil
}

// awaitCreations waits for those under way that pick returns a channel for.
func (r *request) awaitCreations(pick func(*creation) <-chan struct{}) error {
	var awaited []<-chan struct{}
	r.fs.mu.Lock()
	for _, c := range r.fs.creations {
		if channel := pick(c); channel != nil {
			awaited = append(awaited, channel)
		}
	}
	r.fs.mu.Unlock()
	for _, channel := range awaited {
		select {
		case <-channel:
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
	return nil
}

// awaitCreationsOf is for a name in the request's directory, or for "" and all its names. The kernel has
// told inotify of them, and would drop the entry of one that a lookup did not find.
func (r *request) awaitCreationsOf(name string) error {
	return r.awaitCreations(func(c *creation) <-chan struct{} {
		if c.dir == r.node && cmp.Or(name, c.name) == c.name {
			return c.done
		}
		return nil
	})
}

// awaitMakerOf keeps a file that a lookup has found from getting a second id. It may be that of a
// creation which has yet to hear so, under any name: another machine may have renamed it already.
func (r *request) awaitMakerOf(attr nfsclient.Attr) error {
	const clockError = time.Second
	if attr.Type != nfsclient.Regular {
		return nil
	}
	changedAt := time.Unix(int64(attr.Ctime.Sec), int64(attr.Ctime.Nsec))
	return r.awaitCreations(func(c *creation) <-chan struct{} {
		if r.fs.nodes[attr.FileID] == nil && changedAt.After(time.Unix(0, int64(c.date)).Add(-clockError)) {
			return c.answered
		}
		return nil
	})
}
