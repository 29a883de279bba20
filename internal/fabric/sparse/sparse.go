// Package sparse keeps a long range of bytes in memory, of which few have been written.
package sparse

// PageSize is the unit in which memory is taken.
const PageSize = 4096

// Bytes are the pages that have been written, by number. The rest reads as zeros.
type Bytes map[int64]*[PageSize]byte

// Read fills into from offset.
func (s Bytes) Read(offset int64, into []byte) {
	for len(into) > 0 {
		n := min(len(into), int(PageSize-offset%PageSize))
		if page := s[offset/PageSize]; page != nil {
			copy(into[:n], page[offset%PageSize:])
		} else {
			clear(into[:n])
		}
		offset, into = offset+int64(n), into[n:]
	}
}

// Write copies data to offset.
func (s Bytes) Write(offset int64, data []byte) {
	for len(data) > 0 {
		n := copy(s.page(offset)[offset%PageSize:], data)
		offset, data = offset+int64(n), data[n:]
	}
}

// page returns the page that holds offset, which it creates if need be.
func (s Bytes) page(offset int64) *[PageSize]byte {
	page := s[offset/PageSize]
	if page == nil {
		page = new([PageSize]byte)
		s[offset/PageSize] = page
	}
	return page
}
