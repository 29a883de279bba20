package txn

import (
	"errors"
	"testing"
	"testing/synctest"

	"shoal/internal/cluster/clustertest"
)

// A rename reads a name, a rival removes both the name and its inode, and the
// rename's edit finds no inode. The true answer is that the name is gone.
func TestAnEditsRefusalWaitsForTheReadsToBeConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		must := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cluster := t.Context(), clustertest.New(t, clustertest.Options{})
		open := func() *DB {
			session, _ := cluster.Join(t)
			db, err := Open(ctx, session, 1<<20)
			must(err)
			return db
		}
		rival, inode, name := open(), []byte("inode"), []byte("name")
		setBoth := func(value []byte) {
			must(rival.Run(ctx, func(tx *Tx) error {
				tx.Put(inode, value)
				tx.Put(name, value)
				return nil
			}))
			synctest.Wait()
			must(rival.Settle(ctx, inode, []byte("z"), func(_, _ []byte) bool { return true }))
		}
		must(rival.tree.Cut(ctx, name))
		setBoth([]byte("there"))

		errNoName, errNoInode := errors.New("no name"), errors.New("no inode")
		err := open().Run(ctx, func(tx *Tx) error {
			tx.contended = true // so intents are placed in order, and the edit comes first
			tx.Edit(inode, func([]byte) ([]byte, error) { return nil, errNoInode })
			if tx.Get(name) == nil {
				return errNoName
			}
			setBoth(nil)
			return nil
		})
		if err != errNoName {
			t.Errorf("got %v", err)
		}
	})
}
