package twins

import (
	"bytes"

	"shoal/internal/pagehash"
)

// A Twin is what a page that is being written back held before it was stored into.
type Twin struct {
	Hash pagehash.Hash
	// bytes is nil, or as long as the page's part of the write-back. It may be shared.
	bytes []byte
	// original is what the page held before its first write-back, as far as that is known.
	original []byte
}

// Edited returns the twin as edit would change its bytes. One that has none stays as it is.
func (t Twin) Edited(edit func([]byte)) Twin {
	if t.bytes == nil {
		return t
	}
	edited := bytes.Clone(t.bytes)
	edit(edited)
	return Twin{pagehash.Of(edited), edited, t.original}
}

// NeedsMerge reports whether the file now holds neither the twin nor the page that is being written back.
func (t Twin) NeedsMerge(ours, theirs []byte) bool {
	return !bytes.Equal(ours, theirs) && pagehash.Of(theirs) != t.Hash
}

// Merge lays the stores that made ours out of the twin over theirs, which is what the file now
// holds. That is shorter if the file ends sooner. After a conflict, theirs is as it was.
func (t Twin) Merge(ours, theirs []byte) (isConflict bool) {
	if bytes.Equal(ours, theirs) {
		return false
	}
	old := t.bytes
	if old == nil {
		if len(theirs) < len(ours) || pagehash.Of(theirs) != t.Hash {
			return true
		}
		old = theirs
	}
	for i := range ours {
		// A store of the value that a byte already has leaves no trace. One that has been stored into before may have had such a store.
		mayBeStored := ours[i] != old[i] || (i < len(t.original) && old[i] != t.original[i])
		isTheirs := i >= len(theirs) || (theirs[i] != old[i] && theirs[i] != ours[i])
		if mayBeStored && isTheirs {
			return true
		}
	}
	for i := range theirs {
		if ours[i] != old[i] {
			theirs[i] = ours[i]
		}
	}
	return false
}
