package stripe

import (
	"context"
	"encoding/binary"
	"sync"

	"shoal/internal/cluster"
	"shoal/internal/crc32c"
	"shoal/internal/fabric"
)

// A scatterRead is a read of one span of a bulk segment that lands in the caller's own
// memory, and so is not copied again. The wanted bytes of each block go there. The
// checksums, and the unwanted ends of the first and last blocks, go to spare.
//
//	| lead | wanted | rest |   wanted   | rest | wanted |   rest   |
//	|     first block      |    a whole one    |    last block     |
type scatterRead struct {
	span
	pieces [][]byte // the lead, and then a wanted piece and a rest for each block
	spare  []byte
}

var scatterReads = sync.Pool{New: func() any { return new(scatterRead) }}

// newScatterRead prepares to read sp, a part of the read that fills into.
func newScatterRead(sp span, into []byte) *scatterRead {
	r := scatterReads.Get().(*scatterRead)
	r.span = sp
	wanted := into[sp.from:sp.to]
	spareBytes := sp.rows.count()*fabric.BulkBlock - len(wanted)
	if len(r.spare) < spareBytes {
		r.spare = make([]byte, 2*spareBytes)
	}
	r.pieces = append(r.pieces[:0], r.spare[:sp.skip])
	spare := r.spare[sp.skip:]
	for blockLeft := fabric.BulkBlock - sp.skip; len(wanted) > 0; blockLeft = fabric.BulkBlock {
		n := min(len(wanted), blockLeft-checksumSize)
		r.pieces = append(r.pieces, wanted[:n], spare[:blockLeft-n])
		wanted = wanted[n:]
		spare = spare[blockLeft-n:]
	}
	return r
}

func (r *scatterRead) free() {
	clear(r.pieces)
	scatterReads.Put(r)
}

// isSound reports whether every block that was read passes its checksum.
func (r *scatterRead) isSound(s seal) bool {
	lead := r.pieces[0]
	for i := range r.rows.count() {
		wanted, rest := r.pieces[1+2*i], r.pieces[2+2*i]
		unwanted, stored := rest[:len(rest)-checksumSize], rest[len(rest)-checksumSize:]
		sum := s.seed(r.strip, r.rows.first+i)
		for _, payload := range [...][]byte{lead, wanted, unwanted} {
			if len(payload) > 0 {
				sum = crc32c.Update(sum, payload)
			}
		}
		if binary.LittleEndian.Uint32(stored) != neverZero(sum) {
			return false
		}
		lead = nil
	}
	return true
}

// readScattered reads spans of a bulk segment, and appends those that fail to left.
// Their part of into then holds garbage, which the caller must replace or withhold.
func (s *Store) readScattered(ctx context.Context, m *cluster.Map, c columns, spans []span, into []byte, left []span) ([]span, error) {
	reads := make([]*scatterRead, len(spans))
	ops := make([]cluster.Op, len(spans))
	for i, sp := range spans {
		reads[i] = newScatterRead(sp, into)
		defer reads[i].free()
		ops[i] = c.seg.strips[sp.strip].read(m, bulk, sp.rows.first, nil)
		ops[i].Scatter = reads[i].pieces
		ops[i].IsSample = len(into) < maxSample
	}
	if err := s.readForClient(ctx, m, ops); err != nil {
		return nil, err
	}
	seal := c.seal(m)
	for i, r := range reads {
		if ops[i].Err != nil || !r.isSound(seal) {
			left = append(left, r.span)
		}
	}
	return left, nil
}
