package fsck_test

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// Each inode is lost in turn. The file whose count is missing has a later number, so every scan meets the loss first.
func TestAMigrationGoesPastALostPageOnlyIfItIsTold(t *testing.T) {
	for name, lost := range map[string]func(*scene) fs.Ino{
		"a directory in the project": func(s *scene) fs.Ino { return s.e },
		"a directory outside":        func(s *scene) fs.Ino { return s.other },
		"another file":               func(s *scene) fs.Ino { return s.f },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				s, ctx := newScene(w), w.Context()
				file, _, err := s.Create(ctx, root, s.d, "linked", fs.Spec{Kind: fs.Regular})
				w.Must(err)
				_, _, err = s.Link(ctx, root, file.Ino, fs.Root, "outside")
				w.Must(err)
				_, err = s.AddProject(ctx, "/d", func(*project.Settings) {})
				w.Must(err)
				w.Must(s.DB.Run(ctx, func(tx *txn.Tx) error {
					n := schema.DecodeInode(file.Ino, tx.Get(file.Ino.Key()))
					n.NamesOutside = 0 // as early builds left it
					tx.Put(file.Ino.Key(), n.Encode())
					return nil
				}))
				s.rotPage(s.isolate(lost(s)), 3)
				time.Sleep(time.Second)

				migrator := w.Start() // with no hints
				if err := migrator.Migrate(ctx); !errors.Is(err, fs.ErrDamaged) {
					t.Errorf("the migration ended with %v", err)
				}
				w.Must(migrator.MigratePastDamage(ctx))
				value, err := migrator.DB.Get(ctx, file.Ino.Key())
				if w.Must(err); schema.DecodeInode(file.Ino, value).NamesOutside != 1 {
					t.Error("the file that is whole has not been migrated")
				}
			})
		})
	}
}
