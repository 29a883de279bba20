package fs

import (
	"context"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// Migrate rewrites the records that predate the floor, which cluster/features_floor.go defines, and then says so in the map.
// It reads the whole namespace. Front-ends of the last release may serve meanwhile.
//
// Each step changes only what it finds in an old form, and a transaction at a time. So it may be
// stopped at any point, and run again, also by several sessions at once.
func (f *FS) Migrate(ctx context.Context) error {
	ctx = txn.WithoutRequest(ctx)
	if err := f.clearBytesBeyondEnds(ctx); err != nil {
		return err
	}
	projects, err := f.Projects(ctx)
	if err != nil {
		return err
	}
	if len(projects) > 0 {
		if err := f.countKeptNames(ctx); err != nil {
			return err
		}
		if err := f.countNamesOutside(ctx, projects); err != nil {
			return translate(err)
		}
	}
	_, err = f.session.Apply(ctx, cluster.NoteMigrated())
	return err
}

// countKeptNames brings the names that early builds kept in the trash under the rules of trash_keptnames.go.
// Those do not hold their files, and a file that has lost its last name is an item of the trash itself.
func (f *FS) countKeptNames(ctx context.Context) error {
	// A delete that began without the feature must commit before the search, or start again with it.
	if _, err := f.session.Seal(ctx); err != nil {
		return err
	}
	names, err := f.findKeptNames(ctx, f.db.Fence, func(n *schema.Inode) bool { return !n.Is(schema.IsCounted) })
	if err != nil {
		return err
	}
	return parallel.Each(names, maxTrashChanges, func(name schema.Inode) error {
		return f.run(ctx, func(tx *txn.Tx) error {
			kept := schema.DecodeInode(name.Ino, tx.Get(name.Ino.Key()))
			file := schema.DecodeInode(name.StandsFor, tx.Get(name.StandsFor.Key()))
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

