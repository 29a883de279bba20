package fs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// Index returns the namespace as the data layer's upkeep sees it.
func (f *FS) Index() stripe.Index { return index{f} }

type index struct{ *FS }

// maxLookups is high because the lookups in one leaf share its reads, and a leaf holds dozens of small files.
const maxLookups = 128

func pieceEnd(p stripe.Piece) int64 { return p.Offset + int64(p.Ref.Length) }

func (x index) Live(ctx context.Context, pieces []stripe.Piece) ([]stripe.Piece, error) {
	const nearby = 16 * schema.ChunkSize // pieces this close are likely in one leaf
	pieces = slices.SortedFunc(slices.Values(pieces), func(a, b stripe.Piece) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
	})
	live := make([][]stripe.Piece, len(pieces))
	var lookups errgroup.Group
	lookups.SetLimit(maxLookups)
	for start := 0; start < len(pieces); {
		first, end, to := start, start+1, pieceEnd(pieces[start])
		for ; end < len(pieces) && pieces[end].File == pieces[first].File && pieces[end].Offset < to+nearby; end++ {
			to = max(to, pieceEnd(pieces[end]))
		}
		lookups.Go(func() (err error) {
			live[first], err = x.liveInFile(ctx, pieces[first:end], to)
			return err
		})
		start = end
	}
	err := lookups.Wait()
	return slices.Concat(live...), err
}

// liveInFile returns what a file's chunks, or any versions of those, point at of some pieces.
func (x index) liveInFile(ctx context.Context, pieces []stripe.Piece, to int64) (live []stripe.Piece, err error) {
	chunks := map[int64][]schema.Extents{}
	first, end := Ino(pieces[0].File).ChunkSpan(pieces[0].Offset, to)
	err = x.db.SettleVersions(ctx, first, end, func(v txn.Version) bool {
		start := schema.KeyOffset(v.Key)
		chunks[start] = append(chunks[start], extentsOfVersion(v))
		return true
	})
	for _, p := range pieces {
		var used schema.Extents
		for start := schema.ChunkStart(p.Offset); start < pieceEnd(p); start += schema.ChunkSize {
			used = used.Join(usedBy(chunks[start], p)...)
		}
		for _, e := range used {
			live = append(live, stripe.Piece{File: p.File, Offset: e.Offset, Ref: e.Ref})
		}
	}
	return live, err
}

func (x index) LiveInSpans(ctx context.Context, id stripe.SegmentID, spans []stripe.FileSpan) (live []stripe.Piece, _ error) {
	var mu sync.Mutex
	err := parallel.Each(spans, maxLookups, func(s stripe.FileSpan) error {
		first, end := Ino(s.File).ChunkSpan(s.From, s.To)
		return x.db.SettleVersions(ctx, first, end, func(v txn.Version) bool {
			stored := extentsOfVersion(v).Stored()
			mu.Lock()
			defer mu.Unlock()
			for _, e := range stored {
				if e.Ref.Segment == id {
					live = append(live, stripe.Piece{File: s.File, Offset: e.Offset, Ref: e.Ref})
				}
			}
			return true
		})
	})
	return live, err
}

// usedBy returns the parts of p that any of the lists points at.
func usedBy(lists []schema.Extents, p stripe.Piece) (used schema.Extents) {
	pointsElsewhere := func(e schema.Extent) bool { return !e.PointsInto(p) }
	for _, list := range lists {
		used = used.Overlay(slices.DeleteFunc(list.Within(p.Offset, pieceEnd(p)), pointsElsewhere))
	}
	return used
}

func (x index) Move(ctx context.Context, from stripe.Piece, to stripe.Ref) error {
	var keys [][]byte
	for start := schema.ChunkStart(from.Offset); start < pieceEnd(from); start += schema.ChunkSize {
		keys = append(keys, Ino(from.File).ChunkKey(start))
	}
	slices.Reverse(keys)
	target := schema.Extent{Offset: from.Offset, Ref: to}
	moved, all := make([]schema.Extents, len(keys)), schema.Extents(nil)
	err := x.byLeaf(ctx, keys, func(m *mutation, i int) error {
		m.InPlace(keys[i])
		m.repointChunk(keys[i], func(list schema.Extents) ([]byte, error) {
			moved[i] = list.Repointed(from, to)
			value := list.Overlay(moved[i]).EncodeChunk()
			if len(value) > txn.MaxValue {
				return nil, prerequisite(func() error { return x.defragment(ctx, Ino(from.File), schema.KeyOffset(keys[i])) })
			}
			return value, nil
		})
		return nil
	}, func(i int) { all = append(all, moved[i]...) })
	slices.SortFunc(all, func(a, b schema.Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	if err == nil {
		var inVersions schema.Extents
		inVersions, err = x.moveVersions(ctx, from, to)
		all = all.Overlay(inVersions)
	}
	x.release(schema.Extents{target}.Without(all))
	if err != nil {
		return fmt.Errorf("move extents of inode %#x: %w", from.File, err)
	}
	return nil
}
