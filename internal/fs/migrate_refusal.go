package fs

import (
	"cmp"
	"context"
	"fmt"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// CheckFormat refuses a cluster that numbers the chunks of its files upwards. Some builds
// before commit ad61e82 did, under the same versions as this one. Its files would read as
// holes, and upkeep would free their data. All its chunks are numbered alike, so one tells.
//
// It comes before the features are enabled, and db must not have been given to Open, after which such chunks are malformed.
// Any number of empty files may come before that chunk, so ctx should have no deadline.
func CheckFormat(ctx context.Context, m *cluster.Map, db *txn.DB) error {
	// A cluster that has a feature was formatted by a later build, or has passed this check in its upgrade.
	if len(m.Features) > 0 {
		return nil
	}
	var refusal error
	inodes := []byte{keyspace.Inodes}
	err := db.Salvage(ctx, inodes, keyspace.End(inodes), func(key, _ []byte) bool {
		if len(key) != len(Root.ChunkKey(0)) || key[schema.InodeKeySize] != schema.ChunkRecord {
			return true
		}
		if schema.KeyNumber(key) < MaxFileSize/schema.ChunkSize {
			refusal = fmt.Errorf("%w: its files have the format of a build before commit ad61e82; copy the data out with that build, and format again",
				cluster.ErrFormatVersion)
		}
		return false
	}, func([]byte, error) {}) // Damage is for fsck to report.
	return cmp.Or(refusal, err)
}
