package locks

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// An flock outlives the process that took it, if a child has inherited its descriptor, as in
// ( flock 9; job & ) 9>lock. The job's ancestors then no longer lead to the holder. But the job
// has the locked file open, which /proc shows.

// SetDevice tells the table which device the mount is.
func (t *Table) SetDevice(device uint64) { t.device.Store(device) }

// noteHolderClosed marks the flocks that a process may have left to others, by closing f. That is
// their holder or any descendant of it, since whichever ends cuts its own children off from the holder.
func (t *Table) noteHolderClosed(f *File, family []uint32) {
	for _, h := range t.holdings[f.Ino] {
		if h.isFlock && h.file == f && slices.Contains(family, h.process) {
			h.isLeft = true
		}
	}
}

func (h *holding) isLeftTo(open map[uint64]bool) bool { return h.isLeft && open[h.ino] }

// openInFamily returns the inodes that any of the processes has open. It looks only if that can matter.
func (t *Table) openInFamily(family []uint32) map[uint64]bool {
	left := t.leftInodes()
	if len(left) == 0 {
		return nil
	}
	open := map[uint64]bool{}
	for _, process := range family {
		inodes := t.openBy(process)
		for _, ino := range left {
			open[ino] = open[ino] || inodes[ino]
		}
	}
	return open
}

func (t *Table) leftInodes() (inodes []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for h := range t.writers {
		if h.isLeft {
			inodes = append(inodes, h.ino)
		}
	}
	return inodes
}

// openBy returns the mount's inodes that a process has open.
func (t *Table) openBy(process uint32) map[uint64]bool {
	return t.openFiles.of(process, func() map[uint64]bool {
		inodes := map[uint64]bool{}
		dir := fmt.Sprintf("/proc/%d/fd/", process)
		descriptors, _ := os.ReadDir(dir)
		for _, d := range descriptors {
			// AT_STATX_DONT_SYNC keeps the kernel from asking a file system, which may be this one.
			var stat unix.Statx_t
			err := unix.Statx(unix.AT_FDCWD, dir+d.Name(), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
			if err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == t.device.Load() {
				inodes[stat.Ino] = true
			}
		}
		return inodes
	})
}

// inodesByProcess remembers what /proc has shown of each process, for familyLifetime.
// That misses nothing that was inherited, since an heir has that from its birth.
type inodesByProcess struct {
	mu        sync.Mutex
	since     time.Time
	byProcess map[uint32]map[uint64]bool
}

func (o *inodesByProcess) of(process uint32, look func() map[uint64]bool) map[uint64]bool {
	o.mu.Lock()
	if time.Since(o.since) > familyLifetime {
		o.since = time.Now()
		o.byProcess = map[uint32]map[uint64]bool{}
	}
	inodes := o.byProcess[process]
	o.mu.Unlock()
	if inodes != nil {
		return inodes
	}

	inodes = look()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.byProcess[process] = inodes
	return inodes
}
