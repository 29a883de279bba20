package schema

import (
	"slices"

	"shoal/internal/codec"
)

// A FenceList has the directories, at or below one, that must be fenced before that one moves.
// See ../object_fencelist.go. Its fields have fixed lengths, so that to withdraw one takes no room.
//
//	| closed until (8) | count | { directory (8) | listed at (8) | is withdrawn (1) } ...
type FenceList struct {
	// ClosedUntil keeps new directories off the list, so that a rename finds it empty.
	ClosedUntil Time
	Dirs        []ListedDir // the oldest first
}

// A ListedDir is one listing of a directory. If it is dropped and listed again, that has another time.
type ListedDir struct {
	Ino         Ino
	ListedAt    Time
	IsWithdrawn bool
}

// FenceListKey comes before all the other records of a directory, and so stays in its inode's leaf.
func (i Ino) FenceListKey() []byte { return append(i.keyWithRoom(1), FenceListRecord) }

// Find returns the listing of a directory, whose Ino is 0 if there is none.
func (l FenceList) Find(dir Ino) ListedDir {
	if i := slices.IndexFunc(l.Dirs, func(d ListedDir) bool { return d.Ino == dir }); i >= 0 {
		return l.Dirs[i]
	}
	return ListedDir{}
}

// IsInForce reports whether a change may count on the listing.
func (d ListedDir) IsInForce() bool { return d.Ino != 0 && !d.IsWithdrawn }

func (l FenceList) Encode() []byte {
	w := codec.Writer(nil).Word(uint64(l.ClosedUntil)).Uint(uint64(len(l.Dirs)))
	for _, d := range l.Dirs {
		var isWithdrawn byte
		if d.IsWithdrawn {
			isWithdrawn = 1
		}
		w = w.Word(uint64(d.Ino)).Word(uint64(d.ListedAt)).Byte(isWithdrawn)
	}
	return w
}

// DecodeFenceList returns an empty list if there is no record.
func DecodeFenceList(value []byte) FenceList {
	r := codec.NewReader(value)
	return readFenceList(&r)
}

func readFenceList(r *codec.Reader) (l FenceList) {
	l.ClosedUntil = Time(r.Word())
	for range r.Count() {
		l.Dirs = append(l.Dirs, ListedDir{Ino(r.Word()), Time(r.Word()), r.Byte() != 0})
	}
	return l
}
