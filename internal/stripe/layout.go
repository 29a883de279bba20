package stripe

import (
	"slices"

	"shoal/internal/fabric"
)

// A batch is usually one tall stripe, in which a write of 1 MiB lies on two to four strips. That is the
// cheapest to read, but its reader must wait for just those enclosures: to decode one strip's part, it
// would have to fetch twenty. So a restore runs at the pace of the slowest enclosure.
//
// While enclosures are uneven, each such write therefore gets a flat stripe of its own. Its reader wants
// the whole of that, and can take the quickest k of its k+2 strips for nothing (quickest.go). The
// stripes of a batch have consecutive rows and one mask, so they still travel as one write to each drive.
//
//	          strip 0   strip 1   strip 2      P         Q
//	row 0   | aaaaaaa | aaabbbb | bb      | ....... | ....... |  the other writes, in one stripe
//	row 1   | ccccccc | ccccccc | ccccccc | ....... | ....... |  a flat stripe
//	row 2   | ccccccc | ccccccc | ccc     | ....... | ....... |
//	row 3   | ddddddd | ddddddd | ddddddd | ....... | ....... |  another
//	row 4   | ddddddd | ddddddd | ddd     | ....... | ....... |
//
// The price is about 4% of padding, and a message to every enclosure for each read. Both end when the
// segment is repacked for its holes. journal/design/restores.md has the figures.
const (
	// flatSize is the unit in which clients read long files, and at whose multiples they do.
	flatSize = 1 << 20
	// Enclosures are uneven while stripes skip minUnevenSkips of them on average. The holes then cost more than the padding.
	minUnevenSkips = 1
	// That average is taken over about unevenMemory bytes. It outlasts a lull, so that the next checkpoint begins by it.
	unevenMemory = 16 << 20
)

// noteSkips takes a batch into the average.
func (a *appender) noteSkips(b *batch) {
	weight := float64(b.bytes) / float64(b.bytes+unevenMemory)
	a.meanSkips += weight * (float64(b.band.skipped.count()) - a.meanSkips)
}

// flatRoom returns the bytes of the rows that p would take as a flat stripe, or 0 if it should not be one.
func (a *appender) flatRoom(c columns, p part) int {
	if a.meanSkips < minUnevenSkips || p.length != flatSize || p.fileOffset()%flatSize != 0 {
		return 0
	}
	return divideUp(flatSize, c.rowBytes()) * c.rowBytes()
}

// layOut gives the batch its stripes, from a row on: one for the shared parts, and one for each flat part.
func (b *batch) layOut(c columns, row int, shared, flat []part) {
	b.band = band{c, rowRange{row, row}}
	sortByFile(shared)
	b.parts = slices.Concat(shared, flat)
	strips := make([][][]byte, c.dataStrips())
	if len(shared) > 0 {
		b.addStripe(shared, strips)
	}
	for i := range flat {
		b.addStripe(flat[i:i+1], strips)
	}
	b.sources = slices.Concat(strips...)
}

// addStripe gives some parts the batch's next rows. It appends their bytes, and padding, to each data strip.
func (b *batch) addStripe(parts []part, strips [][][]byte) {
	var data cursor
	bytes := 0
	for _, p := range parts {
		data.rest = append(data.rest, p.data[p.skip:][:p.length])
		bytes += p.length
	}
	rows := divideUp(bytes, b.band.rowBytes())
	ref := Ref{Segment: b.seg.id, Row: uint32(b.band.rows.end), Rows: uint32(rows), Skipped: uint32(b.band.skipped)}
	b.band.rows.end += rows
	for _, p := range parts {
		ref = ref.Slice(ref.Length, uint32(p.length))
		b.pieces = append(b.pieces, Piece{File: p.file, Offset: p.fileOffset(), Ref: ref})
	}
	for i := range strips {
		strips[i] = data.appendPadded(strips[i], rows*b.seg.tier().payloadSize())
	}
}

// appendPadded appends the next so many bytes to pieces, with zeros for any that are missing.
func (c *cursor) appendPadded(pieces [][]byte, bytes int) [][]byte {
	for bytes > 0 {
		piece := c.next(bytes)
		if len(piece) == 0 {
			piece = fabric.Zeros(bytes)
		}
		pieces = append(pieces, piece)
		bytes -= len(piece)
	}
	return pieces
}
