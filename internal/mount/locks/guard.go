package locks

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

// Locks are advisory, so nothing says what one protects. Often it is another file, as with
// a lock file or a database's journal. So a change counts as made under a lock if
//
//   - it is to the locked file, by the process or through the open file that took the lock; or
//   - it is to anything on this mount, by a process that holds the lock exclusively. With
//     flock, that includes the process's descendants. Once any of them has closed its descriptor,
//     as by ending, that includes whoever has the file open, and their descendants.
//
// Such a change carries the lock's lease, and the cluster refuses it once that has ended.

// A Change is about to be made by a thread.
type Change struct {
	// Thread is 0 if the mount cannot see it, or if the kernel is writing back mapped pages.
	// The change then counts as made under any lock on its file.
	Thread uint32
	Ino    uint64
	// IsOfPages says that it is such a write-back. See pages.go.
	IsOfPages bool
	// File is set for a write or an ftruncate. It is flushed before any lock that covers the write is released.
	File *File
}

// LeaseFor returns the lease that a change must carry, or zero if it is made under no lock.
func (t *Table) LeaseFor(c Change) nfsclient.Lease {
	if !t.mayCover(c) {
		return nfsclient.Lease{}
	}
	family := t.families.of(c.Thread)
	open := t.openInFamily(family)
	var overPages []*holding
	if c.IsOfPages {
		overPages = t.writersOverPages(c.Ino)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var chosen *lease
	cover := func(h *holding) {
		// Of several leases, all but the newest have ended.
		if chosen == nil || h.lease.hasEnded.Load() {
			chosen = h.lease
		}
		if c.File != nil {
			h.noteWritten(c.File)
		}
	}
	for _, h := range t.holdings[c.Ino] {
		if h.lease != nil && (c.Thread == 0 || h.file == c.File || h.isHeldBy(family) || h.isLeftTo(open)) {
			cover(h)
		}
	}
	for h := range t.writers {
		if h.isHeldBy(family) || h.isLeftTo(open) || slices.Contains(overPages, h) {
			cover(h)
		}
	}
	if chosen == nil {
		return nfsclient.Lease{}
	}
	return chosen.id
}

func (t *Table) mayCover(c Change) bool {
	if t.IsEmpty() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.writers) > 0 || len(t.holdings[c.Ino]) > 0
}

// holderOf returns the process that will hold a lock. An flock on an inherited descriptor
// is held by the ancestor that opened it: a shell has the program flock ask, which then ends.
func (t *Table) holderOf(r Request) uint32 {
	if !r.IsFlock || r.File.Opener == r.Process {
		return r.Process
	}
	openers := t.families.of(r.File.Opener)
	if len(openers) > 0 && slices.Contains(t.families.of(r.Process), openers[0]) {
		return openers[0]
	}
	return r.Process
}

func (h *holding) isHeldBy(family []uint32) bool {
	i := slices.Index(family, h.process)
	return i == 0 || (i > 0 && h.isFlock)
}

func (h *holding) noteWritten(f *File) {
	if h.written == nil {
		h.written = map[*File]struct{}{}
	}
	h.written[f] = struct{}{}
}

// Forget is for an open file that has been closed and flushed. A lock that is held for
// long would otherwise remember every file that was written under it.
func (t *Table) Forget(f *File) {
	if t.IsEmpty() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for h := range t.writers {
		delete(h.written, f)
	}
	for _, h := range t.holdings[f.Ino] {
		delete(h.written, f)
	}
}

const (
	// familyLifetime is how long what /proc said is believed. Numbers are not reused so soon.
	familyLifetime = time.Second
	maxAncestors   = 32
)

// families remembers the process that each thread belongs to, and its ancestors.
type families struct {
	mu       sync.Mutex
	since    time.Time
	byThread map[uint32][]uint32
}

// of returns a thread's process, then that one's parent, and so on.
func (fs *families) of(thread uint32) []uint32 {
	fs.mu.Lock()
	if time.Since(fs.since) > familyLifetime {
		fs.since = time.Now()
		fs.byThread = map[uint32][]uint32{}
	}
	family, isKnown := fs.byThread[thread]
	fs.mu.Unlock()
	if isKnown {
		return family
	}
	for next := thread; next != 0 && len(family) <= maxAncestors; {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", next))
		if err != nil {
			break
		}
		family = append(family, statusNumber(status, "Tgid"))
		next = statusNumber(status, "PPid")
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.byThread[thread] = family
	return family
}

func statusNumber(status []byte, name string) uint32 {
	_, rest, _ := bytes.Cut(status, []byte("\n"+name+":"))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	number, _ := strconv.ParseUint(string(bytes.TrimSpace(value)), 10, 32)
	return uint32(number)
}
