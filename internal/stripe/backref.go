package stripe

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"golang.org/x/sync/errgroup"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// Back-references say what each stripe was written for. They are in the tree,
// not in the stripe, so that upkeep can find what is live without reading data,
// and can name the files in a stripe that is lost. A record lists consecutive
// pieces, starting at a position in the stripe.
//
//	key        | BackRefs | segment | row | position |
//	version 1  | 1 | rows | count | (file, offset, length)... |
//	version 2  | 2 | rows | skipped | count | (file, offset, length)... |
const (
	// A record is written in the earliest version that can hold it.
	fullBackRefVersion   = 1
	maskedBackRefVersion = 2

	backRefKeySize = 1 + 8 + 8
	maxBackRefSize = 3 * binary.MaxVarintLen64
)

func backRefPrefix(id SegmentID) codec.Writer {
	return append(make(codec.Writer, 0, backRefKeySize), keyspace.BackRefs).Word(uint64(id))
}

func backRefKey(r Ref) []byte {
	return backRefPrefix(r.Segment).Word(uint64(r.Row)<<32 | uint64(r.Offset))
}

// follows reports whether r begins where an earlier piece of its stripe ends.
func (r Ref) follows(earlier Ref) bool {
	return r.SameStripe(earlier) && r.Offset == earlier.Offset+earlier.Length
}

// encodeBackRefs returns a record for the first of pieces, and those left over.
func encodeBackRefs(pieces []Piece) (value []byte, rest []Piece) {
	const maxHeader = 1 + 2*binary.MaxVarintLen32 + binary.MaxVarintLen16
	var list codec.Writer
	count := 0
	for ; count < len(pieces) && (count == 0 || pieces[count].Ref.follows(pieces[count-1].Ref)) && maxHeader+len(list)+maxBackRefSize <= txn.MaxValue; count++ {
		p := pieces[count]
		list = list.Uint(p.File).Int(p.Offset).Uint(uint64(p.Ref.Length))
	}
	stripe := pieces[0].Ref
	header := codec.Writer{fullBackRefVersion}.Uint(uint64(stripe.Rows))
	if stripe.Skipped != 0 {
		header = codec.Writer{maskedBackRefVersion}.Uint(uint64(stripe.Rows)).Uint(uint64(stripe.Skipped))
	}
	return append(header.Uint(uint64(count)), list...), pieces[count:]
}

// decodeBackRefs appends a record's pieces.
func decodeBackRefs(pieces []Piece, key, value []byte) ([]Piece, error) {
	k, r := codec.NewReader(key), codec.NewReader(value)
	k.Byte()
	id, position, version := SegmentID(k.Word()), k.Word(), r.Byte()
	ref := Ref{Segment: id, Row: uint32(position >> 32), Rows: uint32(r.Uint()), Offset: uint32(position)}
	switch version {
	case fullBackRefVersion:
	case maskedBackRefVersion:
		ref.Skipped = readMask(&r)
	default:
		r.Require(false)
	}
	for range r.Count() {
		file, offset := r.Uint(), r.Int()
		ref = ref.Slice(ref.Length, uint32(r.Uint()))
		pieces = append(pieces, Piece{File: file, Offset: offset, Ref: ref})
	}
	if k.End() != nil || r.End() != nil {
		return nil, fmt.Errorf("back-references %x, version %d: %w", key, version, codec.ErrMalformed)
	}
	return pieces, nil
}

// segmentOfBackRef checks a record of either kind.
func segmentOfBackRef(key, value []byte) (SegmentID, error) {
	var err error
	if isSpanRef(key) {
		_, err = decodeSpanRef(key, value)
	} else {
		_, err = decodeBackRefs(nil, key, value)
	}
	k := codec.NewReader(key[1:])
	return SegmentID(k.Word()), err
}

// putBackRefs records the pieces of one batch.
func (s *Store) putBackRefs(ctx context.Context, pieces []Piece) error {
	var puts errgroup.Group
	for len(pieces) > 0 {
		key := backRefKey(pieces[0].Ref)
		var value []byte
		value, pieces = encodeBackRefs(pieces)
		if len(pieces) == 0 {
			err := s.put(ctx, key, value)
			return cmp.Or(puts.Wait(), err)
		}
		puts.Go(func() error { return s.put(ctx, key, value) })
	}
	return nil
}

func (s *Store) put(ctx context.Context, key, value []byte) error {
	return s.db.Run(ctx, func(tx *txn.Tx) error {
		tx.Put(key, value)
		return nil
	})
}

// A scanner is txn.DB.Scan or Settle.
type scanner func(ctx context.Context, from, to []byte, visit txn.Visitor) error

// backRefs returns the pieces recorded under a prefix, in order.
func backRefs(ctx context.Context, scan scanner, prefix []byte) (pieces []Piece, err error) {
	scanErr := scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if isSpanRef(key) {
			return true
		}
		pieces, err = decodeBackRefs(pieces, key, value)
		noteProgress(ctx)
		return err == nil
	})
	return pieces, cmp.Or(scanErr, err)
}

// written returns every piece that was written into a segment, acked or not, and has an exact back-reference.
func (s *Store) written(ctx context.Context, id SegmentID) ([]Piece, error) {
	return backRefs(ctx, s.db.Scan, backRefPrefix(id))
}

// dropBackRefs deletes all those of a segment.
func (s *Store) dropBackRefs(ctx context.Context, id SegmentID) error {
	var keys [][]byte
	prefix := backRefPrefix(id)
	err := s.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	if err != nil {
		return err
	}
	// Apart, the deletions from each leaf share a CAS and need no intents.
	return parallel.Each(keys, maxRecordsInFlight, func(key []byte) error { return s.put(ctx, key, nil) })
}

// maxRecordsInFlight bounds the calls on the tree that one task has under way.
const maxRecordsInFlight = 64
