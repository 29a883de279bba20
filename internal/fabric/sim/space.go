package sim

import (
	"shoal/internal/fabric"
	"shoal/internal/fabric/sparse"
)

const pageSize = sparse.PageSize

// A space is the bytes of a fabric.Space.
type space sparse.Bytes

func (s space) read(offset int64, into []byte)  { sparse.Bytes(s).Read(offset, into) }
func (s space) write(offset int64, data []byte) { sparse.Bytes(s).Write(offset, data) }

func (s space) flip(offset int64) {
	var b [1]byte
	s.read(offset, b[:])
	s.write(offset, []byte{^b[0]})
}

// zero visits the written pages, since the range is usually far larger.
func (s space) zero(offset, length int64) {
	for number, page := range s {
		from := max(offset-number*pageSize, 0)
		to := min(offset+length-number*pageSize, pageSize)
		if to-from == pageSize {
			delete(s, number)
		} else if from < to {
			clear(page[from:to])
		}
	}
}

// grows reports whether a patch needs a page that has not been written.
func (s space) grows(p fabric.Patch) bool {
	for at, end := p.Offset, p.Offset+int64(p.DataLength()); at < end; at += pageSize - at%pageSize {
		if s[at/pageSize] == nil {
			return true
		}
	}
	return false
}

func (s space) clone() space {
	c := make(space, len(s))
	for number, page := range s {
		c[number] = new(*page)
	}
	return c
}
