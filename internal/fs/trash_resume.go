package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
)

// A command that has an unfinished plan may be that restore, run again. It may also be a new one, for
// something that has been deleted since. While there is no such thing, both mean the same. Otherwise:
//
//   - With no options, a restore brings back what was last deleted at each path. That is
//     the later deletions, and the rest of the plan wherever those leave room for it.
//   - With options the two can undo each other, so the caller must say which it means.

var (
	// ErrAmbiguousRestore refuses such a command, if it has neither Resume nor Afresh.
	ErrAmbiguousRestore = errors.New("an earlier restore with these options is unfinished, and this one could mean a later deletion")
	// ErrNothingToResume refuses Resume, if the command has no plan.
	ErrNothingToResume = errors.New("no restore of that path with these options is unfinished")
)

// carryOn returns what a command is to restore that has an unfinished plan.
func (r *restorer) carryOn(plan *restorePlan, items []TrashItem, top string, o RestoreOptions, prefix []byte) ([]*TrashItem, error) {
	later, err := r.laterDeletions(plan, items, top, o)
	if err != nil {
		return nil, err
	}
	hasOptions := o.Since != 0 || o.Before != 0 || o.Replace
	if o.Resume {
		// What the plan had brought back, or was restoring into, may have been deleted again.
		later = slices.DeleteFunc(later, func(item TrashItem) bool {
			return item.Deleted <= plan.began || !plan.has(cmp.Or(item.standsFor, item.Ino))
		})
	} else if hasOptions && len(later) > 0 {
		return nil, ErrAmbiguousRestore
	}
	// No plan has kept these, so they are chosen as any restore would.
	fresh, err := r.chooseLatest(later, top, RestoreOptions{})
	if err != nil {
		return nil, err
	}
	if o.UndoesOneMistake && !o.Resume {
		if fresh, err = r.settleJournals(r.withoutScratch(items, fresh, top), top, o.Journals); err != nil {
			return nil, err
		}
	}
	left, err := r.resume(plan, items)
	if err != nil || len(fresh) == 0 {
		return left, err
	}
	chosen := slices.Concat(fresh, r.withoutSuperseded(left, fresh))
	next := newPlan(max(r.hold.began, plan.began+1), r.paths, items, chosen)
	// It must know all that has come back, to tell what those files have displaced from later deletions.
	for ino := range plan.items {
		if ino < firstNote && !ino.IsDirectory() && !next.has(ino) {
			next.items[ino] = onlyNeeded
		}
	}
	return chosen, r.writeDown(next, chosen, fresh, prefix)
}

// laterDeletions returns the items at top and below it that a plan could not have chosen, and the command now can.
func (r *restorer) laterDeletions(plan *restorePlan, items []TrashItem, top string, o RestoreOptions) (later []TrashItem, _ error) {
	newest := plan.newest()
	var candidates []*TrashItem
	for i, item := range items {
		// An age such as "an hour ago" reaches further each time that it is given.
		isNowInReach := item.Deleted > newest && item.Deleted < o.Before
		if isWithin(item.Path, top) && !r.hadExpired(&item, true) && (item.Deleted > plan.began || isNowInReach) {
			candidates = append(candidates, &items[i])
		}
	}
	var mu sync.Mutex
	err := parallel.Each(candidates, maxTrashChanges, func(item *TrashItem) error {
		if o.Replace || item.Path == top {
			if isDisplaced, err := r.isDisplacedBy(plan, item); isDisplaced || err != nil {
				return err
			}
		}
		mu.Lock()
		defer mu.Unlock()
		later = append(later, *item)
		return nil
	})
	slices.SortFunc(later, byPathAndAge)
	return later, err
}

// isDisplacedBy reports whether one of a plan's files has taken the name of an item.
func (r *restorer) isDisplacedBy(plan *restorePlan, item *TrashItem) (bool, error) {
	if item.Kind == Directory || item.Deleted <= plan.began {
		return false, nil
	}
	found, _, err := r.f.Lookup(r.ctx, Caller{}, item.parent, lastName(item.Path))
	return err == nil && plan.has(found.Ino), ignoring(err, ErrNotFound, ErrStale)
}

// withoutSuperseded leaves out what is left of a plan where a later deletion has its path, or that of a directory above it.
func (r *restorer) withoutSuperseded(left, later []*TrashItem) []*TrashItem {
	takers := map[string]Ino{}
	for _, item := range later {
		takers[item.Path] = item.Ino
	}
	return slices.DeleteFunc(left, func(item *TrashItem) bool {
		isSuperseded := takers[item.Path] != 0
		dir := item.parent
		for depth := 0; dir != 0 && !isSuperseded && depth < maxAncestors; depth++ {
			where := r.paths.places[dir]
			isSuperseded = where.below == 0 && takers[where.path] != 0 && takers[where.path] != dir
			dir = r.paths.parents[dir]
		}
		if isSuperseded {
			r.done.Skipped = append(r.done.Skipped, item.Path)
		}
		return isSuperseded
	})
}

// resume returns what is left to do of a plan, given the items that are around its path now.
//
// A chosen item that is not among those need not have been restored. Its directory may have been moved, or
// it may have been deleted for good. So the inode of each is read, and none is taken to be back on trust.
func (r *restorer) resume(plan *restorePlan, items []TrashItem) ([]*TrashItem, error) {
	r.done.Resumed, r.oldestKey = plan.began, plan.items[oldestKeyNote]
	left := plan.left(items)
	strays, gone, err := r.findUnlisted(plan, left)
	if err != nil {
		return nil, err
	}
	left = append(left, strays...)
	if _, hasNotes := plan.items[tooLateNote]; !hasNotes { // An earlier build has written it.
		r.done.MayBeIncomplete, err = r.f.isTooLateFor(r.ctx, left, plan.began)
		// It does not say which of those stood for names, and that build's sweep has spared none.
		r.done.MayBeIncomplete = r.done.MayBeIncomplete || gone > 0
	} else {
		// An inode that stands for a name is deleted when that is restored.
		namesDone := int(plan.items[namesNote])
		for _, item := range left {
			if item.standsFor != 0 && !plan.isTakenOverBy(item) {
				namesDone--
			}
		}
		r.done.MayBeIncomplete = plan.items[tooLateNote] != 0 || gone > namesDone
	}
	hasLostItsPlace := func(item *TrashItem) bool { return strings.HasPrefix(item.Path, orphanage+"/") }
	if slices.ContainsFunc(strays, hasLostItsPlace) {
		r.done.MayBeIncomplete = true
	}
	return left, err
}

// findUnlisted returns the other chosen items that are still in the trash, and counts those that no longer exist.
func (r *restorer) findUnlisted(plan *restorePlan, listed []*TrashItem) (strays []*TrashItem, gone int, _ error) {
	isListed := map[Ino]bool{}
	for _, item := range listed {
		isListed[item.Ino] = true
		if plan.isTakenOverBy(item) {
			isListed[item.standsFor] = true
		}
	}
	unlisted := slices.DeleteFunc(plan.chosen(), func(ino Ino) bool { return isListed[ino] })
	// A stray's directory may be in a tree that was removed just now, elsewhere than at the restore's path.
	// Nothing can enter it, and it cannot be restored until that tree has been taken apart.
	above := r.f.newAtlas()
	_, err := r.visitStrays(plan, unlisted, func(n *schema.Inode) error {
		_, err := above.placeOf(r.ctx, n.Parent)
		return err
	})
	if err == nil {
		err = r.f.finishRemovalsIn(r.ctx, above)
	}
	if err != nil {
		return nil, 0, err
	}
	gone, err = r.visitStrays(plan, unlisted, func(n *schema.Inode) error {
		stray, err := r.placeStray(n)
		strays = append(strays, stray)
		return err
	})
	return strays, gone, err
}

// visitStrays visits those of a plan's inodes that are in the trash as it chose them, and the kept names
// that have taken over the items of others. It counts those that no longer exist.
func (r *restorer) visitStrays(plan *restorePlan, inos []Ino, visit func(*schema.Inode) error) (gone int, _ error) {
	const inodesPerRead = 1024
	isGone := map[Ino]bool{}
	mayBeTakenOver := map[Ino]bool{}
	for batch := range slices.Chunk(inos, inodesPerRead) {
		inodes, err := readInodes(r.f.db.View(r.ctx), batch)
		if err != nil {
			return 0, translate(err)
		}
		for i, n := range inodes {
			if n.IsDeleted() || (n.Is(schema.Nameless) && n.RemovedAt == plan.items[n.Ino]) {
				isGone[batch[i]] = true
			} else if n = n.AsInTrash(); n.Is(schema.Trashed) && n.RemovedAt == plan.items[n.Ino] {
				if err := visit(&n); err != nil {
					return 0, err
				}
				continue
			}
			if n.HadOtherNames() {
				mayBeTakenOver[n.Ino] = true
			}
		}
	}
	names, err := r.f.findTakeovers(r.ctx, plan, mayBeTakenOver)
	if err != nil {
		return 0, err
	}
	for _, name := range names {
		delete(isGone, name.StandsFor)
		if err := visit(&name); err != nil {
			return 0, err
		}
	}
	return len(isGone), nil
}

// finishRemovalsIn takes apart the removed trees whose tops an atlas has come across.
func (f *FS) finishRemovalsIn(ctx context.Context, paths *atlas) error {
	tops, err := f.removedTreeTops(ctx)
	for _, top := range tops {
		if err == nil && paths.parents[top.Ino] != 0 {
			err = f.FinishRemoval(ctx, top.Ino)
		}
	}
	return err
}

// placeStray returns the item of an inode in the trash, and adds the directories that it needs to trashedDirs.
func (r *restorer) placeStray(n *schema.Inode) (_ *TrashItem, err error) {
	item := newTrashItem(n, 0, r.f.now())
	if item.Path, err = r.paths.pathIn(r.ctx, n.Parent, n.Name); err != nil {
		return nil, err
	}
	if item.Kind == Directory && !item.isKey() {
		r.trashedDirs[item.Ino] = &item
	}
	if _, isKnown := r.homes[item.parent]; isKnown || r.trashedDirs[item.parent] != nil {
		return &item, nil
	}
	dir, err := r.f.readInode(r.ctx, item.parent)
	if err == nil && dir.Is(schema.Trashed) {
		_, err = r.placeStray(&dir)
	} else if err == nil {
		r.homes[dir.Ino] = dir.Ino
	}
	return &item, ignoring(err, ErrStale)
}
