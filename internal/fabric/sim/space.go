package sim

import "shoal/internal/fabric"

const pageSize = 4096

// A space is a sparse range of bytes: the pages that have been written, by number.
type space map[int64]*[pageSize]byte

func (s space) read(offset int64, into []byte) {
	for len(into) > 0 {
		n := min(len(into), int(pageSize-offset%pageSize))
		if page := s[offset/pageSize]; page != nil {
			copy(into[:n], page[offset%pageSize:])
		} else {
			clear(into[:n])
		}
		offset, into = offset+int64(n), into[n:]
	}
}

func (s space) write(offset int64, data []byte) {
	for len(data) > 0 {
		n := copy(s.page(offset)[offset%pageSize:], data)
		offset, data = offset+int64(n), data[n:]
	}
}

func (s space) flip(offset int64) { s.page(offset)[offset%pageSize] ^= 0xff }

// page returns the page that holds offset, which it creates if need be.
func (s space) page(offset int64) *[pageSize]byte {
	page := s[offset/pageSize]
	if page == nil {
		page = new([pageSize]byte)
		s[offset/pageSize] = page
	}
	return page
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
