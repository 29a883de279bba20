package locks

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"shoal/internal/lock"
)

// The kernel does not say who has stored into a mapped page. So the pages of a file count as written under an exclusive
// lock if the file was opened by its holder, by an ancestor from which that may have inherited a mapping, or by whom the lock covers.
//
// The ancestor that passed a file on may have ended. So the files that the holder has open or mapped count too. They are
// found when it asks for the lock. A write-back could not look: a munmap that waits for it keeps /proc from showing the mappings.

// NoteMappable is for the open of a file that can be mapped for writing. ForgetMappable must follow.
func (t *Table) NoteMappable(f *File) {
	if family := t.families.of(f.Opener); len(family) > 0 {
		f.process = family[0] // The thread may end before the process does.
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.mappable[f] = struct{}{}
}

// ForgetMappable is for the file's last close.
func (t *Table) ForgetMappable(f *File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.mappable, f)
}

// inheritedBy looks at the process that is asking for a lock, if it may have a mappable file from outside its family.
func (t *Table) inheritedBy(holder uint32, r Request) map[uint64]bool {
	if r.Mode != lock.Exclusive || holder == 0 {
		return nil
	}
	t.mu.Lock()
	files := slices.Collect(maps.Keys(t.mappable))
	t.mu.Unlock()
	isStrangers := func(f *File) bool { return f.Ino != r.File.Ino && !slices.Contains(t.families.of(holder), f.process) }
	if !slices.ContainsFunc(files, isStrangers) {
		return nil
	}
	inodes := maps.Clone(t.openBy(holder))
	maps.Copy(inodes, t.mappedBy(holder))
	return inodes
}

// mappedBy returns the mount's inodes of which a process has a shared mapping.
func (t *Table) mappedBy(process uint32) map[uint64]bool {
	return t.mappedFiles.of(process, func() map[uint64]bool {
		device := t.device.Load()
		inodes := map[uint64]bool{}
		wanted := fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device))
		mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process))
		for line := range strings.Lines(string(mappings)) {
			const rightsField, deviceField, inodeField = 1, 3, 4
			fields := strings.Fields(line)
			if len(fields) > inodeField && strings.HasSuffix(fields[rightsField], "s") && fields[deviceField] == wanted {
				ino, _ := strconv.ParseUint(fields[inodeField], 10, 64)
				inodes[ino] = true
			}
		}
		return inodes
	})
}

// mappedUnder returns the files whose pages count as written under a holding, apart from its own.
func (t *Table) mappedUnder(h *holding) []*File {
	t.mu.Lock()
	_, isExclusive := t.writers[h]
	holder, isFlock, inherited := h.process, h.isFlock, h.inherited
	files := slices.Collect(maps.Keys(t.mappable))
	t.mu.Unlock()
	if !isExclusive || holder == 0 {
		return nil
	}
	return slices.DeleteFunc(files, func(f *File) bool {
		if f.Ino == h.ino {
			return true
		}
		isInherited := inherited[f.Ino] || f.process == holder || slices.Contains(t.families.of(holder), f.process)
		return !isInherited && !(isFlock && slices.Contains(t.families.of(f.process), holder))
	})
}

func (t *Table) savePagesUnder(h *holding) {
	inodes := map[uint64]bool{}
	for _, f := range t.mappedUnder(h) {
		inodes[f.Ino] = true
	}
	if len(inodes) > 0 {
		t.SavePages(slices.Collect(maps.Keys(inodes)))
	}
}

// writersOverPages returns the holdings of other files under which a file's pages count as written.
func (t *Table) writersOverPages(ino uint64) []*holding {
	t.mu.Lock()
	writers := slices.Collect(maps.Keys(t.writers))
	t.mu.Unlock()
	return slices.DeleteFunc(writers, func(h *holding) bool {
		return !slices.ContainsFunc(t.mappedUnder(h), func(f *File) bool { return f.Ino == ino })
	})
}
