package cell

import (
	"bytes"
	"cmp"

	"shoal/internal/cluster"
)

// A power cut can leave an update on two members, and make the third suspect. If
// those two then rot, only two drives are at fault, yet the third's version may
// not be used: it looks just like an old disk's, from before an acked update.
//
// But two copies seldom rot in the same place. So the newer version is pieced
// together from both, and its checksum says whether that has worked.

// maxGuesses bounds the places at which both copies are tried. Each doubles the
// work, and the chance that a wrong page has the right checksum.
const maxGuesses = 8

// salvage mends one of two rotten copies, and returns the newest sound replica.
func (s *Store) salvage(g group, replicas []replica) (*replica, error) {
	i := g.pieceTogether(replicas)
	if i < 0 {
		return nil, s.condemn(g, replicas)
	}
	whole := replicas[i].image
	repair := g.swap(i, whole.header(), whole.changesFrom(nil), new(header)[:])
	return newest(replicas), s.copyTo(g, whole, []cluster.Op{repair})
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
				if replicas[i] = (replica{header: a.header, image: whole}); g.canRestore(replicas, newest(replicas)) {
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
