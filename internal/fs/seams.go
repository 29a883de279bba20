package fs

import (
	"bytes"
	"slices"
	"sort"

	"shoal/internal/keyspace"
)

// seams says where to cut a leaf that front-ends contend for, when the shape of
// the key tells more than the few records that the leaf holds so far.
func (f *FS) seams(key, low, high []byte, pieces int) [][]byte {
	if key[0] != keyspace.Inodes {
		return nil
	}
	switch ino, kind, _ := parseKey(key); {
	case kind == entryRecord: // the next names fall evenly over the lanes
		return spaced(lanes, func(lane int) []byte { return ino.entryKey(uint16(lane), "") }, low, high, pieces)
	case ino.session() == f.session.ID(): // and each session's inodes in its own range
		var starts []Ino
		for _, s := range f.session.Map().Sessions {
			starts = append(starts, firstIno(s.ID))
		}
		slices.Sort(starts)
		return spaced(len(starts), func(i int) []byte { return starts[i].key() }, low, high, pieces)
	}
	return nil
}

// spaced picks evenly from those of n increasing keys that lie between two fences.
func spaced(n int, nth func(int) []byte, low, high []byte, limit int) (keys [][]byte) {
	first := sort.Search(n, func(i int) bool { return bytes.Compare(nth(i), low) >= 0 })
	end := sort.Search(n, func(i int) bool { return len(high) > 0 && bytes.Compare(nth(i), high) >= 0 })
	if end-first < 2 {
		return nil
	}
	step := (end - first + limit - 1) / limit
	for i := first; i < end; i += step {
		keys = append(keys, nth(i))
	}
	return keys
}
