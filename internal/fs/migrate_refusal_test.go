package fs

import (
	"errors"
	"testing"
	"testing/synctest"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

func TestAnUnreleasedFormatIsRefusedBehindManyEmptyFiles(t *testing.T) {
	const files, atOnce = 110_000, 100
	synctest.Test(t, func(t *testing.T) {
		session, _ := clustertest.New(t, clustertest.Options{Seed: 1}).Join(t)
		db, err := txn.Open(t.Context(), session, 64<<20)
		for first := Root; first < files && err == nil; first += atOnce {
			err = db.Run(t.Context(), func(tx *txn.Tx) error {
				for ino := first; ino < first+atOnce; ino++ {
					tx.Put(ino.Key(), []byte{1})
				}
				return nil
			})
		}
		if err == nil {
			err = db.Run(t.Context(), func(tx *txn.Tx) error {
				tx.Put(Ino(2*files).Numbered(schema.ChunkRecord, 0), []byte{1})
				return nil
			})
		}
		if err != nil {
			t.Fatal(err)
		}
		withoutFeatures := new(cluster.Map)
		if err := CheckFormat(t.Context(), withoutFeatures, db); !errors.Is(err, cluster.ErrFormatVersion) {
			t.Errorf("the first chunk has a key of the old kind, and the check says: %v", err)
		}
	})
}
