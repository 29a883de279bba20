package mount

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/pool"
	"shoal/internal/mount/walk"
	"shoal/internal/nfsclient"
)

// The kernel holds a directory's lock for all of an unlink: a lookup, a check of rights and the UNLINK. Only the last needs the cluster,
// whose answer also tells if the name is missing or is a directory's. So the lookup is answered with the file that the kernel
// has there, or with a stand-in.
//
// No request follows an UNLINK, in which its call could be awaited without the lock. So where several threads are unlinking:
//
//  1. The UNLINK gets ESTALE. It has shown that the kernel allows the removal, and nothing has been done.
//  2. The kernel lets go of the lock, and walks the path again. The call is made in its last check before the lock.
//  3. The second UNLINK is told of the success. A failure has ended the walk already.
//
// It would be quicker to start the call at step 1. But the second walk may end elsewhere, and the program would then be
// told that nothing was removed. See journal/design/creates-outside-the-lock.md.

// A removal is one thread's unlink, whose lookup has been answered without the cluster.
type removal struct {
	at place
	// walkBegan tells its system call from the thread's others.
	walkBegan time.Time
	// id is what its lookups are given. file is nil if that is a stand-in.
	id   uint64
	file *node
	step removalStep
	// dirAttr is what the kernel was told at step 2.
	dirAttr nfsclient.Attr
	// ended is made at step 2, and is closed when the kernel has been told.
	ended chan struct{}
}

// A removalStep is what has last happened. Any request but the next in this order belongs to another system call.
type removalStep uint8

const (
	lookedUp removalStep = iota
	checked
	refused
	removed
	lookedUpAgain
	checkedAgain
)

// removals are those of one directory. They are safe for concurrent use. Each is changed only by the requests of its own thread.
type removals struct {
	mu       sync.Mutex
	byThread map[uint32]*removal
	// lastComer is the thread that has last come to the directory to unlink something.
	lastComer uint32
	// holders are the threads that may be about to remove the directory itself. See yieldToRemovals.
	holders map[uint32]time.Time
}

// holdLimit ends the hold of a thread whose second walk has led elsewhere. It is longer than any call is sent again.
const holdLimit = 2 * pool.ResendLimit

func (all *removals) of(thread uint32) *removal {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.byThread[thread]
}

// replace ends a thread's removal, if it has one. next may be nil.
func (all *removals) replace(thread uint32, next *removal) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if last := all.byThread[thread]; last != nil && last.ended != nil {
		close(last.ended)
	}
	delete(all.byThread, thread)
	if next != nil {
		if all.byThread == nil {
			all.byThread = map[uint32]*removal{}
		}
		all.byThread[thread] = next
	}
}

func (all *removals) noteComer(thread uint32) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lastComer = thread
}

// isCrowded reports whether other threads are likely to want the lock that one is holding.
func (all *removals) isCrowded(thread uint32) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return !all.isHeldLocked() && (all.lastComer != thread || len(all.byThread) > 1)
}

// mayBeSent comes before step 2, and is false if that may not be taken.
func (all *removals) mayBeSent(u *removal, dir *node, dirAttr nfsclient.Attr) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	if latest, _, _ := dir.latest(); all.isHeldLocked() || rightsOf(latest) != rightsOf(dirAttr) {
		return false
	}
	u.ended, u.dirAttr = make(chan struct{}), dirAttr
	return true
}

func (all *removals) isHeldLocked() bool {
	maps.DeleteFunc(all.holders, func(_ uint32, since time.Time) bool { return time.Since(since) > holdLimit })
	return len(all.holders) > 0
}

func (all *removals) release(holder uint32) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.holders, holder)
}

// hold keeps any more from taking step 2. It returns the ends of those that have.
func (all *removals) hold(holder uint32) (ends []chan struct{}) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.holders == nil {
		all.holders = map[uint32]time.Time{}
	}
	all.holders[holder] = time.Now()
	for thread, u := range all.byThread {
		if hasGone(thread) {
			delete(all.byThread, thread)
		} else if u.ended != nil {
			ends = append(ends, u.ended)
		}
	}
	return ends
}

// answerLookupOfUnlink reports whether it has answered a lookup without the cluster.
func (r *request) answerLookupOfUnlink(name string, out *fuse.EntryOut) bool {
	fs, at, thread := r.fs, place{r.nodeID, name}, r.caller.Pid
	u := r.node.removals.of(thread)
	switch {
	case u != nil && u.at == at && (u.step == removed || u.step == lookedUpAgain):
		u.step = lookedUpAgain
	case u != nil && u.at == at && u.step == lookedUp: // The kernel has dropped an old entry, and asks again.
	default:
		u = r.beginRemoval(at)
		r.node.removals.replace(thread, u)
	}
	if u == nil {
		return false
	}
	if u.file != nil && fs.retainIfUnrivalled(u.file, at) {
		out.NodeId = u.file.id()
		fs.fillIgnoredAttr(u.file, &out.Attr)
		return true
	}
	out.NodeId = u.id // It has no node, and any later lookup of the name replaces it.
	out.Attr = fuse.Attr{Ino: u.id, Mode: syscall.S_IFREG, Nlink: 1, Owner: r.caller.Owner}
	return true
}

// beginRemoval returns nil if a lookup must ask the cluster.
func (r *request) beginRemoval(at place) *removal {
	fs := r.fs
	if r.walk.Call.Purpose != walk.Unlink || fs.trails.mayBeSecondTry(r.caller.Pid) {
		return nil
	}
	// The kernel may have the file by another name, and would keep its old count of links.
	if fs.cache > 0 {
		return nil
	}
	// In a sticky directory the kernel goes by the file's owner. Only a lookup finds such names as .snapshot.
	if r.node.isSticky() || strings.HasPrefix(at.name, ".") {
		return nil
	}
	file := fs.nodeAt(at)
	if file != nil {
		// The kernel takes one off the count of links of the inode that it is given. That matters for a file which stays in use.
		attr, _, _ := file.latest()
		if file.kind != nfsclient.Regular || file.opens.Load() > 0 || attr.Links != 1 {
			return nil
		}
	}
	if !r.isAtLastName(at.name) {
		return nil
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return &removal{at: at, walkBegan: r.walk.Began, id: fs.newSpareIDLocked(), file: file}
}

// retainIfUnrivalled is false if the kernel has forgotten a file, or has been given another at its place.
func (fs *fileSystem) retainIfUnrivalled(file *node, at place) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if e := fs.entries[at]; e == nil || e.node != file {
		return false
	}
	file.references++
	return true
}

// continueRemoval is for each check of a directory that has succeeded. It takes step 2.
func (r *request) continueRemoval(dirAttr nfsclient.Attr) error {
	all, thread := &r.node.removals, r.caller.Pid
	u := all.of(thread)
	switch {
	case u == nil:
	case u.step == lookedUp || u.step == lookedUpAgain:
		u.step++
		return nil
	case u.step == refused && r.isSecondWalkOf(u) && r.isAtLastName(u.at.name) && all.mayBeSent(u, r.node, dirAttr):
		r.fs.trails.swapMayBeSecondTry(thread, false)
		err := r.remove(u.at.name)
		if err == nil {
			u.step = removed
			return nil
		}
		all.replace(thread, nil)
		return err
	default:
		all.replace(thread, nil)
	}
	if r.walk.Call.Purpose == walk.Unlink {
		all.noteComer(thread)
	}
	return nil
}

// isSecondWalkOf is false too if that walk has another id for the directory, as after a move. Step 3 would not be recognised.
func (r *request) isSecondWalkOf(u *removal) bool {
	return u.walkBegan.Equal(r.walk.Began) && u.at.parent == r.nodeID
}

func (fs *fileSystem) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	r := fs.begin(cancel, in)
	defer r.end()
	if err := fs.refuseIfReadOnly(); err != nil {
		return r.status(err)
	}
	defer r.resumeWalk()()
	defer r.noteChanger()
	fs.trails.swapMayBeSecondTry(in.Pid, false)
	all, at := &r.node.removals, place{r.nodeID, name}
	u := all.of(in.Pid)
	if u != nil && u.at == at && u.step == checked && all.isCrowded(in.Pid) {
		u.step = refused
		r.walk.NoteSecondTry()
		return r.status(nfsclient.ErrStale)
	}
	defer all.replace(in.Pid, nil)
	var err error
	if isMade := u != nil && u.at == at && u.step == checkedAgain; !isMade {
		defer fs.beginLosingName(at)()
		err = r.remove(name)
	}
	if err == nil {
		fs.noteAbsent(at)
	}
	return r.status(err)
}

func (r *request) remove(name string) error {
	defer r.node.noteChangedName()
	client := r.client(r.node.affinityOf(name))
	_, err := client.Remove(r.ctx, r.node.handle, name)
	// An export may refuse the caller before the cluster has looked for the name, and rm -f forgives only its absence.
	if errors.Is(err, nfsclient.ErrAccess) || errors.Is(err, nfsclient.ErrROFS) {
		if _, absence := client.Lookup(r.ctx, r.node.handle, name); errors.Is(absence, nfsclient.ErrNoEnt) {
			return absence
		}
	}
	return r.absentIfStale(err)
}

// absentIfStale is for the cluster's answer about a name. The walk has found its directory in place, so that has gone
// during this call. A crowded unlink has had its one ESTALE already, and the kernel would not try a third time.
func (r *request) absentIfStale(err error) error {
	if r.walk.Call.Purpose == walk.Unlink && errors.Is(err, nfsclient.ErrStale) {
		return nfsclient.ErrNoEnt
	}
	return err
}

// yieldToRemovals is for a call that would remove or replace the directory at a place. The kernel would then fail the unlinks
// there that are between steps 2 and 3. They need the lock that this call holds, so it gets ESTALE, and waits in its second walk.
// Unless it fails, end must be called once the cluster has answered.
func (r *request) yieldToRemovals(at place) (end func(), _ error) {
	fs, thread := r.fs, r.caller.Pid
	isSecondTry := fs.trails.swapMayBeSecondTry(thread, false)
	dir := fs.nodeAt(at)
	if dir == nil {
		return func() {}, nil
	}
	ends := dir.removals.hold(thread)
	if len(ends) == 0 || isSecondTry || thread == anyThread {
		return func() { dir.removals.release(thread) }, nil
	}
	fs.awaitedRemovals.Store(thread, ends)
	return nil, nfsclient.ErrStale
}

// awaitRemovals is that wait. It has a limit, since the kernel may have given one of them up.
func (r *request) awaitRemovals() {
	if ends, isAwaiting := r.fs.awaitedRemovals.LoadAndDelete(r.caller.Pid); isAwaiting {
		deadline := time.Now().Add(ownLookupLimit)
		for _, ended := range ends.([]chan struct{}) {
			awaitClose(r.ctx, ended, deadline)
		}
	}
}
