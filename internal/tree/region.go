package tree

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
)

// A leaf takes one CAS at a time, so a leaf that many sessions write is as good
// as a lock. Splitting it once they collide comes too late: the split takes a
// dozen round trips, during which they all wait, and merging undoes it as soon as
// the leaf is sparse. So the layers above say in advance where leaves should
// begin. Those leaves are made while nobody is waiting, and kept however empty.

// A Region says how to divide among leaves the keys that start with one byte.
// It bears only on speed, and any of its fields may be left out.
type Region struct {
	// Boundaries returns, in order, the keys at which this session should make
	// leaves begin.
	Boundaries func() [][]byte
	// Keeps reports whether the leaf that begins at low must not be merged away.
	Keeps func(m *cluster.Map, low []byte) bool
	// Unit is the length of a prefix. The records that share one are changed
	// together, so a split parts them only if they fill a leaf by themselves.
	Unit int
	// MoveCut returns the key at which to split a unit in place of the given one. That is
	// the same key, or that of the record before it if the two are best kept together.
	MoveCut func(cut []byte) []byte
	// Shared says that several sessions may write these leaves, and that the
	// boundaries spread them as well as can be. A lost race is then no reason to split.
	Shared bool
}

// Declare sets the region of the keys that start with prefix.
func (t *Tree) Declare(prefix byte, r Region) { t.regions[prefix].Store(&r) }

func (t *Tree) regionOf(key []byte) Region {
	if len(key) > 0 {
		if r := t.regions[key[0]].Load(); r != nil {
			return *r
		}
	}
	return Region{}
}

// IsShared reports whether key is in a Shared region.
func (t *Tree) IsShared(key []byte) bool { return t.regionOf(key).Shared }

// MakeBoundaries makes leaves begin wherever the regions ask.
func (t *Tree) MakeBoundaries(ctx context.Context) error {
	for prefix := range t.regions {
		r := t.regions[prefix].Load()
		if r == nil || r.Boundaries == nil {
			continue
		}
		if err := t.cutMany(ctx, r.Boundaries()); err != nil {
			return fmt.Errorf("divide the keys that start with %q: %w", byte(prefix), err)
		}
	}
	return nil
}

// cutMany is Cut for many keys. It first cuts at a few, so that the runs between
// those are in different leaves, and can be cut side by side.
func (t *Tree) cutMany(ctx context.Context, keys [][]byte) error {
	runs := slices.Collect(slices.Chunk(keys, maxPieces/2))
	firsts := make([][]byte, len(runs))
	for i, run := range runs {
		firsts[i] = run[0]
	}
	if err := t.Cut(ctx, firsts...); err != nil {
		return err
	}
	var cuts errgroup.Group
	for _, run := range runs {
		cuts.Go(func() error { return t.Cut(ctx, run[1:]...) })
	}
	return cuts.Wait()
}

func (t *Tree) keeps(m *cluster.Map, low []byte) bool {
	keeps := t.regionOf(low).Keeps
	return keeps != nil && keeps(m, low)
}
