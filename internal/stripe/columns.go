package stripe

import (
	"context"
	"fmt"
	"iter"

	"shoal/internal/cluster"
	"shoal/internal/codec"
)

// A stripe need not use every strip of its segment. It may skip some, and is then coded k+2
// over the rest, in their order. So the last two that it uses hold its parity. Its rows of a
// skipped strip are a hole, which holds whatever was there before.
//
//	          strip 0   strip 1   strip 2   strip 3   strip 4
//	row 0   | aaaaaaa | aaabbbb | bbccccc | P...... | Q...... |  skips nothing
//	row 1   | ddddddd |  (hole) | ddddeee | P...... | Q...... |  skips strip 1
//	row 2   | fffffff | ffffggg | P...... | Q...... |  (hole) |  skips strip 4
//
// The set of skipped strips is the stripe's mask. It is chosen before anything is sent
// (backlog.go), and stored in every Ref and back-reference of the stripe. Three rules keep this safe:
//
//  1. A block's checksum is seeded with the mask, and with its strip's number in the segment. So
//     whoever is wrong about a mask finds no sound block, and cannot decode 21+2 as if it were 22+2.
//  2. A mask comes from a Ref or a back-reference, and is never inferred from blocks. So a bad
//     block outside the mask is rot, and nothing inside it is ever read or written.
//  3. No strip of an open segment that may skip is recorded as verified or moved. Fencing the owner
//     does not stop its back-references. So a mender may pass over rows whose mask has yet to arrive,
//     and the owner then ack them. See mender.conclude.
//
// The type columns keeps the first two rules: there is no other way to a seal or a grid.

// columns are the strips of a segment that some of its rows use.
type columns struct {
	seg     *segment
	skipped stripSet
}

// columnsOf returns those of the stripe that ref lies in.
func (seg *segment) columnsOf(ref Ref) columns { return columns{seg, stripSet(ref.Skipped)} }

func (c columns) used() stripSet  { return c.seg.allStrips() &^ c.skipped }
func (c columns) dataStrips() int { return c.used().count() - parityStrips }
func (c columns) rowBytes() int   { return c.dataStrips() * c.seg.tier().payloadSize() }

// arePossible reports whether a stripe of the segment could have these columns.
func (c columns) arePossible() bool {
	if c.skipped == 0 {
		return true
	}
	return c.seg.tier() == bulk && c.skipped&^c.seg.allStrips() == 0 && c.used().count() >= minWidth
}

// strips yields the place in the code of each strip that is used, and its number in the segment.
func (c columns) strips() iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for shard := range c.used().count() {
			if !yield(shard, c.used().nth(shard)) {
				return
			}
		}
	}
}

// parity returns the two strips that hold it.
func (c columns) parity() stripSet {
	return c.used() &^ (1<<c.used().nth(c.dataStrips()) - 1)
}

func (c columns) data() stripSet { return c.used() &^ c.parity() }

// yields reports whether some blocks of a row are enough to give a strip's.
func (c columns) yields(have stripSet, strip int) bool {
	return have.has(strip) || (have&c.used()).count() >= c.dataStrips()
}

// seal differs for any two masks, since multiplying by an odd number is a bijection.
func (c columns) seal(m *cluster.Map) seal {
	const odd = 0x9e3779b1
	return seal(scatter(scatter(m.ID)^uint64(c.seg.id))) ^ seal(c.skipped)*odd
}

// A band is consecutive rows of a segment that use the same columns.
type band struct {
	columns
	rows rowRange
}

// holes counts the band's blocks in the strips that it skips.
func (b band) holes() int { return b.rows.count() * b.skipped.count() }

// bands returns those of all a segment's rows, in order. Those of an open segment may be out of date: see rule 3.
func (s *Store) bands(ctx context.Context, seg *segment) ([]band, error) {
	if !seg.maySkip {
		return seg.bandsOf(nil)
	}
	written, err := s.written(ctx, seg.id)
	if err != nil {
		return nil, err
	}
	return seg.bandsOf(written)
}

// bandsOf is bands, given the segment's back-references. Rows that have
// none were not acked, and are taken to use every strip.
func (seg *segment) bandsOf(written []Piece) (bands []band, _ error) {
	end := 0
	extend := func(c columns, to int) {
		to = min(to, seg.rows)
		switch last := len(bands) - 1; {
		case to <= end:
			return
		case last >= 0 && bands[last].columns == c:
			bands[last].rows.end = to
		default:
			bands = append(bands, band{c, rowRange{end, to}})
		}
		end = to
	}
	var previous Ref
	for _, p := range written {
		c := seg.columnsOf(p.Ref)
		disagrees := p.Ref.rows().overlaps(previous.rows()) && p.Ref.Skipped != previous.Skipped
		if disagrees || !c.arePossible() {
			return nil, fmt.Errorf("mask of row %d of segment %v: %w", p.Ref.Row, seg.id, codec.ErrMalformed)
		}
		extend(columns{seg: seg}, p.Ref.rows().first)
		extend(c, p.Ref.rows().end)
		previous = p.Ref
	}
	extend(columns{seg: seg}, seg.rows)
	return bands, nil
}

// gridBands cuts the part of bands that lies within some rows into bands that fit a grid.
func gridBands(bands []band, within rowRange) iter.Seq[band] {
	return func(yield func(band) bool) {
		for _, b := range bands {
			t := b.seg.tier()
			step := min(maxGridBytes/(len(b.seg.strips)*t.blockSize()), t.maxRows())
			end := min(b.rows.end, within.end)
			for first := max(b.rows.first, within.first); first < end; first += step {
				if !yield(band{b.columns, rowRange{first, min(first+step, end)}}) {
					return
				}
			}
		}
	}
}

// mayGainMasks reports whether the segment's back-references may yet give more masks for acked rows.
func (seg *segment) mayGainMasks() bool { return seg.state == open && seg.maySkip }

// noteClosed is for whoever closes the segment, and knows all that can have been acked in it.
func (seg *segment) noteClosed(rows, holes int) {
	seg.state = closed
	seg.rows = rows
	seg.holes = holes
	seg.maySkip = holes > 0
}
