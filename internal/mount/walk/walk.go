// Package walk tells which of the kernel's requests belong to one system call, so that
// one question to the cluster can answer for a whole path.
//
// The kernel walks a path one name at a time. It asks for a directory's attributes, to check the
// caller's rights, and then looks up the next name in it. FUSE does not say where one system call
// ends and the next begins, so any request for attributes could be the start of a new one.
//
// Invariant: a request is answered only by what the cluster was asked after its system call began.
//
// So at each request for attributes, the mount looks in /proc at the call that its thread is in.
// The request continues that thread's walk only if both of these hold:
//
//  1. The call has the same registers and the same path as at the last look.
//  2. The last request was one after which that call cannot return, and this is the one that must follow it.
//
// The first alone would take all the calls of a loop for one. The second alone would go wrong when a walk
// leaves the mount, as it does at a mount point. Any other request begins a new walk, which is always right.
//
// The obvious design lets the kernel keep directories, and confirms the path at its last name. But a stat
// of a directory, a cd and an open with O_PATH then send no request at all, and cannot be kept current.
// See journal/design/one-question-for-a-path.md.
package walk

import (
	"slices"
	"strings"
	"sync"
	"time"
)

// An ID is the number by which the kernel knows a file or a directory. It is never 0.
type ID = uint64

// A Walk is a run of requests that are known to be of one system call. The zero value is of none.
type Walk struct {
	Call Call
	// Early is for the mount to keep what it has asked for ahead of the kernel. It lasts as long as the walk.
	Early any
	// Began is no earlier than the start of that call.
	Began time.Time
	// Since is the earliest time at which a question may have been asked, if it is to answer the next request.
	Since time.Time

	// origin is where an equal call would begin. A path can lead back there, by ".." or a symbolic link.
	origin ID
	// start is the first directory that was checked. names lead from there to dir, the last.
	start, dir ID
	names      []string
	// checks counts those of dir.
	checks int
	// next is the node whose attributes the call must ask for next, or 0. nextName leads to it from dir.
	next     ID
	nextName string
}

// Awaits reports whether a request for a node's attributes may continue the walk.
func (w *Walk) Awaits(id ID) bool { return w.next == id }

// Check takes in a request for a node's attributes, which a thread has made from the given call.
// It reports whether that continues the walk. If not, a new walk begins with it.
func (w *Walk) Check(id ID, call Call) (continues bool) {
	continues = call.Purpose != Unknown && call == w.Call && w.Awaits(id)
	switch {
	case !continues:
		origin := id
		if call == w.Call {
			origin = w.origin
		}
		now := time.Now()
		*w = Walk{Call: call, Began: now, Since: now, origin: origin, start: id, dir: id, checks: 1}
	case id == w.dir:
		w.checks++
	default:
		w.names = append(slices.Clip(w.names), w.nextName)
		w.dir, w.checks = id, 1
	}
	w.next = 0
	return continues
}

// NotePlaced says when the directory that the walk has come to was first known to be there. What the cluster
// said of its contents before that may be of a tree that was still being prepared under another name.
func (w *Walk) NotePlaced(at time.Time) {
	if at.After(w.Since) {
		w.Since = at
	}
}

// NoteMayChange says that the directory which was just checked lets the caller search and change it.
// An open with O_CREAT then goes on, and checks the last directory of its path again, under the lock.
func (w *Walk) NoteMayChange() {
	if w.Call.Purpose == Create && w.checks < w.Call.checksBeforeCreate() {
		w.next = w.dir
	}
}

// NoteLookup takes in the answer to a lookup. found is 0 if that has failed.
func (w *Walk) NoteLookup(dir ID, name string, found ID) {
	w.next = 0
	isLast := name == lastNameOf(w.Call.Path)
	switch {
	case dir != w.dir || found == 0:
	case w.Call.Purpose == Unlink && isLast:
		w.next = dir
	case !w.Call.mayEndAt(name) && found != w.origin:
		w.next, w.nextName = found, name
	}
}

// NoteSecondTry says that the call has had its first ESTALE, and so will walk its path again.
func (w *Walk) NoteSecondTry() {
	*w = Walk{Call: w.Call, Began: w.Began, Since: w.Since, origin: w.origin, start: w.start, dir: w.start, next: w.start}
}

// MayChangeIn reports whether the call's lookup of a name is likely to be followed by its change in a directory.
func (w *Walk) MayChangeIn(dir ID, name string) bool {
	// Without the second check the kernel will not create, as on a read-only bind mount.
	isReady := w.Call.Purpose == Create && w.checks == w.Call.checksBeforeCreate()
	// An unlink makes that one only after its lookup. The check for a dot must not pass for the last.
	isReady = isReady || (w.Call.Purpose == Unlink && w.checks == w.Call.checksBeforeCreate()-1)
	return isReady && dir == w.dir && name == lastNameOf(w.Call.Path)
}

// HoldsNoLock reports whether the last check is sure to be one of the path's, which the kernel makes without a lock.
func (w *Walk) HoldsNoLock() bool {
	isOnTheWay := len(w.names) > 0 && w.checks == 1
	return w.Call.Purpose == Inspect || (isOnTheWay && (w.Call.Purpose == Create || w.Call.Purpose == Unlink))
}

// Split reports whether a form of the call's path ends with the directories that the walk has passed, and one more name.
// That name is certain to be in the last of them if prefix, the part of the path before them, leads to the directory start.
func (w *Walk) Split(path string) (prefix string, start ID, isSplit bool) {
	prefix = path
	for _, seen := range slices.Backward(append(slices.Clip(w.names), lastNameOf(path))) {
		prefix = strings.TrimRight(prefix, "/")
		if lastNameOf(prefix) != seen {
			return "", 0, false
		}
		prefix = strings.TrimSuffix(prefix, seen)
	}
	return prefix, w.start, true
}

// Ahead guesses which directories the call will pass after the one that was just checked.
// subdirectory returns the one that a name led to last time, or 0. Only speed depends on the guess.
func (w *Walk) Ahead(subdirectory func(dir ID, name string) ID) []ID {
	ahead := longestDescent(w.dir, w.Call.Path, subdirectory)
	for _, id := range longestDescent(w.dir, w.Call.SecondPath, subdirectory) {
		if !slices.Contains(ahead, id) {
			ahead = append(ahead, id)
		}
	}
	return ahead
}

// LastName guesses that the call will end with the lookup of a name in the last of the directories ahead,
// or in the one that was just checked if there are none. nameOf returns that by which a directory was last found.
func (w *Walk) LastName(ahead []ID, nameOf func(dir ID) string) (dir ID, name string, isLikely bool) {
	dir = w.dir
	if len(ahead) > 0 {
		dir = ahead[len(ahead)-1]
	}
	name = lastNameOf(w.Call.Path)
	parent := lastNameOf(strings.TrimRight(strings.TrimSuffix(w.Call.Path, name), "/"))
	isInParent := parent == nameOf(dir) || (len(ahead) == 0 && (w.Call.Path == name || w.Call.Path == "./"+name))
	return dir, name, isInParent && isPlainName(name) && w.Call.SecondPath == ""
}

// longestDescent tries each place in a path at which a directory could be.
func longestDescent(from ID, path string, subdirectory func(ID, string) ID) (longest []ID) {
	names := slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
	for ; len(names) > len(longest); names = names[1:] {
		var descent []ID
		dir := from
		for _, name := range names {
			if dir = subdirectory(dir, name); dir == 0 {
				break
			}
			descent = append(descent, dir)
		}
		if len(descent) > len(longest) {
			longest = descent
		}
	}
	return longest
}

// maxThreads bounds the walks that are remembered. One that is forgotten costs its thread a question.
const maxThreads = 4096

// Threads has the latest walk of each thread. The zero value is ready, and safe for concurrent use.
type Threads struct {
	mu sync.Mutex
	// When recent is full it takes the place of older, so a thread that is in a call keeps its walk.
	recent, older map[uint32]*Walk
}

// Take returns a thread's walk, and forgets it until it is Put back.
func (all *Threads) Take(thread uint32) *Walk {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, walks := range []map[uint32]*Walk{all.recent, all.older} {
		if w := walks[thread]; w != nil {
			delete(walks, thread)
			return w
		}
	}
	return new(Walk)
}

// Put keeps a walk for its thread's next request.
func (all *Threads) Put(thread uint32, w *Walk) {
	if w.Call.Purpose == Unknown {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.recent == nil || len(all.recent) == maxThreads/2 {
		all.older = all.recent
		all.recent = map[uint32]*Walk{}
	}
	all.recent[thread] = w
}
