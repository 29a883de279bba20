package fs

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"shoal/internal/parallel"
)

// maxPruningsAtOnce bounds the directories that a batch prunes side by side.
const maxPruningsAtOnce = 64

// A DeleteBatch is the deletes of one request, which may run side by side.
//
// The last keys of a directory go together, and each finds it empty. If each then pruned it, each
// would fence all its lanes. So the batch prunes a directory once, when all its keys have gone.
type DeleteBatch struct {
	f      *FS
	bucket string

	mu  sync.Mutex
	due map[pruningOf]pruning
}

// Prunings with the same pruningOf would do the same work.
type pruningOf struct {
	dir  Ino
	path string
	// isNamed says that the deleted key is the directory's own.
	isNamed bool
	// isRepeated says that the key had gone already: see finishPruning.
	isRepeated bool
}

type pruning struct {
	// deleted is when a key went that had gone already. The latest one allows the most.
	deleted Time
	run     func() error
}

// NewDeleteBatch starts a batch. Its request must not be answered before Prune has returned.
func (f *FS) NewDeleteBatch(bucket string) *DeleteBatch {
	return &DeleteBatch{f: f, bucket: bucket, due: map[pruningOf]pruning{}}
}

// Delete is FS.Delete, but leaves the directories to Prune.
func (b *DeleteBatch) Delete(ctx context.Context, c Caller, key string, cond Condition) error {
	return b.f.delete(ctx, c, b.bucket, key, cond, b, nil)
}

// Prune removes the directories that only the deleted keys implied. It must
// follow every Delete, while their contexts last.
//
// A directory that is not implied goes only by the pruning of its own key, and only if it is
// empty by then. So those prunings come after the others, and the deepest come first.
func (b *DeleteBatch) Prune() (err error) {
	var implied []pruning
	namedAtDepth := map[int][]pruning{}
	for of, p := range b.due {
		if depth := strings.Count(of.path, "/"); of.isNamed {
			namedAtDepth[depth] = append(namedAtDepth[depth], p)
		} else {
			implied = append(implied, p)
		}
	}
	run := func(p pruning) error { return p.run() }
	err = parallel.Each(implied, maxPruningsAtOnce, run)
	for _, depth := range slices.Backward(slices.Sorted(maps.Keys(namedAtDepth))) {
		err = cmp.Or(err, parallel.Each(namedAtDepth[depth], maxPruningsAtOnce, run))
	}
	return err
}

// pruneOnce has Prune call run, or its like for another key. With no batch, it calls run now.
// tombstone is nil unless the key had gone already.
func (b *DeleteBatch) pruneOnce(t trail, p path, tombstone *slot, run func() error) error {
	if b == nil {
		return run()
	}
	of := pruningOf{dir: t.last(), path: strings.Join(p.dirs[:len(t.dirs)-1], "/")}
	next := pruning{run: run}
	if tombstone == nil {
		of.isNamed = p.name == ""
	} else {
		of.isRepeated = true
		next.deleted = tombstone.Written
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if next.deleted >= b.due[of].deleted {
		b.due[of] = next
	}
	return nil
}
