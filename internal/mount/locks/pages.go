package locks

import (
	"maps"
	"slices"
)

// The kernel does not say who has stored into a mapped page. So the pages of a file count as written under an exclusive
// lock if the file was opened by its holder, by an ancestor from which that may have inherited a mapping, or by whom the lock covers.

// NoteMappable is for the open of a file that has SavePages. ForgetMappable must follow.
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

// mappedUnder returns the files whose pages count as written under a holding, apart from its own.
func (t *Table) mappedUnder(h *holding) []*File {
	t.mu.Lock()
	_, isExclusive := t.writers[h]
	holder, isFlock := h.process, h.isFlock
	files := slices.Collect(maps.Keys(t.mappable))
	t.mu.Unlock()
	if !isExclusive || holder == 0 {
		return nil
	}
	return slices.DeleteFunc(files, func(f *File) bool {
		if f.Ino == h.ino {
			return true
		}
		isInherited := f.process == holder || slices.Contains(t.families.of(holder), f.process)
		return !isInherited && !(isFlock && slices.Contains(t.families.of(f.process), holder))
	})
}

func (t *Table) savePagesUnder(h *holding) {
	isSaved := map[uint64]bool{}
	for _, f := range t.mappedUnder(h) {
		if !isSaved[f.Ino] {
			isSaved[f.Ino] = true
			f.SavePages()
		}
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
