package fs

import (
	"slices"

	"shoal/internal/tree"
)

// seams says where to cut a leaf that front-ends contend for, when the shape of
// the key tells more than the few records that the leaf holds so far.
func (f *FS) seams(key, low, high []byte, pieces int) [][]byte {
	switch ino, kind, _ := parseKey(key); {
	case kind == entryRecord: // the next names fall evenly over the lanes
		return tree.Spaced(lanes, func(lane int) []byte { return ino.entryKey(uint16(lane), "") }, low, high, pieces)
	case ino.session() == f.session.ID(): // and each session's inodes in its own range
		var starts []Ino
		for _, s := range f.session.Map().Sessions {
			starts = append(starts, firstIno(s.ID))
		}
		slices.Sort(starts)
		return tree.Spaced(len(starts), func(i int) []byte { return starts[i].key() }, low, high, pieces)
	}
	return nil
}
