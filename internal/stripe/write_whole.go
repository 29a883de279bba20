package stripe

import (
	"cmp"
	"context"
	"slices"
)

// An import has hundreds of whole files to store at once, so they fill stripes by themselves. The buffer would only cost
// the small ones three copies and a move. And no sample need cross the end of a strip, which would cost each of its reads
// a second drive: with so many to choose from, the strips can be filled to nearly the same height.
//
//	          strip 0   strip 1   strip 2      P         Q
//	row 0   | aaaaaaa | bbbbbbb | ccccccc | ....... | ....... |
//	row 1   | aaaaaaa | bbbbeee | ccddddd | ....... | ....... |
//	row 2   | aaafff  | eeee    | ddddd   | ....... | ....... |
//
// journal/design/import.md has the figures.

const (
	// At most one byte in minBytesPerPadding of such a stripe is padding.
	minBytesPerPadding = 8
	// At most one row in minRowsPerUnused is left at the end of a segment.
	minRowsPerUnused = 16
)

// WriteAmongMany is WriteInBurst for all the bytes of a file, however few, while many more files are on their way.
func (s *Store) WriteAmongMany(ctx context.Context, file uint64, data []byte, enough int) (Written, error) {
	if len(data) == 0 || len(data) >= maxSample {
		return s.Write(ctx, file, 0, data)
	}
	r := s.large.newRequest(file, 0, data)
	r.isAmongMany = true
	return s.writeInBurst(ctx, r, enough)
}

func (p part) mayBePacked() bool { return p.isAmongMany && !p.ended && p.length == len(p.data) }

// A packing gives each of some parts of the queue, by their indexes, to one data strip.
type packing struct {
	strips [][]int
	rows   int
}

// pack returns no rows if the queue has no sample to spare a drive, or would leave too much padding.
// The parts that it leaves out go in a later stripe. The oldest is never among those.
func pack(queue []part, dataStrips, maxRows, rowHeight int) packing {
	if !queue[0].mayBePacked() {
		return packing{}
	}
	var candidates []int
	bytes, hasSample := 0, false
	for i, p := range queue {
		if p.mayBePacked() && bytes < dataStrips*maxRows*rowHeight {
			candidates = append(candidates, i)
			bytes += p.length
			hasSample = hasSample || p.isSample()
		}
	}
	limit := min(divideUp(bytes, dataStrips*rowHeight), maxRows) * rowHeight
	if !hasSample || queue[0].length > limit {
		return packing{}
	}
	// The longest go first, each to the lowest strip, so that the shortest are left to level them.
	slices.SortStableFunc(candidates[1:], func(i, j int) int { return cmp.Compare(queue[j].length, queue[i].length) })
	strips, heights, packed := make([][]int, dataStrips), make([]int, dataStrips), 0
	for _, i := range candidates {
		lowest := slices.Index(heights, slices.Min(heights))
		if length := queue[i].length; heights[lowest]+length <= limit {
			strips[lowest] = append(strips[lowest], i)
			heights[lowest] += length
			packed += length
		}
	}
	rows := divideUp(slices.Max(heights), rowHeight)
	if size := rows * rowHeight * dataStrips; size-packed > size/minBytesPerPadding {
		return packing{}
	}
	return packing{strips, rows}
}

// takePacked gives an empty batch a stripe in which each part lies on one strip, and reports whether it could.
// If the rest of the segment is too low for the oldest sample, the batch stays empty, which ends the segment.
func (a *appender) takePacked(b *batch, c columns) bool {
	seg, rowHeight := b.seg, a.tier.payloadSize()
	if a.isShortOfRoom {
		return false
	}
	rowsLeft, oldest := seg.rows-seg.next, a.queue[0]
	plan := pack(a.queue, c.dataStrips(), min(a.fullBatch(seg)/seg.rowBytes(), rowsLeft, a.tier.maxRows()), rowHeight)
	endsSegment := oldest.mayBePacked() && oldest.isSample() && oldest.length > rowsLeft*rowHeight && rowsLeft <= seg.rows/minRowsPerUnused
	if plan.rows == 0 && !endsSegment {
		return false
	}
	b.band = band{c, rowRange{seg.next, seg.next + plan.rows}}
	stripe := Ref{Segment: seg.id, Row: uint32(seg.next), Rows: uint32(plan.rows), Skipped: uint32(c.skipped)}
	for strip, indexes := range plan.strips {
		slices.Sort(indexes)
		var data cursor
		at := strip * plan.rows * rowHeight
		for _, i := range indexes {
			p := a.queue[i]
			a.queue[i] = part{}
			p.batches = append(p.batches, b)
			b.parts = append(b.parts, p)
			b.pieces = append(b.pieces, Piece{File: p.file, Ref: stripe.Slice(uint32(at), uint32(p.length))})
			data.rest = append(data.rest, p.data)
			b.bytes += p.length
			at += p.length
		}
		b.sources = data.appendPadded(b.sources, plan.rows*rowHeight)
	}
	a.queue = slices.DeleteFunc(a.queue, func(p part) bool { return p.request == nil })
	return true
}
