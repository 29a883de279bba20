// Package pagehash says how a conditional write names the bytes that it expects to replace.
// Native mounts and front-ends must agree on it.
package pagehash

import (
	"bytes"
	"iter"

	"github.com/cespare/xxhash/v2"
)

// Size is that of a page, whatever the machine's own.
const Size = 4096

// A Hash stands for up to Size bytes. That of zeros is 0.
type Hash uint64

// Of leaves out the zeros at the end. So a file's last page has one hash, however much padding comes with it.
func Of(piece []byte) Hash {
	piece = bytes.TrimRight(piece, "\x00")
	if len(piece) == 0 {
		return 0
	}
	return Hash(max(xxhash.Sum64(piece), 1))
}

// Pieces divides some bytes of a file where its pages end. It yields each piece with its offset in the file.
func Pieces(offset int64, data []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for done := int64(0); done < int64(len(data)); {
			at := offset + done
			length := min(int64(len(data))-done, Size-at%Size)
			if !yield(at, data[done:done+length]) {
				return
			}
			done += length
		}
	}
}

// Admit reports whether each piece of old has the expected hash, or equals that piece of data.
// Hashes that are left out are 0.
func Admit(expected []Hash, offset int64, old, data []byte) bool {
	for at, piece := range Pieces(offset, old) {
		var hash Hash
		if i := int(at/Size - offset/Size); i < len(expected) {
			hash = expected[i]
		}
		if Of(piece) != hash && !bytes.HasPrefix(data[at-offset:], piece) {
			return false
		}
	}
	return true
}
