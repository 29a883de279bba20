package schema

import (
	"slices"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// A file is cut into chunks, and all the extents of a chunk are one record. So
// the extents that a write replaces are in known records, and need no range lock.
//
//	| count | { gap since the last << 1 | inline | stamp, relative to the last | bytes or ref } ...
const (
	ChunkSize = 256 << 10
	// MaxInline is how much of the start of a file may live in the tree itself.
	MaxInline = 512
	// MaxChunkRecord leaves room for cleaning to cut an extent in two.
	MaxChunkRecord = txn.MaxValue - 160
)

// Chunks are numbered downwards, so a file's last chunks are the ones next to its inode.
// However large the file has grown, a write that extends it then changes its chunks and
// its size with one CAS.
const firstChunkNumber = 2 * MaxFileSize / ChunkSize

func chunkNumber(offset int64) uint64 { return uint64(firstChunkNumber - offset/ChunkSize) }

func (i Ino) ChunkKey(offset int64) []byte { return i.Numbered(ChunkRecord, chunkNumber(offset)) }

// ChunkSpan bounds the records of the chunks that [from, to) touches. The last chunk comes first.
func (i Ino) ChunkSpan(from, to int64) (first, end []byte) {
	return i.Numbered(ChunkRecord, chunkNumber(to+ChunkSize-1)+1), i.Numbered(ChunkRecord, chunkNumber(from)+1)
}

// IsChunkKey reports whether any key of the tree is that of a chunk.
func IsChunkKey(key []byte) bool {
	const size = InodeKeySize + 1 + 8
	return len(key) == size && key[0] == keyspace.Inodes && key[InodeKeySize] == ChunkRecord
}

func ChunkStart(offset int64) int64 { return offset - offset%ChunkSize }

func KeyOffset(key []byte) int64 { return (firstChunkNumber - int64(KeyNumber(key))) * ChunkSize }

// An Extent is bytes of a file, and where they are.
type Extent struct {
	Offset  int64
	Written txn.Stamp // the stamp of the write, kept when the bytes are moved
	Inline  []byte
	Ref     stripe.Ref
	Early   *stripe.Prefetch // of ref, perhaps
}

func (e Extent) End() int64 { return e.Offset + int64(len(e.Inline)) + int64(e.Ref.Length) }

// Within returns the part of e in [from, to), which it must overlap.
func (e Extent) Within(from, to int64) Extent {
	from, to = max(from, e.Offset), min(to, e.End())
	if e.Inline != nil {
		e.Inline = e.Inline[from-e.Offset : to-e.Offset]
	} else {
		e.Ref = e.Ref.Slice(uint32(from-e.Offset), uint32(to-from))
	}
	e.Offset = from
	return e
}

// Extents are in order, and do not overlap.
type Extents []Extent

func ExtentsOf(pieces []stripe.Piece) Extents {
	list := make(Extents, len(pieces))
	for i, p := range pieces {
		list[i] = Extent{Offset: p.Offset, Ref: p.Ref}
	}
	return list
}

// Within returns the parts of list in [from, to).
func (list Extents) Within(from, to int64) (parts Extents) {
	i, _ := slices.BinarySearchFunc(list, from, func(e Extent, from int64) int {
		if e.End() <= from {
			return -1
		}
		return 1
	})
	for ; i < len(list) && list[i].Offset < to && from < to; i++ {
		parts = append(parts, list[i].Within(from, to))
	}
	return parts
}

// Overlay returns list with top laid over it.
func (list Extents) Overlay(top Extents) (result Extents) {
	var at int64
	for _, e := range top {
		result = append(append(result, list.Within(at, e.Offset)...), e)
		at = e.End()
	}
	return append(result, list.Within(at, MaxFileSize)...)
}

// Without returns the stored bytes of list that kept does not point at. It aliases no record.
func (list Extents) Without(kept Extents) (lost Extents) {
	for _, e := range list {
		if e.Inline != nil {
			continue
		}
		for len(kept) > 0 && kept[0].End() <= e.Offset {
			kept = kept[1:]
		}
		at := e.Offset
		for _, k := range kept {
			if k.Offset >= e.End() {
				break
			}
			if !k.PointsInto(stripe.Piece{Offset: e.Offset, Ref: e.Ref}) {
				continue
			}
			if at < k.Offset {
				lost = append(lost, e.Within(at, k.Offset))
			}
			at = k.End()
		}
		if at < e.End() {
			lost = append(lost, e.Within(at, e.End()))
		}
	}
	return lost
}

// Join appends extents, as one with the last where the stored bytes run on.
func (list Extents) Join(more ...Extent) Extents {
	for _, e := range more {
		if n := len(list) - 1; n >= 0 && list[n].runsInto(e) {
			list[n] = list[n].followedBy(e)
		} else {
			list = append(list, e)
		}
	}
	return list
}

// JoinBefore is join for a list that is being built from its end, and so is in reverse.
func (list Extents) JoinBefore(e Extent) Extents {
	if n := len(list) - 1; n >= 0 && e.runsInto(list[n]) {
		list[n] = e.followedBy(list[n])
		return list
	}
	return append(list, e)
}

// runsInto reports whether next follows e both in the file and in a stripe.
func (e Extent) runsInto(next Extent) bool {
	return e.Inline == nil && next.Inline == nil && e.End() == next.Offset &&
		e.Ref.SameStripe(next.Ref) && e.Ref.Offset+e.Ref.Length == next.Ref.Offset
}

// followedBy returns one extent for e and the one that it runs into.
func (e Extent) followedBy(next Extent) Extent {
	e.Ref.Length += next.Ref.Length
	e.Written = e.Written.Join(next.Written)
	return e
}

// Stored drops the inline extents, so what is left aliases no record.
func (list Extents) Stored() Extents {
	return slices.DeleteFunc(list, func(e Extent) bool { return e.Inline != nil })
}

// JointStamp stands for the stamps of all the extents, of which there must be some.
func (list Extents) JointStamp() txn.Stamp {
	joint := list[0].Written
	for _, e := range list[1:] {
		joint = joint.Join(e.Written)
	}
	return joint
}

// DropSignatures makes the stamps shorter. They then overtake more requests, and never fewer.
func (list Extents) DropSignatures() {
	for i := range list {
		list[i].Written = txn.StampAt(list[i].Written.Time())
	}
}

// EncodeChunk returns nil for a chunk with no extents.
func (list Extents) EncodeChunk() []byte {
	if len(list) == 0 {
		return nil
	}
	w := make(codec.Writer, 0, 32*len(list)).Uint(uint64(len(list)))
	at := ChunkStart(list[0].Offset)
	var previous txn.Stamp
	for _, e := range list {
		gap := uint64(e.Offset-at) << 1
		if e.Inline != nil {
			w = e.Written.Append(w.Uint(gap|1), previous).Bytes(e.Inline)
		} else {
			w = e.Ref.Append(e.Written.Append(w.Uint(gap), previous))
		}
		at = e.End()
		previous = e.Written
	}
	return w
}

// DecodeChunk returns extents that alias value.
func DecodeChunk(start int64, value []byte) (list Extents) {
	r := codec.NewReader(value)
	readChunk(&r, start, func(e Extent) { list = append(list, e) })
	return list
}

func readChunk(r *codec.Reader, start int64, visit func(Extent)) {
	at := start
	var written txn.Stamp
	for range r.Count() {
		gap := r.Uint()
		written = txn.ReadStamp(r, written)
		e := Extent{Offset: at + int64(gap>>1), Written: written}
		if gap&1 != 0 {
			e.Inline = r.Bytes()
		} else {
			e.Ref = stripe.ReadRef(r)
		}
		visit(e)
		at = e.End()
	}
}

// ChunkRecords returns the records of a new file's extents, in the order of their keys.
func (list Extents) ChunkRecords(ino Ino) (records []Record) {
	if len(list) == 0 {
		return nil
	}
	for start := ChunkStart(list[0].Offset); start < list[len(list)-1].End(); start += ChunkSize {
		records = append(records, Record{ino.ChunkKey(start), list.Within(start, start+ChunkSize).EncodeChunk()})
	}
	slices.Reverse(records)
	return records
}

// PointsInto reports whether e, where it overlaps p in the file, is p's bytes.
func (e Extent) PointsInto(p stripe.Piece) bool {
	return e.Inline == nil && e.Ref.SameStripe(p.Ref) && int64(e.Ref.Offset)-e.Offset == int64(p.Ref.Offset)-p.Offset
}

// Repointed returns the parts of list that are from's bytes, as they are once those have been copied to another place.
func (list Extents) Repointed(from stripe.Piece, to stripe.Ref) (moved Extents) {
	target := Extent{Offset: from.Offset, Ref: to}
	for _, e := range list.Within(target.Offset, target.End()) {
		if e.PointsInto(from) {
			e.Ref = target.Within(e.Offset, e.End()).Ref
			moved = append(moved, e)
		}
	}
	return moved
}
