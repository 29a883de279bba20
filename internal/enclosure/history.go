package enclosure

// A history remembers roughly which places in Bulk have been read lately.
type history [historySlots]uint32 // 1 + the number of a granule, or 0

const (
	historySlots = 16 << 10
	// granule keeps the middles of any two large reads apart, unless they overlap.
	granule = minUncachedRead
)

// note records a read, and reports whether it was not the first.
func (h *history) note(offset int64) (again bool) {
	n := uint32(offset / granule)
	slot := &h[n%historySlots]
	again, *slot = *slot == n+1, n+1
	return again
}

// forget is for bytes that are being replaced.
func (h *history) forget(s span) {
	for n := s.lo / granule; n*granule < s.hi; n++ {
		h[n%historySlots] = 0
	}
}
