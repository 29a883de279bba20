package mount

import (
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

// For each directory in a path, the kernel asks for its attributes, to check the
// caller's rights, and then looks up the next name in it. NFS's LOOKUP answers both.
// So when the attributes are asked for, the mount looks up the subdirectory that was
// wanted there last time, and keeps the answer for that thread's next lookup.
//
// That answer is as good as a fresh one, because it was fetched during the same system
// call. The kernel never looks up a name without checking the directory first, and each
// such check replaces what was kept for the thread. This holds only while the kernel
// may keep no directory's attributes.
//
// The reverse would be wrong: a lookup's attributes cannot answer the request for them
// that follows it, since that may belong to the thread's next system call.

const (
	// maxEarlyLookups bounds those that threads have left unused.
	maxEarlyLookups = 4096
	// earlyLookupLife limits the harm, should some kernel skip the check.
	earlyLookupLife = 50 * time.Millisecond
)

// An earlyLookup was made before the kernel asked for it.
type earlyLookup struct {
	dir     *node
	name    string
	found   nfsclient.Object
	askedAt time.Time
}

type earlyLookups struct {
	mu       sync.Mutex
	byThread map[uint32]earlyLookup
}

func (e *earlyLookups) put(thread uint32, lookup earlyLookup) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byThread == nil || len(e.byThread) == maxEarlyLookups {
		e.byThread = map[uint32]earlyLookup{}
	}
	e.byThread[thread] = lookup
}

func (e *earlyLookups) take(thread uint32) earlyLookup {
	e.mu.Lock()
	defer e.mu.Unlock()
	lookup := e.byThread[thread]
	delete(e.byThread, thread)
	return lookup
}

// directoryAttr returns the current attributes of the request's directory.
func (r *request) directoryAttr() (nfsclient.Attr, error) {
	dir, thread := r.node, r.caller.Pid
	r.fs.early.take(thread)
	r.fs.trails.noteCheck(thread, dir)
	name := dir.likelyName()
	// Threads that this process cannot see all have the number 0.
	if name != "" && thread != 0 && r.fs.timeoutOf(dir) == 0 {
		askedAt := time.Now()
		found, err := r.client(dir.affinityOf(name)).Lookup(r.ctx, dir.handle, name)
		if err == nil {
			r.fs.early.put(thread, earlyLookup{dir, name, found, askedAt})
			return found.Dir.After, nil
		}
		dir.setLikelyName("")
	}
	return r.fs.refresh(r.ctx, dir)
}

// lookup finds a name in the request's directory, and says when the cluster was asked.
func (r *request) lookup(name string) (_ nfsclient.Object, askedAt time.Time, _ error) {
	dir := r.node
	early := r.fs.early.take(r.caller.Pid)
	if dir.leadsToSnapshot(name) {
		dir.setLikelyName("")
		return r.lookupSnapshot(name)
	}
	// The kernel would move a directory that this mount has renamed since back to its old name.
	isOutdated := time.Since(early.askedAt) >= earlyLookupLife || dir.lostNameSince(early.askedAt)
	if early.dir == dir && early.name == name && !isOutdated {
		return early.found, early.askedAt, nil
	}
	askedAt = time.Now()
	found, err := r.client(dir.affinityOf(name)).Lookup(r.ctx, dir.handle, name)
	// Many paths lead through one directory, but few to one file.
	if err == nil && found.Attr.Type == nfsclient.Directory {
		dir.setLikelyName(name)
	} else {
		dir.setLikelyName("")
	}
	return found, askedAt, err
}

func (dir *node) likelyName() string {
	dir.mu.Lock()
	defer dir.mu.Unlock()
	return dir.lastSubdirectory
}

func (dir *node) setLikelyName(name string) {
	dir.mu.Lock()
	defer dir.mu.Unlock()
	dir.lastSubdirectory = name
}
