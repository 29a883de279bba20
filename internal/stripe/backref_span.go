package stripe

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
)

// An exact back-reference would cost every small write a swap, which is as dear as storing its bytes.
// So a segment of the buffer only records which spans of which files it holds bytes for. A record then
// serves all the later writes into that span. Upkeep asks the Index what the span points at.
//
// Files that are made together have neighbouring numbers. Once two of a group have been written
// into a segment, one record stands for the first span of them all.
//
//	key    | BackRefs | segment | 0xff | file | number of the span, or wholeGroup |
//	value  | version |
const (
	// spanBytes is about as much of a file as one leaf describes.
	spanBytes     = 16 << 20
	filesPerGroup = 64
	wholeGroup    = math.MaxUint64
	// spanMarker sorts after the row of every exact back-reference.
	spanMarker     = 0xff
	spanMarkerAt   = 1 + 8
	spanRefVersion = 1
)

// A FileSpan is the bytes of a file in [From, To).
type FileSpan struct {
	File     uint64
	From, To int64
}

type spanRef struct{ file, number uint64 }

func groupOf(file uint64) spanRef { return spanRef{file - file%filesPerGroup, wholeGroup} }

// spanRefsOf returns those that a piece needs, unless its group has one.
func spanRefsOf(p Piece) (refs []spanRef) {
	for number := p.Offset / spanBytes; number*spanBytes < p.end(); number++ {
		refs = append(refs, spanRef{p.File, uint64(number)})
	}
	return refs
}

func spanRefPrefix(id SegmentID) codec.Writer { return backRefPrefix(id).Byte(spanMarker) }

func (r spanRef) key(id SegmentID) []byte { return spanRefPrefix(id).Word(r.file).Word(r.number) }

func isSpanRef(key []byte) bool {
	return len(key) > spanMarkerAt && key[spanMarkerAt] == spanMarker
}

func decodeSpanRef(key, value []byte) (spanRef, error) {
	k := codec.NewReader(key[spanMarkerAt+1:])
	ref := spanRef{k.Word(), k.Word()}
	isInRange := ref.number == wholeGroup || ref.number < math.MaxInt64/spanBytes
	if k.End() != nil || !isInRange || !slices.Equal(value, []byte{spanRefVersion}) {
		return spanRef{}, fmt.Errorf("back-reference %x: %w", key, codec.ErrMalformed)
	}
	return ref, nil
}

// recordedSpans are the records that an open segment is known to have. Its appender's mutex guards them.
type recordedSpans struct {
	refs map[spanRef]bool
	// begunGroups have a file whose first span is among those.
	begunGroups map[spanRef]bool
}

// lackedBy returns the records that must be written for some pieces.
func (known *recordedSpans) lackedBy(pieces []Piece) []spanRef {
	var planned recordedSpans
	var lacked []spanRef
	for _, p := range pieces {
		group := groupOf(p.File)
		for _, ref := range spanRefsOf(p) {
			if known.has(ref) || planned.has(ref) {
				continue
			}
			if ref.number == 0 && (known.begunGroups[group] || planned.begunGroups[group]) {
				ref = group
			}
			planned.add(ref)
			lacked = append(lacked, ref)
		}
	}
	return lacked
}

func (known *recordedSpans) has(ref spanRef) bool {
	return known.refs[ref] || (ref.number == 0 && known.refs[groupOf(ref.file)])
}

func (known *recordedSpans) add(refs ...spanRef) {
	if known.refs == nil {
		*known = recordedSpans{map[spanRef]bool{}, map[spanRef]bool{}}
	}
	for _, ref := range refs {
		known.refs[ref] = true
		if ref.number == 0 {
			known.begunGroups[groupOf(ref.file)] = true
		}
	}
}

// recordPieces gives the pieces of a stripe their back-references, of whichever kind suits the tier.
func (a *appender) recordPieces(ctx context.Context, seg *openSegment, pieces []Piece) error {
	if a.tier != buffer {
		return a.store.putBackRefs(ctx, joinPieces(pieces))
	}
	a.mu.Lock()
	lacked := seg.spansRecorded.lackedBy(pieces)
	a.mu.Unlock()
	if len(lacked) == 0 {
		return nil
	}
	err := parallel.Each(lacked, len(lacked), func(ref spanRef) error {
		return a.store.put(ctx, ref.key(seg.id), []byte{spanRefVersion})
	})
	if err == nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		seg.spansRecorded.add(lacked...)
	}
	return err
}

// spansWritten returns, in order, the spans that a segment holds bytes for.
func spansWritten(ctx context.Context, scan scanner, id SegmentID) ([]FileSpan, error) {
	spans := map[FileSpan]bool{}
	var malformed error
	err := scan(ctx, spanRefPrefix(id), keyspace.End(backRefPrefix(id)), func(key, value []byte) bool {
		var ref spanRef
		ref, malformed = decodeSpanRef(key, value)
		files, from := uint64(1), int64(ref.number)*spanBytes
		if ref.number == wholeGroup {
			files, from = filesPerGroup, 0
		}
		for i := range files {
			spans[FileSpan{ref.file + i, from, from + spanBytes}] = true
		}
		return malformed == nil
	})
	byPlace := func(a, b FileSpan) int { return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.From, b.From)) }
	return slices.SortedFunc(maps.Keys(spans), byPlace), cmp.Or(err, malformed)
}

// liveInSpans returns what files point at of the bytes that a segment holds for spans. They may overlap.
func (s *Store) liveInSpans(ctx context.Context, index Index, id SegmentID) (live []Piece, _ error) {
	spans, err := spansWritten(ctx, s.db.Scan, id)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(spans, maxLivePieces) {
		used, err := index.LiveInSpans(ctx, id, some)
		if err != nil {
			return nil, err
		}
		live = append(live, used...)
		noteProgress(ctx)
	}
	return live, nil
}

// hasSpanRefs reports whether a piece has all the records that it needs.
func (s *Store) hasSpanRefs(ctx context.Context, p Piece) (bool, error) {
	for _, ref := range spanRefsOf(p) {
		value, err := s.db.Get(ctx, ref.key(p.Ref.Segment))
		if value == nil && err == nil && ref.number == 0 {
			value, err = s.db.Get(ctx, groupOf(p.File).key(p.Ref.Segment))
		}
		if value == nil {
			return false, err
		}
	}
	return true, nil
}

// withoutOverlaps sorts the pieces of one segment by their places in it, and makes one of those
// that overlap or adjoin there and in their file. Several versions of a chunk may point at the same bytes.
func withoutOverlaps(pieces []Piece) (merged []Piece) {
	slices.SortFunc(pieces, func(a, b Piece) int {
		return cmp.Or(cmp.Compare(a.Ref.Row, b.Ref.Row), cmp.Compare(a.Ref.Offset, b.Ref.Offset))
	})
	for _, p := range pieces {
		if last := len(merged) - 1; last >= 0 && merged[last].leadsInto(p) {
			merged[last].Ref.Length = uint32(max(merged[last].end(), p.end()) - merged[last].Offset)
		} else {
			merged = append(merged, p)
		}
	}
	return merged
}

// leadsInto reports whether next, which starts no earlier, is the same run of a file's bytes as p.
func (p Piece) leadsInto(next Piece) bool {
	isAligned := int64(next.Ref.Offset)-int64(p.Ref.Offset) == next.Offset-p.Offset
	return p.File == next.File && p.Ref.SameStripe(next.Ref) && isAligned && next.Offset <= p.end()
}
