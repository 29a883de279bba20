package fs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A journal is known by what its program does, whatever its name. The program has a file already, writes the journal
// beside it, changes that file, and deletes the journal to commit. If the journal comes back, the next run undoes the commit.
//
// A checkpoint beside a log that is still being written has the same times, and may have been deleted by mistake.
// So a restore that finds such files changes nothing, and names them. Its caller then says what to do with them.
//
// So do files that were written in parallel, and then deleted together. If one command has made all the deletions, they are
// what the caller is asking for. One of them is then doubted only if it stands apart from the others.

// deletionPace is how far apart two deletions of one command often lie.
const deletionPace = Time(100 * time.Millisecond)

// A JournalChoice says what a restore does with the files that may be journals.
type JournalChoice uint8

const (
	AskAboutJournals JournalChoice = iota
	LeaveJournals
	RestoreJournals
)

// PossibleJournals refuses a restore that would bring back these paths.
type PossibleJournals struct{ Paths []string }

func (p *PossibleJournals) Error() string {
	return fmt.Sprintf("%d of the files may be journals, which their programs deleted on purpose", len(p.Paths))
}

// A neighbour is a file of a directory that is being restored into.
type neighbour struct {
	born, written Time
	item          *TrashItem // nil for one that has not been deleted
}

// settleJournals returns what is left of the chosen items, or refuses them.
func (r *restorer) settleJournals(chosen []*TrashItem, top string, choice JournalChoice) ([]*TrashItem, error) {
	if choice == RestoreJournals {
		return chosen, nil
	}
	byDirectory := map[Ino][]neighbour{}
	for _, item := range chosen {
		if item.Kind == Regular && item.standsFor == 0 && !item.withTree && item.Path != top {
			byDirectory[item.parent] = append(byDirectory[item.parent], neighbour{item.born, item.written, item})
		}
	}
	deletions := newDeletions(chosen)
	isJournal := map[*TrashItem]bool{}
	var paths []string
	for dir, deleted := range byDirectory {
		live, err := r.liveNeighbours(dir)
		if err != nil {
			return nil, err
		}
		for _, item := range deletions.journalsAmong(append(deleted, live...)) {
			isJournal[item] = true
			paths = append(paths, item.Path)
		}
	}
	slices.Sort(paths)
	if paths != nil && choice == AskAboutJournals {
		return nil, &PossibleJournals{paths}
	}
	r.done.Scratch = append(r.done.Scratch, paths...)
	return slices.DeleteFunc(chosen, func(item *TrashItem) bool { return isJournal[item] }), nil
}

func (r *restorer) liveNeighbours(dir Ino) (files []neighbour, _ error) {
	const pageSize = 1024
	for cookie := uint64(0); r.trashedDirs[dir] == nil; {
		page, err := r.f.ReadDir(r.ctx, Caller{}, dir, cookie, pageSize)
		if errors.Is(err, ErrStale) {
			break
		} else if err != nil {
			return nil, err
		}
		var inos []Ino
		for _, entry := range page.Entries {
			cookie = entry.Cookie
			if entry.Kind == Regular {
				inos = append(inos, entry.Ino)
			}
		}
		attrs, err := r.f.GetAttrs(r.ctx, inos)
		if err != nil {
			return nil, err
		}
		for _, attr := range attrs {
			files = append(files, neighbour{born: birthOf(attr), written: attr.Mtime})
		}
		if page.End {
			break
		}
	}
	return files, nil
}

// birthOf returns when a file was made, unless a program has set its times. Reads do not move the atime.
func birthOf(attr Attr) Time { return min(attr.Atime, attr.Mtime) }

// deletions are the times of those that a restore is to undo.
type deletions struct {
	all []Time
	// commands has the first of each run that one command may have made.
	commands []Time
}

func newDeletions(chosen []*TrashItem) (d deletions) {
	for _, item := range chosen {
		d.all = append(d.all, item.Deleted)
	}
	slices.Sort(d.all)
	for i, at := range d.all {
		if i == 0 || at-d.all[i-1] > mistakePace {
			d.commands = append(d.commands, at)
		}
	}
	return d
}

func (d deletions) commandOf(item *TrashItem) int {
	after, _ := slices.BinarySearch(d.commands, item.Deleted+1)
	return after - 1
}

// distanceToOthers returns how near the closest of the other deletions lay to an item's.
func (d deletions) distanceToOthers(item *TrashItem) Time {
	i, _ := slices.BinarySearch(d.all, item.Deleted)
	return min(distanceToNearest(d.all[:i], item.Deleted), distanceToNearest(d.all[i+1:], item.Deleted))
}

// journalsAmong is given the files of one directory. It judges each that was deleted by the last written of the older ones.
func (d deletions) journalsAmong(files []neighbour) (journals []*TrashItem) {
	slices.SortFunc(files, func(a, b neighbour) int { return cmp.Compare(a.born, b.born) })
	var live, deleted *neighbour
	for i, file := range files {
		if file.item != nil && (d.mayBeJournalOf(file.item, live) || d.mayBeJournalOf(file.item, deleted)) {
			journals = append(journals, file.item)
		}
		latest := &live
		if file.item != nil {
			latest = &deleted
		}
		if *latest == nil || file.written > (*latest).written {
			*latest = &files[i]
		}
	}
	return journals
}

func (d deletions) mayBeJournalOf(item *TrashItem, older *neighbour) bool {
	if older == nil {
		return false
	}
	// If the older file has been written since, nothing tells when it was before. Most journals go soon after their own last write.
	lastSign := older.written
	if older.written > item.Deleted {
		lastSign = item.written
	}
	mayBeCommitted := older.written > item.written && item.Deleted-lastSign < occasionGap
	switch {
	case len(d.all) == 1:
		return false
	case len(d.commands) == 1, older.item != nil && d.commandOf(older.item) == d.commandOf(item):
		// Its deletion must have more to do with that write than with the other deletions.
		return mayBeCommitted && older.written <= item.Deleted && max(item.Deleted-older.written, deletionPace) < d.distanceToOthers(item)
	case older.item == nil:
		return mayBeCommitted
	}
	// A store through a mapping moves the mtime late, and a program can set that back. So it also counts that a file was made and deleted in passing.
	wentInPassing := item.Deleted-item.born < mistakePace && d.distanceToOthers(item) > mistakePace
	return mayBeCommitted || (wentInPassing && item.Deleted < older.item.Deleted)
}
