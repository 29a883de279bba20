package fs

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// Index returns the namespace as the data layer's upkeep sees it.
func (f *FS) Index() stripe.Index { return index{f} }

type index struct{ *FS }

// maxLookups bounds the leaves that are read at once.
const maxLookups = 128

func pieceEnd(p stripe.Piece) int64 { return p.Offset + int64(p.Ref.Length) }

func chunksOf(file uint64, from, to int64) txn.Range {
	first, end := Ino(file).ChunkSpan(from, to)
	return txn.Range{From: first, To: end}
}

func (x index) Live(ctx context.Context, pieces []stripe.Piece) (live []stripe.Piece, _ error) {
	const nearby = 16 * schema.ChunkSize // pieces this close are likely in one leaf
	pieces = slices.SortedFunc(slices.Values(pieces), func(a, b stripe.Piece) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Offset, b.Offset))
	})
	var groups [][]stripe.Piece
	var ranges []txn.Range
	for first := 0; first < len(pieces); {
		end, to := first+1, pieceEnd(pieces[first])
		for ; end < len(pieces) && pieces[end].File == pieces[first].File && pieces[end].Offset < to+nearby; end++ {
			to = max(to, pieceEnd(pieces[end]))
		}
		groups = append(groups, pieces[first:end])
		ranges = append(ranges, chunksOf(pieces[first].File, pieces[first].Offset, to))
		first = end
	}
	versions := make([][]txn.Version, len(groups))
	err := x.db.SettleVersionsOfEach(ctx, ranges, maxLookups, func(i int, v txn.Version) { versions[i] = append(versions[i], v) })
	for i, group := range groups {
		live = append(live, liveIn(versions[i], group)...)
	}
	return live, err
}

// liveIn returns what some versions of a file's chunks point at of its pieces.
func liveIn(versions []txn.Version, pieces []stripe.Piece) (live []stripe.Piece) {
	chunks := map[int64][]schema.Extents{}
	for _, v := range versions {
		start := schema.KeyOffset(v.Key)
		chunks[start] = append(chunks[start], extentsOfVersion(v))
	}
	for _, p := range pieces {
		var used schema.Extents
		for start := schema.ChunkStart(p.Offset); start < pieceEnd(p); start += schema.ChunkSize {
			used = used.Join(usedBy(chunks[start], p)...)
		}
		for _, e := range used {
			live = append(live, stripe.Piece{File: p.File, Offset: e.Offset, Ref: e.Ref})
		}
	}
	return live
}

func (x index) LiveInSpans(ctx context.Context, id stripe.SegmentID, spans []stripe.FileSpan) ([]stripe.Piece, error) {
	ranges := make([]txn.Range, len(spans))
	for i, s := range spans {
		ranges[i] = chunksOf(s.File, s.From, s.To)
	}
	live := make([][]stripe.Piece, len(spans))
	err := x.db.SettleVersionsOfEach(ctx, ranges, maxLookups, func(i int, v txn.Version) {
		for _, e := range extentsOfVersion(v).Stored() {
			if e.Ref.Segment == id {
				live[i] = append(live[i], stripe.Piece{File: spans[i].File, Offset: e.Offset, Ref: e.Ref})
			}
		}
	})
	return slices.Concat(live...), err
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
