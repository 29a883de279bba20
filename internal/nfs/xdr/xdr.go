// Package xdr reads and writes the data representation of RFC 4506 in place,
// without allocating.
package xdr

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that a message was cut short, or broke its grammar.
var ErrMalformed = errors.New("malformed XDR")

// Padded returns the room that n bytes of opaque data take.
func Padded(n int) int { return n + Padding(n) }

// Padding returns how many zeros follow n bytes of opaque data.
func Padding(n int) int { return -n & 3 }

// A Decoder takes a message apart. After a failure it yields zeros, so that a
// caller need check Err only once.
type Decoder struct {
	rest   []byte
	failed bool
}

// NewDecoder reads message, which the slices that it returns will alias.
func NewDecoder(message []byte) Decoder { return Decoder{rest: message} }

// Err returns ErrMalformed if anything read so far was.
func (d *Decoder) Err() error {
	if d.failed {
		return ErrMalformed
	}
	return nil
}

// Rest returns what has not been read.
func (d *Decoder) Rest() []byte { return d.rest }

func (d *Decoder) Uint32() uint32 {
	if b := d.take(4); b != nil {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

func (d *Decoder) Uint64() uint64 {
	if b := d.take(8); b != nil {
		return binary.BigEndian.Uint64(b)
	}
	return 0
}

// UpTo reads a length or an enumeration that may not exceed limit.
func (d *Decoder) UpTo(limit uint32) uint32 {
	v := d.Uint32()
	if v > limit {
		*d = Decoder{failed: true}
		return 0
	}
	return v
}

func (d *Decoder) Bool() bool { return d.UpTo(1) == 1 }

// Opaque reads a counted string of at most limit bytes.
func (d *Decoder) Opaque(limit uint32) []byte {
	n := int(d.UpTo(limit))
	if b := d.take(Padded(n)); b != nil {
		return b[:n:n]
	}
	return nil
}

// Skip passes over n bytes.
func (d *Decoder) Skip(n int) { d.take(n) }

func (d *Decoder) take(n int) []byte {
	if n > len(d.rest) {
		*d = Decoder{failed: true}
		return nil
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

// An Encoder is a message under construction. It grows as append does.
type Encoder []byte

// Uint32 appends each of its arguments.
func (e *Encoder) Uint32(values ...uint32) {
	for _, v := range values {
		*e = binary.BigEndian.AppendUint32(*e, v)
	}
}

// Uint64 appends each of its arguments.
func (e *Encoder) Uint64(values ...uint64) {
	for _, v := range values {
		*e = binary.BigEndian.AppendUint64(*e, v)
	}
}

// Bool appends v and returns it, to introduce an optional item.
func (e *Encoder) Bool(v bool) bool {
	if v {
		e.Uint32(1)
	} else {
		e.Uint32(0)
	}
	return v
}

func (e *Encoder) Opaque(v []byte) {
	e.Uint32(uint32(len(v)))
	*e = append(*e, v...)
	e.pad()
}

func (e *Encoder) String(v string) {
	e.Uint32(uint32(len(v)))
	*e = append(*e, v...)
	e.pad()
}

// OpaqueAhead returns the n bytes of spare capacity in which a counted string
// will lie, if it follows another gap bytes of items. The caller can fill them
// before it knows those items, and later calls OpaqueInPlace.
func (e *Encoder) OpaqueAhead(gap, n int) []byte {
	start := len(*e) + gap + 4
	return (*e)[start : start+n : start+n]
}

// OpaqueInPlace appends the first n bytes that OpaqueAhead returned, without copying.
func (e *Encoder) OpaqueInPlace(n int) {
	e.Uint32(uint32(n))
	*e = (*e)[:len(*e)+n]
	e.pad()
}

func (e *Encoder) pad() {
	for len(*e)%4 != 0 {
		*e = append(*e, 0)
	}
}
