package mount

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/writebehind"
	"shoal/internal/nfsclient"
)

// A child inherits its parent's mappings, and makes no call that names it. But it cannot end before
// its dirty pages have come here. So whoever dirtied a page can still be found when the page comes.
// Before Linux 6.16 it can, and one that was killed is kept in the list for a while: see mappers.go.
//
// /proc/PID/maps would tell which children map the file. It is not read, since it can wait
// for a process that is in munmap, and so for the very page that asks.

// A descendant is a writebehind.Sharer that leaves only by being killed. It is safe for concurrent use.
//
// Before Linux 6.15 nothing tells how a process ended once it has been reaped. One whose end was not seen
// then counts as killed. That may cost a living program an EIO, where the other guess could undo acked data.
type descendant struct {
	id  uint32
	now func() nfsclient.Date
	// handle is a pidfd, or nil. It is closed once the process has ended, or by the collector.
	handle *os.File

	mu       sync.Mutex
	lookedAt time.Time
	seenAt   nfsclient.Date // when it was last known not to have been killed
	isKilled bool
	hasEnded bool
	endedAt  nfsclient.Date // when that was found
	// isStatusKnown says that it has been found out how it ends.
	isStatusKnown bool
}

func newDescendant(id uint32, now func() nfsclient.Date, asOnOldLinux bool) *descendant {
	d := &descendant{id: id, now: now, seenAt: now()}
	if asOnOldLinux {
		return d
	}
	if handle, err := unix.PidfdOpen(int(id), 0); err == nil {
		d.handle = os.NewFile(uintptr(handle), "pidfd")
	}
	return d
}

func (d *descendant) LeftAt() nfsclient.Date {
	leftAt, _, _ := d.lookSince(time.Now().Add(-presenceTrust))
	return leftAt
}

// lookSince uses the last look, unless that is older than the given time.
func (d *descendant) lookSince(oldest time.Time) (leftAt, endedAt nfsclient.Date, isEnded bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.hasEnded && d.lookedAt.Before(oldest) {
		d.lookedAt = time.Now()
		now := d.now()
		status := threadStatus(d.id)
		d.hasEnded = hasEnded(status)
		// Only an exiting process with one thread is sure not to be in execve: see writers.go.
		mayReadStat := statusNumber(status, "Threads") == 1
		if isExiting(status) && hasFatalSignal(status) {
			d.isKilled = true
		} else if isExiting(status) && mayReadStat {
			d.noteStatus(exitStatusOf(d.id))
		}
		if d.hasEnded {
			d.endedAt = now
			d.noteStatus(d.statusWhenReaped())
			d.isKilled = d.isKilled || !d.isStatusKnown
		}
		if !d.isKilled {
			d.seenAt = now
		}
	}
	if d.isKilled {
		return d.seenAt, d.endedAt, d.hasEnded
	}
	return 0, d.endedAt, d.hasEnded
}

func (d *descendant) noteStatus(status syscall.WaitStatus, isKnown bool) {
	if isKnown {
		d.isStatusKnown = true
		d.isKilled = d.isKilled || status.Signaled()
	}
}

// statusWhenReaped closes the handle. It knows nothing before Linux 6.15.
func (d *descendant) statusWhenReaped() (_ syscall.WaitStatus, isKnown bool) {
	if d.handle == nil {
		return 0, false
	}
	defer d.handle.Close()
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	err := unix.IoctlPidfdInfo(int(d.handle.Fd()), &info)
	return syscall.WaitStatus(info.Exit_code), err == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0
}

// A family is the descendants of one process. It is safe for concurrent use.
type family struct {
	// isUsed is for families.prune.
	isUsed atomic.Bool
	// asOnOldLinux has it do without pidfds.
	asOnOldLinux bool
	// hasAncestor makes that process a member too.
	hasAncestor bool

	mu       sync.Mutex
	members  map[uint32]*descendant
	listed   []writebehind.Sharer // replaced at each listing
	listedAt time.Time
}

// list returns those that had not ended when it was called, or were killed and ended after drainedAt.
// Calls that overlap share the work.
func (f *family) list(ancestor uint32, now func() nfsclient.Date, drainedAt nfsclient.Date) []writebehind.Sharer {
	calledAt := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.listedAt.After(calledAt) {
		return f.listed
	}
	f.listedAt = time.Now()
	ids := appendDescendants(nil, ancestor)
	if f.hasAncestor {
		ids = append(ids, ancestor)
	}
	for _, id := range ids {
		if f.members[id] == nil {
			f.members[id] = newDescendant(id, now, f.asOnOldLinux)
		}
	}
	// One that has lost its parent stays a member.
	f.listed = nil
	var lingering []*descendant // which were killed, and whose pages may still be coming
	for id, d := range f.members {
		switch leftAt, endedAt, isEnded := d.lookSince(calledAt); {
		case !isEnded:
			f.listed = append(f.listed, d)
		case leftAt != 0 && endedAt >= drainedAt:
			lingering = append(lingering, d)
		default:
			delete(f.members, id)
		}
	}
	// A backlog can last for ever, so only two are kept. The first dates the pages, and the last lingers longest.
	slices.SortFunc(lingering, func(a, b *descendant) int { return cmp.Compare(a.LeftAt(), b.LeftAt()) })
	for i, d := range lingering {
		if i == 0 || i == len(lingering)-1 {
			f.listed = append(f.listed, endedSharer(max(d.LeftAt(), earliestDate(now(), drainedAt))))
		} else {
			delete(f.members, d.id)
		}
	}
	return f.listed
}

func appendDescendants(ids []uint32, parent uint32) []uint32 {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", parent))
	for _, thread := range threads {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", parent, thread.Name()))
		for field := range bytes.FieldsSeq(children) {
			id, _ := strconv.ParseUint(string(field), 10, 32)
			ids = appendDescendants(append(ids, uint32(id)), uint32(id))
		}
	}
	return ids
}

// families has those of the processes that have opened mapped files, by their numbers.
type families struct{ sync.Map }

func (fs *fileSystem) descendantsOf(p *process) []writebehind.Sharer {
	known, _ := fs.families.LoadOrStore(p.id, &family{members: map[uint32]*descendant{}, asOnOldLinux: !fs.mapsDirectFiles, hasAncestor: !fs.copiesWriteBacks})
	f := known.(*family)
	f.isUsed.Store(true)
	return f.list(p.id, fs.pool.Now, fs.drainedAt())
}

// prune forgets those that have not been asked for since it last ran.
func (all *families) prune() {
	for id, f := range all.Range {
		if !f.(*family).isUsed.Swap(false) {
			all.Delete(id)
		}
	}
}
