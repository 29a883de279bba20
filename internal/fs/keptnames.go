package fs

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"shoal/internal/project"
	"shoal/internal/txn"
)

// A file is in the trash under the last name that it lost, and empty inodes stand for its earlier
// ones. It outlasts those, unless the trash is emptied at its path alone. Their bytes would then go
// with it. So instead the file takes the place of the name that is kept longest.

// mayHaveKeptNames is false for a file that has lost only the name which it has in the trash.
func (item *TrashItem) mayHaveKeptNames() bool { return item.Kind != Directory && item.namesLost > 1 }

func (n *inode) mayHaveKeptNames() bool { return n.Kind != Directory && n.namesLost > 1 }

// keptSince returns the time from which the sweep counts the period of an inode in the trash.
//
// What a removed tree held is dated by the removal, however late it is taken apart. Another name of a
// file may have been deleted in between, and then expires later. So the Ctime of such a file says when
// it really lost its last name, and its bytes stay for a period from then, although it is no longer
// listed. removedAt cannot say that, since a restore knows the members of a tree by it.
func (n *inode) keptSince() Time {
	if n.mayHaveKeptNames() {
		return max(n.removedAt, n.Ctime)
	}
	return n.removedAt
}

// mayBeOneOfSeveralNames reports whether an item's inode may not tell if it has been purged or restored.
func (item *TrashItem) mayBeOneOfSeveralNames() bool {
	return item.standsFor != 0 || item.mayHaveKeptNames()
}

// hasBeenHandedOver reports whether the trash has been emptied of an item, whose inode is now n, and keeps that under
// an earlier name. One that has been restored and deleted again has a later time.
func (item *TrashItem) hasBeenHandedOver(n *inode) bool {
	return item.mayHaveKeptNames() && n.is(trashed) && n.namesLost != item.namesLost && n.removedAt <= item.Deleted
}

// namesKeptElsewhere returns the unexpired names that stand for any of the doomed items, and are not among them.
// Those that are kept longest come first. A file may have had names in several projects, so it reads the trash of all.
func (f *FS) namesKeptElsewhere(ctx context.Context, doomed []TrashItem) ([]TrashItem, error) {
	if !slices.ContainsFunc(doomed, func(item TrashItem) bool { return item.mayHaveKeptNames() }) {
		return nil, nil
	}
	isDoomed := map[Ino]bool{}
	for _, item := range doomed {
		isDoomed[item.Ino] = true
	}
	spans, err := f.ledger.TrashSpans(ctx, func(project.ID) bool { return true })
	if err != nil {
		return nil, translate(err)
	}
	var mu sync.Mutex
	var names []TrashItem
	err = inParallel(spans, maxWalkers, func(s project.Span) error {
		return scanInodes(ctx, f.db.Scan, s, func(ino Ino, value []byte) {
			if n := decodeInode(ino, value); isDoomed[n.standsFor] && !isDoomed[ino] {
				name := newTrashItem(&n, f.ledger.Recall(project.ID(n.Project)).Trash, f.now())
				mu.Lock()
				defer mu.Unlock()
				names = append(names, name)
			}
		})
	})
	if err == nil {
		err = f.reprievePlanned(ctx, names)
	}
	names = slices.DeleteFunc(names, func(name TrashItem) bool { return name.expired })
	slices.SortFunc(names, func(a, b TrashItem) int { return cmp.Compare(b.Expires, a.Expires) })
	return names, translate(err)
}

// purgeOrHandOver deletes an item for good, unless it can take the place of one of the given names.
func (f *FS) purgeOrHandOver(ctx context.Context, item TrashItem, names []Ino) (isHandedOver bool, _ error) {
	// Another command may have handed it over, and the names of one tree have the same time.
	isAsListed := func(tx *txn.Tx) bool {
		return !item.mayHaveKeptNames() || decodeInode(item.Ino, tx.Get(item.Ino.key())).namesLost == item.namesLost
	}
	for _, name := range names {
		err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
			file, kept := decodeInode(item.Ino, tx.Get(item.Ino.key())), decodeInode(name, tx.Get(name.key()))
			isHandedOver = file.is(trashed) && kept.exists() && isAsListed(tx)
			if isHandedOver {
				file.Project, file.parent, file.name, file.removedAt = kept.Project, kept.parent, kept.name, kept.removedAt
				file.setFlag(removedWithTree, kept.is(removedWithTree))
				file.namesLost++
				tx.Put(item.Ino.key(), file.encode())
				tx.Put(name.key(), nil)
			}
			return nil
		})
		if err != nil || isHandedOver {
			return err == nil, err
		}
	}
	return false, f.purge(ctx, item.Ino, item.Deleted, isAsListed)
}

// trashWithMovedNames is trashAround, but misses no name that passes from one inode to another meanwhile, as in
// purgeOrHandOver and restoreName. A listing is no snapshot: it may read the new inode before that, and
// the old one afterwards. A second listing then finds the new one.
func (f *FS) trashWithMovedNames(ctx context.Context, paths *atlas, top string) ([]TrashItem, error) {
	began := f.now()
	items, err := f.trashAround(ctx, paths, top)
	if err != nil {
		return nil, err
	}
	again, err := f.trashAround(ctx, paths, top)
	if err != nil {
		return nil, err
	}
	type name struct {
		path string
		file deletion
	}
	nameOf := func(item TrashItem) name {
		return name{item.Path, deletion{cmp.Or(item.standsFor, item.Ino), item.Deleted}}
	}
	isListed := map[name]bool{}
	for _, item := range items {
		if item.mayBeOneOfSeveralNames() {
			isListed[nameOf(item)] = true
		}
	}
	for _, item := range again {
		if item.mayBeOneOfSeveralNames() && item.Deleted <= began && !isListed[nameOf(item)] {
			items = append(items, item)
		}
	}
	return items, nil
}

func (r *restorer) noteTakenByAnother(item *TrashItem) {
	if item.mayHaveKeptNames() {
		r.mayHaveNamesLeft.Store(true)
	}
}

// restoreNamesLeft is for chosen files that another restore has brought back under other names. That has
// left a new inode to stand for each chosen name, with the same time, which is in no plan.
func (r *restorer) restoreNamesLeft(top string) error {
	items, paths, err := r.f.restorableAround(r.ctx, top)
	if err != nil {
		return err
	}
	var names []*TrashItem
	for i, item := range items {
		isNew := !r.wanted[deletion{item.Ino, item.Deleted}]
		if isNew && r.wanted[deletion{item.standsFor, item.Deleted}] && isWithin(item.Path, top) {
			names = append(names, &items[i])
		}
	}
	r.paths = paths
	r.noteDirectories(items)
	return r.restoreAll(names, top, false)
}

// isHardLinked reports whether a file with a name has another, in a directory or in the trash.
func (n *inode) isHardLinked() bool { return n.hasOtherNames() || n.keptNames > 0 }

// leaveToTrash takes the last name from a file that names in the trash still hold.
func (n *inode) leaveToTrash(at Time) {
	n.claim()
	n.namesLost++
	n.flags = n.flags&^removedWithTree | trashed | nameless
	n.parent, n.name, n.removedAt = 0, nil, at
}
