package stripe

import (
	"context"
	"encoding/binary"

	"shoal/internal/bufpool"
	"shoal/internal/cluster"
	"shoal/internal/crc32c"
	"shoal/internal/fabric"
)

// A bulk stripe is checksummed, encoded and sent from its writers' own memory. Only its
// parity and its checksums need any more. A writer that leaves while the stripe is still
// on its way recalls the loans, which then get a copy: see request.takeDataBack.

// writeStripe succeeds only when every strip is durable.
func (s *Store) writeStripe(ctx context.Context, b *batch) error {
	seg, m := b.seg, s.session.Map()
	ops := make([]cluster.Op, b.band.used().count())
	for shard, strip := range b.band.strips() {
		ops[shard] = seg.strips[strip].write(m, seg.tier(), appending, b.band.rows.first, nil)
		ops[shard].MayLandLate = seg.tier() == bulk
	}
	encode := b.lendTo
	if seg.tier() == buffer {
		encode = b.copyInto
	}
	free := encode(m, ops)
	defer free()
	b.encoding.Done()
	paddingBytes.Add(float64(b.band.rows.count()*b.band.rowBytes() - b.bytes))
	return s.sendStripe(ctx, m, b, ops)
}

// copyInto gives each op a copy of its strip. The caller must free those when the ops are done.
func (b *batch) copyInto(m *cluster.Map, ops []cluster.Op) (free func()) {
	g := newGrid(m, b.band)
	g.fill(b.sources)
	g.encode()
	for shard, strip := range g.strips() {
		ops[shard].Patches[0].Data = g.blocks(strip, g.rows)
	}
	return g.free
}

// lendTo is copyInto, but gives the ops loans.
func (b *batch) lendTo(m *cluster.Map, ops []cluster.Op) (free func()) {
	parity := bufpool.Borrow(parityStrips * b.band.rows.count() * fabric.PayloadSize)
	b.loans = encodeInPlace(m, b.band, b.sources, *parity)
	for i := range ops {
		ops[i].Patches[0].Loan = b.loans[i]
	}
	return func() {
		for _, loan := range b.loans {
			loan.End()
		}
		bufpool.Recycle(parity)
	}
}

// takeDataBack returns when no stripe will read the data of a request that has ended. It waits for no drive.
func (r *request) takeDataBack() {
	for _, b := range r.batches {
		b.encoding.Wait()
		for _, loan := range b.loans {
			loan.Recall()
		}
	}
	r.batches = nil
}

// A tile is so many rows. Their checksums bring them into the cache, where the coder then finds them.
const tileRows = 8

// encodeInPlace returns the strips of a bulk stripe that holds the concatenation of sources, and
// padding. They have the same bytes as a grid's after fill and encode. It overwrites parity.
func encodeInPlace(m *cluster.Map, b band, sources [][]byte, parity []byte) []*fabric.Loan {
	s, dataStrips, rows := b.seal(m), b.dataStrips(), b.rows
	strips := make([]stripEncoder, dataStrips+parityStrips)
	data, parities := cursor{rest: sources}, cursor{piece: parity}
	for i := range strips {
		from := &data
		if i >= dataStrips {
			from = &parities
		}
		strips[i].init(b.used().nth(i), from, rows.count())
	}
	shards := make([][]byte, len(strips))
	for first := rows.first; first < rows.end; first += tileRows {
		tile := rowRange{first, min(first+tileRows, rows.end)}
		for i := range dataStrips {
			strips[i].stamp(s, tile)
		}
		encodeTile(strips, tile, shards)
		for i := dataStrips; i < len(strips); i++ {
			strips[i].stamp(s, tile)
		}
	}
	loans := make([]*fabric.Loan, len(strips))
	for i, e := range strips {
		loans[i] = fabric.Lend(e.payloads, e.checksums, e.wholeSum)
	}
	return loans
}

// encodeTile computes the next rows of parity. Each step ends where any strip's piece does.
func encodeTile(strips []stripEncoder, tile rowRange, shards [][]byte) {
	for left := tile.count() * fabric.PayloadSize; left > 0; {
		step := left
		for i := range strips {
			step = min(step, strips[i].unencoded.contiguous())
		}
		for i := range strips {
			shards[i] = strips[i].unencoded.next(step)
		}
		must(coderFor(len(strips) - parityStrips).Encode(shards))
		left -= step
	}
}

// A stripEncoder is one strip's progress through encodeInPlace.
type stripEncoder struct {
	strip                int // its number in the segment
	payloads             [][]byte
	unstamped, unencoded cursor
	checksums            []byte
	// wholeSum is the CRC of the blocks that have been stamped, which guards them on the wire.
	wholeSum uint32
}

// init takes the payloads of so many rows, with zeros for any that are missing.
func (e *stripEncoder) init(strip int, from *cursor, rows int) {
	e.strip = strip
	e.payloads = from.appendPadded(nil, rows*fabric.PayloadSize)
	e.unstamped.rest = e.payloads
	e.unencoded.rest = e.payloads
	e.checksums = make([]byte, 0, rows*checksumSize)
}

var payloadReseeder = crc32c.NewReseeder(fabric.PayloadSize)

// stamp checksums the strip's next rows. One pass over a payload serves for both of its sums.
func (e *stripEncoder) stamp(s seal, rows rowRange) {
	for row := rows.first; row < rows.end; row++ {
		seed := s.seed(e.strip, row)
		sum := seed
		for left := fabric.PayloadSize; left > 0; {
			piece := e.unstamped.next(left)
			sum = crc32c.Update(sum, piece)
			left -= len(piece)
		}
		e.checksums = binary.LittleEndian.AppendUint32(e.checksums, neverZero(sum))
		e.wholeSum = payloadReseeder.Reseed(sum, seed, e.wholeSum)
		e.wholeSum = crc32c.Update(e.wholeSum, e.checksums[len(e.checksums)-checksumSize:])
	}
}

// A cursor is a place in the concatenation of some pieces.
type cursor struct {
	piece []byte
	rest  [][]byte
}

// contiguous returns how many bytes lie together at the cursor. That is 0 only at the end.
func (c *cursor) contiguous() int {
	for len(c.piece) == 0 && len(c.rest) > 0 {
		c.piece, c.rest = c.rest[0], c.rest[1:]
	}
	return len(c.piece)
}

// next returns up to limit contiguous bytes, and moves past them.
func (c *cursor) next(limit int) []byte {
	n := min(limit, c.contiguous())
	taken := c.piece[:n]
	c.piece = c.piece[n:]
	return taken
}
