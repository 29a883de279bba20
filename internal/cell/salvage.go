package cell

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"shoal/internal/cluster"
)

// A power cut can leave an update on two members, and make the third suspect. If
// those two then rot, only two drives are at fault, and the third's version is
// right. But it looks just like an old disk's, from before an acked update.
//
// Two copies seldom rot in the same place. So the newer version, which is right in
// either case, is pieced together from both, and its checksum says whether that has
// worked. If not, the third's version is used, since two faults must be survived.

// maxGuesses bounds the places at which both copies are tried. Each doubles the
// work, and the chance that a wrong page has the right checksum.
const maxGuesses = 8

// rewrite replaces a member's rotten copy of a version with a sound one.
func (s *Store) rewrite(g group, member int, whole *image) error {
	repair := g.swap(member, whole.header(), g.changes(nil, whole), new(header)[:])
	return s.copyTo(g, whole, []cluster.Op{repair})
}

// pieceTogether makes one rotten replica sound, in memory, if that lets the cell
// be restored. It returns which, or -1.
func (g group) pieceTogether(replicas []replica) int {
	older := blankImage
	if best := newest(replicas); best != nil {
		older = best.image
	}
	for i, a := range replicas {
		for _, b := range replicas[:i] {
			if a.remains == nil || b.remains == nil || a.header != b.header {
				continue
			}
			// Damage comes in stretches, or in scattered bytes that may touch the other copy's.
			if whole := cmp.Or(splice(a.remains, b.remains, older, Size), splice(a.remains, b.remains, older, 1)); whole != nil {
				replicas[i] = holding(whole)
				if g.weigh(replicas) == sure {
					return i
				}
				replicas[i] = a
			}
		}
	}
	return -1
}

// splice returns the page of which a and b are damaged copies, or nil. In each span
// in which they differ, the one that agrees with an older version is taken to be right.
func splice(a, b, older *image, longest int) *image {
	type span struct{ from, to int }
	var guesses []span
	page := a.clone()
	for at := headerSize; at < Size; {
		from := at
		for at < Size && at-from < longest && a[at] != b[at] {
			at++
		}
		switch was := older[from:at]; {
		case at == from:
			at++
		case bytes.Equal(a[from:at], was):
		case bytes.Equal(b[from:at], was):
			copy(page[from:at], was)
		default:
			guesses = append(guesses, span{from, at})
		}
	}
	if len(guesses) > maxGuesses {
		return nil
	}
	for choice := range 1 << len(guesses) {
		for bit, s := range guesses {
			source := [...]*image{a, b}[choice>>bit&1]
			copy(page[s.from:s.to], source[s.from:s.to])
		}
		if page.matchesHeader() {
			return page
		}
	}
	return nil
}

// receiptsSkip reports whether two rotten copies of a reissue tell of an update that began from
// a later version than best. That version was complete, so best is an old disk's.
//
// No checksum vouches for those receipts. So one counts only if both copies have it, if its
// counter lies between best's and the reissue's, and if it is not itself what has rotted.
func (g group) receiptsSkip(a, b *image, best *replica) bool {
	next := g.furthestFrom(best.stored.counter(), a.header())
	if !a.header().reissued() || a.header().counter() <= next {
		return false
	}
	for at := receiptsStart; at < bodyStart; at += receiptSize {
		receipt := a[at:][:receiptSize]
		if binary.LittleEndian.Uint32(receipt) == 0 || !bytes.Equal(receipt, b[at:][:receiptSize]) {
			continue
		}
		counterAt := at + receiptSize/2
		ahead := binary.LittleEndian.Uint32(a[counterAt:]) - uint32(next)
		if ahead == 0 || uint64(ahead) >= a.header().counter()-next {
			continue
		}
		isSoundWith := func(counter uint32) bool {
			mended := a.clone()
			binary.LittleEndian.PutUint32(mended[counterAt:], counter)
			return mended.matchesHeader()
		}
		if !isSoundWith(uint32(next)) && !isSoundWith(binary.LittleEndian.Uint32(best.image[counterAt:])) {
			return true
		}
	}
	return false
}
