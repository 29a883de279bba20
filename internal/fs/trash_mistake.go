package fs

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// A restore is meant to undo a mistake, but the trash also has what programs have deleted on purpose.
// That can do harm if it comes back: SQLite takes an old journal for a crash, and undoes its last commit.
// Nothing records why a file was deleted. So a restore that UndoesOneMistake goes by two signs. Neither
// deletes anything, and the caller is told of both.
//
//   - A scratch file is left in the trash. Its name has come and gone again and again, and it went as soon as it was written.
//     But the mistake may have taken such a file while it was in use, as a database's log is. So one that
//     went right beside the other deletions comes back with them. If that is unclear, the restore says so.
//   - If the other files were deleted on several occasions, nothing is restored until the caller says from when on.
//
// Times can mislead, and SQLite's journal does harm both ways. So that never comes back unless it went with a tree,
// or is asked for by its own path. Unless it is plainly scratch, the restore says that it may have been in use.
// trash_journals.go asks about the journals of other programs.

const (
	// occasionGap is the longest pause between two deletions that count as one occasion.
	occasionGap = Time(10 * time.Second)
	// mistakePace is the longest time between two deletions that one command is likely to have made.
	mistakePace = Time(time.Second)
	// scratchLives is how often a name must have been made and deleted for its file to count as scratch.
	scratchLives = 3
	// journalSuffix is what SQLite adds to the name of a database for that of its rollback journal.
	journalSuffix = "-journal"
)

// SeveralOccasions refuses a restore that cannot tell which deletions were the mistake.
type SeveralOccasions struct {
	// First is when the first of all the files was deleted, and Last when the last occasion began.
	First, Last Time
	// Earlier counts the files that went before that, and Example is the path of the latest of them.
	Earlier int
	Example string
}

func (s *SeveralOccasions) Error() string {
	return fmt.Sprintf("the files there were deleted on several occasions, %d of them before the last", s.Earlier)
}

// keepToOneMistake returns what is left of the chosen items, or refuses them.
func (r *restorer) keepToOneMistake(items []TrashItem, chosen []*TrashItem, top string, o RestoreOptions) ([]*TrashItem, error) {
	chosen = r.withoutScratch(items, chosen, top)
	files := slices.DeleteFunc(slices.Clone(chosen), func(item *TrashItem) bool { return item.Kind == Directory })
	if len(files) == 0 {
		return chosen, nil
	}
	slices.SortFunc(files, func(a, b *TrashItem) int { return cmp.Compare(a.Deleted, b.Deleted) })
	first := files[0]
	for i := len(files) - 1; i > 0 && o.Since == 0; i-- {
		if files[i].Deleted-files[i-1].Deleted > occasionGap {
			return nil, &SeveralOccasions{First: first.Deleted, Last: files[i].Deleted, Earlier: i, Example: files[i-1].Path}
		}
	}
	// The sweep leaves no sign of what it has taken. But if the first file is about to expire, others of its occasion may have.
	timeLeft := first.Expires - r.hold.began
	expiredBefore := first.Deleted - timeLeft
	mayHaveFellows := first.Path != top && !first.withTree
	if mayHaveFellows && timeLeft < occasionGap && o.Since < expiredBefore {
		r.done.MayBeIncomplete = true
	}
	return r.settleJournals(chosen, top, o.Journals)
}

// withoutScratch is given the items by path and then by age. It notes the paths that it leaves out.
func (r *restorer) withoutScratch(items []TrashItem, chosen []*TrashItem, top string) []*TrashItem {
	isScratch := map[Ino]bool{}
	lives := 0
	for i, item := range items {
		// A file that has replaced another was written before that one went.
		isNextLife := i > 0 && items[i-1].Path == item.Path && items[i-1].parent == item.parent && items[i-1].Deleted < item.written
		if !isNextLife {
			lives = 0
		}
		lives++
		wentByItself := item.Kind == Regular && item.standsFor == 0 && !item.withTree
		wasJustWritten := item.written <= item.Deleted && item.Deleted-item.written < occasionGap
		if wentByItself && lives >= scratchLives && wasJustWritten && item.Path != top {
			isScratch[item.Ino] = true
		}
	}
	isJournal := map[Ino]bool{}
	var others []Time
	for _, item := range chosen {
		if item.Path != top && r.isJournal(item, items) {
			isJournal[item.Ino] = true
		} else if !isScratch[item.Ino] {
			others = append(others, item.Deleted)
		}
	}
	slices.Sort(others)
	return slices.DeleteFunc(chosen, func(item *TrashItem) bool {
		if !isScratch[item.Ino] && !isJournal[item.Ino] {
			return false
		}
		distance := distanceToNearest(others, item.Deleted)
		if !isJournal[item.Ino] && distance < min(item.Deleted-item.written, mistakePace) {
			return false // Its deletion has more to do with the others than with its own last write.
		}
		// A commit deletes its journal as soon as it has written it.
		hasLain := isJournal[item.Ino] && item.Deleted-item.written >= mistakePace
		if distance < mistakePace || !isScratch[item.Ino] || hasLain {
			r.done.Doubtful = append(r.done.Doubtful, item.Path)
			r.done.MayBeIncomplete = true
		}
		r.done.Scratch = append(r.done.Scratch, item.Path)
		return true
	})
}

// isJournal reports whether an item went by itself, and is named as the journal of a file that exists or is in the trash.
func (r *restorer) isJournal(item *TrashItem, byPath []TrashItem) bool {
	database, hasSuffix := strings.CutSuffix(item.Path, journalSuffix)
	if !hasSuffix || item.Kind != Regular || item.withTree || item.Length == 0 {
		return false
	}
	i, _ := slices.BinarySearchFunc(byPath, database, func(other TrashItem, path string) int { return cmp.Compare(other.Path, path) })
	for ; i < len(byPath) && byPath[i].Path == database; i++ {
		if byPath[i].Kind != Directory {
			return true
		}
	}
	attr, err := r.f.Find(r.ctx, Caller{}, database)
	if err == nil {
		return attr.Kind != Directory
	}
	return !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrNotDir)
}

func distanceToNearest(sorted []Time, t Time) Time {
	distance := Time(math.MaxInt64)
	i, _ := slices.BinarySearch(sorted, t)
	if i < len(sorted) {
		distance = sorted[i] - t
	}
	if i > 0 {
		distance = min(distance, t-sorted[i-1])
	}
	return distance
}
