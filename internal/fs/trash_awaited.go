package fs

import (
	"context"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
)

// IsAnyRemovalAwaited reports whether clients may depend on some removed tree's being taken apart now.
//
// The next checkpoint is often saved into the room of the one that has just been removed. It may need that room if
// its project has a quota, or if the cluster could not hold its contents twice. And a bucket's remover waits for the end.
func (f *FS) IsAnyRemovalAwaited(ctx context.Context) (bool, error) {
	// With more removals than this, they are behind in any case.
	const maxExamined = 32
	var tops []Ino
	var isAwaited bool
	prefix := []byte{keyspace.Removals}
	err := f.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		top := parseRemovalKey(key)
		tops = append(tops, top)
		isAwaited = f.room.isHalfFull.Load() || decodeRemoval(top, value).isOfBucket || len(tops) > maxExamined
		return !isAwaited
	})
	if err != nil || isAwaited {
		return isAwaited, translate(err)
	}
	inodes, err := readInodes(f.db.View(ctx), tops)
	hasQuota := func(n schema.Inode) bool { return f.ledger.Recall(project.ID(n.Project)).Quota > 0 }
	return slices.ContainsFunc(inodes, hasQuota), translate(err)
}
