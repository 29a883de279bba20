package fs

import (
	"context"
	"errors"
	"slices"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/txn"
)

// A name that was kept before the feature CountedNames does not hold its file. That file is an item
// of the trash itself, under the last name that it lost. If it is restored under another, a new kept
// name takes over that item. CountLinks brings all of them under the rules of trash_keptnames.go. The
// rest of this file keeps them safe until the map says that it has done so.

// ErrLinksUncounted refuses to empty the trash of a file that a name elsewhere in the trash needs, but does not hold.
var ErrLinksUncounted = errors.New("a file there has a hard link elsewhere in the trash, which has not been counted yet")

var errNameHasMoved = errors.New("another restore, or an upgrade, has changed the names of a file that had hard links")

// countKeptNames makes every kept name hold its file.
func (f *FS) countKeptNames(ctx context.Context) error {
	// A delete that began without the feature must commit before the search, or start again with it.
	if _, err := f.session.Seal(ctx); err != nil {
		return err
	}
	names, err := f.findUncountedNames(ctx, f.db.Fence)
	if err != nil {
		return err
	}
	return parallel.Each(names, maxTrashChanges, func(name TrashItem) error {
		return f.run(ctx, func(tx *txn.Tx) error {
			kept := schema.DecodeInode(name.Ino, tx.Get(name.Ino.Key()))
			file := schema.DecodeInode(name.standsFor, tx.Get(name.standsFor.Key()))
			if !kept.Exists() || kept.Is(schema.IsCounted) || file.IsDeleted() {
				return nil
			}
			holdFile(tx, &kept)
			tx.Put(kept.Ino.Key(), kept.Encode())
			if file.Is(schema.Trashed) && !file.Is(schema.Nameless) {
				f.keepName(tx, &file)
				editInode(tx, file.Ino, func(n *schema.Inode) error {
					n.LeaveToTrash(n.RemovedAt)
					return nil
				})
			}
			return f.mayGrow()
		})
	})
}

// findKeptNames reads the trash of all projects, since a file may have had names in several.
func (f *FS) findKeptNames(ctx context.Context, scan project.Scanner, isWanted func(*schema.Inode) bool) (names []schema.Inode, _ error) {
	spans, err := f.ledger.TrashSpans(ctx, func(project.ID) bool { return true })
	if err != nil {
		return nil, translate(err)
	}
	var mu sync.Mutex
	err = parallel.Each(spans, maxWalkers, func(s project.Span) error {
		return scanInodes(ctx, scan, s, func(ino Ino, value []byte) {
			if n := schema.DecodeInode(ino, value); n.StandsFor != 0 && isWanted(&n) {
				n.Name = slices.Clone(n.Name)
				mu.Lock()
				defer mu.Unlock()
				names = append(names, n)
			}
		})
	})
	return names, translate(err)
}

func (f *FS) findUncountedNames(ctx context.Context, scan project.Scanner) (names []TrashItem, _ error) {
	found, err := f.findKeptNames(ctx, scan, func(n *schema.Inode) bool { return !n.Is(schema.IsCounted) })
	for _, n := range found {
		names = append(names, newTrashItem(&n, f.ledger.Recall(project.ID(n.Project)).Trash, f.now()))
	}
	return names, err
}

// findTakeovers returns the kept names that have taken over the items that a plan had chosen, for some of its files.
// They may be anywhere, since their directories can have been moved.
func (f *FS) findTakeovers(ctx context.Context, plan *restorePlan, files map[Ino]bool) ([]schema.Inode, error) {
	if len(files) == 0 {
		return nil, nil
	}
	return f.findKeptNames(ctx, f.db.Scan, func(n *schema.Inode) bool {
		return files[n.StandsFor] && plan.isTakenOverBy(new(newTrashItem(n, 0, 0)))
	})
}

// spareUncountedNames fails with ErrLinksUncounted if a name that is to stay in the trash needs one of the doomed files.
func (f *FS) spareUncountedNames(ctx context.Context, doomed []TrashItem) error {
	if f.session.Map().LinksCounted || !slices.ContainsFunc(doomed, func(item TrashItem) bool { return item.hadOtherNames }) {
		return nil
	}
	isDoomed := map[Ino]bool{}
	for _, item := range doomed {
		isDoomed[item.Ino] = true
	}
	names, err := f.findUncountedNames(ctx, f.db.Scan)
	if err == nil {
		err = f.reprievePlanned(ctx, names)
	}
	for _, name := range names {
		if isDoomed[name.standsFor] && !isDoomed[name.Ino] && !name.expired {
			return ErrLinksUncounted
		}
	}
	return err
}

// keptSince returns the time from which the sweep counts the period of an inode in the trash.
//
// What a removed tree held is dated by the removal, however late it is taken apart. Another name of a
// file may have been deleted in between, and then expires later. So the Ctime of such a file says when
// it really lost its last name, and its bytes stay for a period from then, although it is no longer listed.
func (f *FS) keptSince(n *schema.Inode) Time {
	if n.HadOtherNames() && !f.session.Map().LinksCounted {
		return max(n.RemovedAt, n.Ctime)
	}
	return n.RemovedAt
}

// trashWithMovedNames is trashAround, but misses no item that a new kept name takes over meanwhile. A listing is no
// snapshot: it may read the new inode before that, and the file afterwards. A second listing then finds the new one.
func (f *FS) trashWithMovedNames(ctx context.Context, paths *atlas, top string) ([]TrashItem, error) {
	began, areCounted := f.now(), f.session.Map().LinksCounted
	items, err := f.trashAround(ctx, paths, top)
	if err != nil || areCounted {
		return items, err
	}
	isListed := map[Ino]bool{}
	for _, item := range items {
		isListed[item.Ino] = true
	}
	again, err := f.trashAround(ctx, paths, top)
	for _, item := range again {
		if item.standsFor != 0 && item.Deleted <= began && !isListed[item.Ino] {
			items = append(items, item)
		}
	}
	return withoutTakenOver(items), err
}

// withoutTakenOver leaves out each file that has been listed beside the kept name that took its item over.
func withoutTakenOver(items []TrashItem) []TrashItem {
	type deletion struct {
		file Ino
		path string
		at   Time
	}
	isTakenOver := map[deletion]bool{}
	for _, item := range items {
		if item.standsFor != 0 {
			isTakenOver[deletion{item.standsFor, item.Path, item.Deleted}] = true
		}
	}
	return slices.DeleteFunc(items, func(item TrashItem) bool { return isTakenOver[deletion{item.Ino, item.Path, item.Deleted}] })
}

// isTakenOverBy reports whether a kept name has taken over an item that the plan had chosen.
func (p *restorePlan) isTakenOverBy(name *TrashItem) bool {
	return !p.has(name.Ino) && name.isNameKeptAfter(p.began) && p.items[name.standsFor] == name.Deleted
}

func (item *TrashItem) isNameKeptAfter(t Time) bool {
	return item.standsFor != 0 && item.made > t-trashClockError
}

// hasMoved reports whether a kept name may have taken over the item of a file that is in the trash still, or again.
func (r *restorer) hasMoved(item *TrashItem, file *schema.Inode) bool {
	if file.Is(schema.Nameless) {
		return true
	}
	isDeletedAgain := item.hiddenName == "" && file.RemovedAt != item.Deleted
	return isDeletedAgain && item.hadOtherNames && !r.areLinksCounted
}
