// Package stripe stores data: append-only, checksummed, and able to lose any
// two drives.
package stripe

import (
	"context"
	"errors"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/txn"
)

// MaxWrite bounds one call of Write.
const MaxWrite = 4 << 20

var (
	// ErrFull means that there is no room for data with full protection.
	ErrFull = errors.New("data space is full")
	// ErrGone means that a Ref's segment has been freed: the data has been
	// moved or deleted since the Ref was read.
	ErrGone = errors.New("data has been moved or deleted")
	// ErrDamaged means that more of a stripe is lost than parity can restore.
	ErrDamaged = errors.New("data is damaged beyond repair")
)

// A SegmentID is the session that opened the segment, then a serial number.
type SegmentID uint64

// A Ref locates bytes within one stripe. A stripe takes the same run of rows in
// each zone of its segment, and its bytes fill one strip after another.
type Ref struct {
	Segment        SegmentID
	Row, Rows      uint32
	Offset, Length uint32
}

// Slice returns the part of r that starts skip bytes in.
func (r Ref) Slice(skip, length uint32) Ref {
	r.Offset, r.Length = r.Offset+skip, length
	return r
}

// SameStripe reports whether the offsets of r and o are comparable.
func (r Ref) SameStripe(o Ref) bool { return r.Segment == o.Segment && r.Row == o.Row }

// Append encodes r.
func (r Ref) Append(w codec.Writer) codec.Writer {
	return w.Uint(uint64(r.Segment >> 32)).Uint(uint64(uint32(r.Segment))).
		Uint(uint64(r.Row)).Uint(uint64(r.Rows)).Uint(uint64(r.Offset)).Uint(uint64(r.Length))
}

// ReadRef decodes a Ref.
func ReadRef(r *codec.Reader) Ref {
	return Ref{
		Segment: SegmentID(r.Uint()<<32 | r.Uint()),
		Row:     uint32(r.Uint()), Rows: uint32(r.Uint()),
		Offset: uint32(r.Uint()), Length: uint32(r.Uint()),
	}
}

// A Piece is stored bytes, and the place in a file that they were written for.
type Piece struct {
	File   uint64
	Offset int64
	Ref    Ref
}

// An Index knows which stored bytes files still point at.
type Index interface {
	// Live returns the parts of pieces that are in use. A part that it leaves
	// out can come into use only through a write that is not yet Done.
	Live(ctx context.Context, pieces []Piece) ([]Piece, error)
	// Move points whatever still points into from at the same bytes in to,
	// which has the same length, and releases the rest of to.
	Move(ctx context.Context, from Piece, to Ref) error
}

// A Store is one session's access to the data.
type Store struct{}

// Open returns the data of the session's cluster.
func Open(s *cluster.Session, db *txn.DB) *Store { panic("pending") }

// Written is durable data that nothing points at yet.
type Written struct {
	Pieces []Piece // in order; nearly always one
}

// Done says that every attempt to point at the data has been decided. Until
// then its segment stays open, and cannot be freed.
func (w Written) Done() { panic("pending") }

// Write stores data for the given place in a file. It does not keep data.
func (s *Store) Write(ctx context.Context, file uint64, offset int64, data []byte) (Written, error) {
	panic("pending")
}

// Read fills into, which is as long as ref.
func (s *Store) Read(ctx context.Context, ref Ref, into []byte) error { panic("pending") }

// Release notes, without waiting, that nothing points at ref any more. It only
// guides cleaning: a note may be lost or repeated.
func (s *Store) Release(ref Ref) { panic("pending") }

// Usage counts bytes as clients see them, after parity.
type Usage struct {
	Capacity, Free             int64
	BufferCapacity, BufferFree int64
}

// Usage is at most about a second old.
func (s *Store) Usage(ctx context.Context) (Usage, error) { panic("pending") }
