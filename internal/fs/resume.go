package fs

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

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

// repeat is resume for an outdated plan of a command with Before. What that plan had brought back has been
// deleted again, and so too late for a new choice, which would leave it out or take an older version.
func (r *restorer) repeat(plan *restorePlan, items []TrashItem, top string, prefix []byte) ([]*TrashItem, error) {
	chosen, err := r.resume(plan, items)
	if err != nil {
		return nil, err
	}
	for i, item := range items {
		_, isPlanned := plan.items[cmp.Or(item.standsFor, item.Ino)]
		if isPlanned && item.Deleted > plan.began && isWithin(item.Path, top) {
			chosen = append(chosen, &items[i])
		}
	}
	return chosen, r.writeDown(items, chosen, prefix)
}

// finishOutdated follows the restore of a command's latest plan. That may have been only the part of a
// tree which an earlier run had brought back, and which was then removed. The rest of it follows now.
// It replaces nothing, since the files that have just come back are the newer.
func (r *restorer) finishOutdated(prefix []byte, top string) error {
	plans, err := r.f.findPlans(r.ctx, prefix)
	if err != nil {
		return err
	}
	for i := len(plans) - 1; i > 0 && plans[i].continues(plans[i-1]); i-- {
		var items []TrashItem
		if items, r.paths, err = r.f.restorableAround(r.ctx, top); err != nil {
			return err
		}
		r.noteDirectories(items)
		soFar := r.done
		left, err := r.resume(plans[i-1], items)
		if err != nil {
			return err
		}
		r.done.Resumed = soFar.Resumed
		r.done.MayBeIncomplete = r.done.MayBeIncomplete || soFar.MayBeIncomplete
		if err := r.restoreAll(left, top, false); err != nil {
			return err
		}
	}
	return nil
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
	_, err := r.visitStrays(plan, unlisted, func(n *inode) error {
		_, err := above.placeOf(r.ctx, n.parent)
		return err
	})
	if err == nil {
		err = r.f.finishRemovalsIn(r.ctx, above)
	}
	if err != nil {
		return nil, 0, err
	}
	gone, err = r.visitStrays(plan, unlisted, func(n *inode) error {
		stray, err := r.placeStray(n)
		strays = append(strays, stray)
		return err
	})
	return strays, gone, err
}

// visitStrays visits those of a plan's inodes that are in the trash as it chose them, and counts those that no longer exist.
func (r *restorer) visitStrays(plan *restorePlan, inos []Ino, visit func(*inode) error) (gone int, _ error) {
	const inodesPerRead = 1024
	for batch := range slices.Chunk(inos, inodesPerRead) {
		inodes, err := readInodes(r.f.db.View(r.ctx), batch)
		if err != nil {
			return 0, translate(err)
		}
		for _, n := range inodes {
			if !n.exists() || (n.is(nameless) && n.removedAt == plan.items[n.Ino]) {
				gone++
			} else if n = n.asInTrash(); n.is(trashed) && n.removedAt == plan.items[n.Ino] {
				if err := visit(&n); err != nil {
					return 0, err
				}
			}
		}
	}
	return gone, nil
}

// finishRemovalsIn takes apart the removed trees whose tops an atlas has come across.
func (f *FS) finishRemovalsIn(ctx context.Context, paths *atlas) error {
	tops, err := f.detachedTops(ctx)
	for _, top := range tops {
		if err == nil && paths.parents[top.Ino] != 0 {
			err = f.FinishRemoval(ctx, top.Ino)
		}
	}
	return err
}

// placeStray returns the item of an inode in the trash, and adds the directories that it needs to trashedDirs.
func (r *restorer) placeStray(n *inode) (_ *TrashItem, err error) {
	item := newTrashItem(n, 0, r.f.now())
	if item.Path, err = r.paths.pathIn(r.ctx, n.parent, n.name); err != nil {
		return nil, err
	}
	if item.Kind == Directory && !item.isKey() {
		r.trashedDirs[item.Ino] = &item
	}
	if _, isKnown := r.homes[item.parent]; isKnown || r.trashedDirs[item.parent] != nil {
		return &item, nil
	}
	dir, err := r.f.readInode(r.ctx, item.parent)
	if err == nil && dir.is(trashed) {
		_, err = r.placeStray(&dir)
	} else if err == nil {
		r.homes[dir.Ino] = dir.Ino
	}
	return &item, ignoring(err, ErrStale)
}
