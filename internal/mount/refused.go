package mount

import (
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// The kernel checks an entry by looking it up as whoever passes it. The cluster may refuse a caller
// whom the kernel has let search the parent, such as a squashed root. Linux 6.1 takes that refusal to
// mean that the entry is wrong, and drops it for all users. Programs in that directory lose their
// paths, and whatever is mounted below it is detached.
//
// So the mount confirms the entry of a directory that the kernel has already, and refuses the caller's
// next request instead. To stat, open or pass that directory, the kernel must ask for its attributes.

// maxLateRefusals bounds those of callers that have made no further request.
const maxLateRefusals = 4096

// lateRefusals are the directories that callers have just reached without the right.
type lateRefusals struct {
	mu       sync.Mutex
	byCaller map[fuse.Caller]*node
}

func (l *lateRefusals) put(caller fuse.Caller, dir *node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byCaller == nil || len(l.byCaller) == maxLateRefusals {
		l.byCaller = map[fuse.Caller]*node{}
	}
	l.byCaller[caller] = dir
}

// takeLateRefusal reports whether the request must be refused in place of the lookup before it.
func (r *request) takeLateRefusal() bool {
	l := &r.fs.refusals
	l.mu.Lock()
	defer l.mu.Unlock()
	dir := l.byCaller[r.caller]
	delete(l.byCaller, r.caller)
	return dir == r.node
}

// refuseLate answers a lookup that the cluster has refused. It returns ErrAccess if the refusal cannot wait.
func (r *request) refuseLate(name string, out *fuse.EntryOut) error {
	fs := r.fs
	// Threads that this process cannot see all have the number 0, and would take each other's refusals.
	if !fs.dropsRefusedEntries || r.caller.Pid == 0 || !r.mayBeRefusedLate() {
		return nfsclient.ErrAccess
	}
	fs.mu.Lock()
	dir := fs.directories[place{r.nodeID, name}]
	if dir != nil {
		dir.references++
	}
	fs.mu.Unlock()
	if dir == nil {
		return nfsclient.ErrAccess
	}
	defer fs.forget(dir, 1)

	askedAt := time.Now()
	attr, err := fs.refresh(r.ctx, dir)
	if err != nil {
		return nfsclient.ErrAccess
	}
	// Another user's lookup must not leave the kernel attributes by which to answer this caller.
	dir.isUncacheable.Store(true)
	fs.dropAttributes(dir)
	fs.refusals.put(r.caller, dir)
	_, err = r.enter(name, nfsclient.Object{Handle: dir.handle, Attr: attr}, askedAt, out)
	return err
}

// mayBeRefusedLate is true only of a caller who has another way in, since a late refusal can be got round with O_PATH.
func (r *request) mayBeRefusedLate() bool {
	const overridesModes = 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH
	capabilities, err := strconv.ParseUint(string(statusField(threadStatus(r.caller.Pid), "CapEff")), 16, 64)
	if err != nil {
		return false
	}
	if capabilities&(1<<unix.CAP_SETUID) != 0 {
		// It could become the owner.
		return r.caller.Uid == 0 || r.fs.dirCache == 0
	}
	// The mode itself has admitted it, as for a 17th group. But with a cache, that may be out of date.
	return capabilities&overridesModes == 0 && r.fs.dirCache == 0
}

// kernelDropsRefusedEntries is false from Linux 7.3, the earliest that was seen to keep them.
func kernelDropsRefusedEntries() bool {
	var system unix.Utsname
	var major, minor int
	_ = unix.Uname(&system) // Without a version, it counts as old.
	_, _ = fmt.Sscanf(string(system.Release[:]), "%d.%d", &major, &minor)
	return major < 7 || (major == 7 && minor < 3)
}
