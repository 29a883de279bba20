package fs

import (
	"context"
	"errors"
	"maps"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/txn"
)

// Migrate rewrites the records that predate the floor, which cluster/features_floor.go defines, and then says so in the map.
// It reads the whole namespace. Front-ends of the last release may serve meanwhile.
//
// Each step changes only what it finds in an old form, and a transaction at a time. So it may be
// stopped at any point, and run again, also by several sessions at once.
func (f *FS) Migrate(ctx context.Context) error { return migration{FS: f}.migrate(ctx) }

// MigratePastDamage is Migrate, and leaves out whatever needs a record that cannot be read.
func (f *FS) MigratePastDamage(ctx context.Context) error {
	return migration{FS: f, skipsDamage: true}.migrate(ctx)
}

type migration struct {
	*FS
	skipsDamage bool
}

func (f migration) migrate(ctx context.Context) error {
	ctx = txn.WithoutRequest(ctx)
	if err := f.clearBytesBeyondEnds(ctx); err != nil {
		return err
	}
	projects, err := f.RefreshProjects(ctx)
	if f.unlessSkipped(err) != nil {
		return err
	}
	if mayHaveProjects := len(projects) > 0 || err != nil; mayHaveProjects {
		if err := f.unlessSkipped(f.countKeptNames(ctx)); err != nil {
			return err
		}
		if err := f.countNamesOutside(ctx, slices.Sorted(maps.Keys(projects))); err != nil {
			return translate(err)
		}
	}
	_, err = f.session.Apply(ctx, cluster.NoteMigrated())
	return err
}

// unlessSkipped returns err, or nil if that is damage which may be left out.
func (f migration) unlessSkipped(err error) error {
	if f.skipsDamage && errors.Is(translate(err), ErrDamaged) {
		return nil
	}
	return err
}

// pastDamage returns a scan that starts again if it meets such damage, and goes round it. So it may visit a record twice.
func (f migration) pastDamage(scan project.Scanner) project.Scanner {
	return func(ctx context.Context, from, to []byte, visit txn.Visitor) error {
		err := scan(ctx, from, to, visit)
		if err == nil || f.unlessSkipped(err) != nil {
			return err
		}
		return f.db.Salvage(ctx, from, to, visit, func([]byte, error) {})
	}
}

// readInodes gives those that are left out as absent.
func (f migration) readInodes(ctx context.Context, inos []Ino) ([]schema.Inode, error) {
	inodes, err := readInodes(f.db.View(ctx), inos)
	if err == nil || f.unlessSkipped(err) != nil {
		return inodes, err
	}
	inodes = make([]schema.Inode, len(inos))
	for i, ino := range inos {
		if inodes[i], err = f.readInode(ctx, ino); f.unlessSkipped(ignoring(err, ErrStale)) != nil {
			return nil, err
		}
	}
	return inodes, nil
}

// countKeptNames brings the names that early builds kept in the trash under the rules of trash_keptnames.go.
// Those do not hold their files, and a file that has lost its last name is an item of the trash itself.
func (f migration) countKeptNames(ctx context.Context) error {
	// A delete that began without the feature must commit before the search, or start again with it.
	if _, err := f.session.Seal(ctx); err != nil {
		return err
	}
	names, err := f.findKeptNames(ctx, f.pastDamage(f.db.Fence), func(n *schema.Inode) bool { return !n.Is(schema.IsCounted) })
	if err != nil {
		return err
	}
	return parallel.Each(names, maxTrashChanges, func(name schema.Inode) error {
		return f.unlessSkipped(f.run(ctx, func(tx *txn.Tx) error {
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
		}))
	})
}
