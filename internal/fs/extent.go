package fs

import (
	"slices"

	"shoal/internal/codec"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// A file is cut into chunks, and all the extents of a chunk are one record. So
// the extents that a write replaces are in known records, and need no range lock.
//
//	{ gap since the last << 1 | inline | microseconds since the last | bytes or ref } ...
const (
	chunkSize = 256 << 10
	// maxInline is how much of the start of a file may live in the tree itself.
	maxInline = 512
	// maxChunkRecord leaves room for cleaning to cut an extent in two.
	maxChunkRecord = txn.MaxValue - 160

	microsecond = 1000
)

func (i Ino) chunkKey(offset int64) []byte { return i.numbered(chunkRecord, uint64(offset/chunkSize)) }

// chunkSpan bounds the records of the chunks that [from, to) touches.
func (i Ino) chunkSpan(from, to int64) (first, end []byte) {
	return i.chunkKey(from), i.chunkKey(to + chunkSize - 1)
}

func chunkStart(offset int64) int64 { return offset - offset%chunkSize }
func keyOffset(key []byte) int64    { return int64(keyNumber(key)) * chunkSize }

// An extent is bytes of a file, and where they are.
type extent struct {
	offset  int64
	written Time // kept when the bytes are moved
	inline  []byte
	ref     stripe.Ref
	early   *stripe.Prefetch // of ref, perhaps
}

func (e extent) end() int64 { return e.offset + int64(len(e.inline)) + int64(e.ref.Length) }

// within returns the part of e in [from, to), which it must overlap.
func (e extent) within(from, to int64) extent {
	from, to = max(from, e.offset), min(to, e.end())
	if e.inline != nil {
		e.inline = e.inline[from-e.offset : to-e.offset]
	} else {
		e.ref = e.ref.Slice(uint32(from-e.offset), uint32(to-from))
	}
	e.offset = from
	return e
}

// extents are in order, and do not overlap.
type extents []extent

func extentsOf(pieces []stripe.Piece) extents {
	list := make(extents, len(pieces))
	for i, p := range pieces {
		list[i] = extent{offset: p.Offset, ref: p.Ref}
	}
	return list
}

// within returns the parts of list in [from, to).
func (list extents) within(from, to int64) (parts extents) {
	i, _ := slices.BinarySearchFunc(list, from, func(e extent, from int64) int {
		if e.end() <= from {
			return -1
		}
		return 1
	})
	for ; i < len(list) && list[i].offset < to && from < to; i++ {
		parts = append(parts, list[i].within(from, to))
	}
	return parts
}

// overlay returns list with top laid over it.
func (list extents) overlay(top extents) (result extents) {
	var at int64
	for _, e := range top {
		result = append(append(result, list.within(at, e.offset)...), e)
		at = e.end()
	}
	return append(result, list.within(at, MaxFileSize)...)
}

// join appends extents, as one with the last where the stored bytes run on.
func (list extents) join(more ...extent) extents {
	for _, e := range more {
		if n := len(list) - 1; n >= 0 && e.inline == nil && list[n].inline == nil && list[n].end() == e.offset &&
			list[n].ref.SameStripe(e.ref) && list[n].ref.Offset+list[n].ref.Length == e.ref.Offset {
			list[n].ref.Length += e.ref.Length
			list[n].written = max(list[n].written, e.written)
		} else {
			list = append(list, e)
		}
	}
	return list
}

// stored drops the inline extents, so what is left aliases no record.
func (list extents) stored() extents {
	return slices.DeleteFunc(list, func(e extent) bool { return e.inline != nil })
}

func (list extents) lastWritten() (t Time) {
	for _, e := range list {
		t = max(t, e.written)
	}
	return t
}

// encodeChunk returns nil for a chunk with no extents.
func (list extents) encodeChunk() []byte {
	if len(list) == 0 {
		return nil
	}
	w := make(codec.Writer, 0, 32*len(list))
	at, written := chunkStart(list[0].offset), int64(0)
	for _, e := range list {
		gap, micros := uint64(e.offset-at)<<1, int64(e.written+microsecond-1)/microsecond
		if e.inline != nil {
			w = w.Uint(gap | 1).Int(micros - written).Bytes(e.inline)
		} else {
			w = e.ref.Append(w.Uint(gap).Int(micros - written))
		}
		at, written = e.end(), micros
	}
	return w
}

// decodeChunk returns extents that alias value.
func decodeChunk(start int64, value []byte) (list extents) {
	r := codec.NewReader(value)
	at, written := start, Time(0)
	for r.More() {
		gap := r.Uint()
		written += Time(r.Int()) * microsecond
		e := extent{offset: at + int64(gap>>1), written: written}
		if gap&1 != 0 {
			e.inline = r.Bytes()
		} else {
			e.ref = stripe.ReadRef(&r)
		}
		list, at = append(list, e), e.end()
	}
	return list
}

// chunkRecords returns the records of a new file's extents.
func (list extents) chunkRecords(ino Ino) (records []record) {
	if len(list) == 0 {
		return nil
	}
	for start := chunkStart(list[0].offset); start < list[len(list)-1].end(); start += chunkSize {
		records = append(records, record{ino.chunkKey(start), list.within(start, start+chunkSize).encodeChunk()})
	}
	return records
}

func (f *FS) release(list extents) {
	for _, e := range extents(nil).join(list...) {
		if e.inline == nil {
			f.data.Release(e.ref)
		}
	}
}
