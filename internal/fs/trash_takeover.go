package fs

import (
	"context"
	"slices"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/project"
)

// An early build kept the last name of a file in the trash as the file's own item. A kept name takes such an item over
// when the cluster is migrated. A restore that was interrupted before that has the file in its plan, and must follow.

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

// isTakenOverBy reports whether a kept name has taken over an item that the plan had chosen.
func (p *restorePlan) isTakenOverBy(name *TrashItem) bool {
	return !p.has(name.Ino) && name.isNameKeptAfter(p.began) && p.items[name.standsFor] == name.Deleted
}

func (item *TrashItem) isNameKeptAfter(t Time) bool {
	return item.standsFor != 0 && item.made > t-trashClockError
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
