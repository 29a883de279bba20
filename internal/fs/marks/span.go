package marks

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/fs/schema"
)

// A Slot is a few of one inode's records. Slot 0 has the inode itself, and all but its entries and chunks.
// Each further one is a lane of a directory, or SlotBytes of a file.
type Slot uint64

const (
	// SlotBytes is as much of a file as has its chunks in about one leaf.
	SlotBytes = 64 * schema.ChunkSize
	// LastSlot is above all that are used.
	LastSlot Slot = schema.MaxFileSize/SlotBytes + 1
)

// slotOf takes the key of a record that has a history.
func slotOf(key []byte) Slot {
	if schema.IsChunkKey(key) {
		return 1 + Slot(schema.KeyOffset(key)/SlotBytes)
	}
	if _, kind, _ := schema.ParseKey(key); kind == schema.EntryRecord {
		return 1 + Slot(schema.KeyLane(key))
	}
	return 0
}

// A Span is the slots from First to Last of the inodes from From to To. One of several inodes has all their slots.
type Span struct {
	From, To    schema.Ino
	First, Last Slot
}

// Whole returns the span of all the records of some inodes.
func Whole(from, to schema.Ino) Span { return Span{from, to, 0, LastSlot} }

// Everything is the span of the whole namespace.
var Everything = Whole(0, math.MaxUint64-1)

// IsWhole reports whether it has all the slots of its inodes.
func (s Span) IsWhole() bool { return s.First == 0 && s.Last == LastSlot }

// gapTo is about how many slots lie between s and a span that starts no earlier.
func (s Span) gapTo(next Span) uint64 {
	// A guess at what reading a whole inode costs, which few have so many slots for.
	const slotsPerInode = 1 << 10
	switch {
	case next.From > s.To && s.IsWhole() && next.IsWhole():
		return uint64(min(next.From-s.To-1, math.MaxUint32)) * slotsPerInode
	case next.From > s.To:
		return uint64(min(next.From-s.To, math.MaxUint32)) * slotsPerInode
	case next.First > s.Last:
		return uint64(next.First - s.Last - 1)
	}
	return 0
}

// joined returns the least span that holds both s and one that starts no earlier.
func (s Span) joined(next Span) Span {
	if s.From == next.To && s.From == s.To {
		return Span{s.From, s.To, min(s.First, next.First), max(s.Last, next.Last)}
	}
	return Whole(s.From, max(s.To, next.To))
}

// Merge sorts spans, and joins those that overlap or touch. It reuses the slice.
func Merge(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last))
	})
	return bridge(spans, 0)
}

// bridge joins sorted spans across the gaps of up to a width.
func bridge(spans []Span, width uint64) []Span {
	kept := spans[:0]
	for _, s := range spans {
		for len(kept) > 0 && kept[len(kept)-1].gapTo(s) <= width {
			s = kept[len(kept)-1].joined(s)
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, s)
	}
	return kept
}
