package arrival

import "time"

const (
	// Fewer unread bytes than narrowestWindow never close a receive window.
	narrowestWindow = 16 << 10
	// A socket that goes undrained for less than holdUp is no different, to its
	// client, from a slow link.
	holdUp = 100 * time.Millisecond
	// settleSweeps is how many sweeps must find a socket empty after a hold-up.
	// That much time with the window open drains a send buffer of 4 MiB at 200 Mbit/s.
	settleSweeps = 5
	// The socket buffers at the two ends hold at most marks*markStride bytes.
	marks      = 16
	markStride = 4 << 20
)

// A history infers, from what was seen of a socket, how old its next byte can be.
//
// An empty socket proves less than it seems to. If it was full a moment ago, the
// client may hold megabytes behind the closed window, as old as the hold-up, and
// they reach the kernel with fresh timestamps a round trip later. So after a
// hold-up the floor stays put until the reader is seen to be waiting for the
// client again, or has read more than any buffer can have held.
type history struct {
	floor time.Time // no unread byte is older

	emptyAt    time.Time
	sinceEmpty int64 // bytes read since emptyAt
	unsettled  int   // sweeps that have yet to find the socket empty

	position int64
	passed   [marks]time.Time // a ring: just before position passed each of the last strides
}

// read records a call that started at t and returned n bytes, which were all
// that there was if drained. It returns the date of the last one.
func (h *history) read(t time.Time, n int, drained bool) time.Time {
	stride := h.position / markStride
	h.position += int64(n)
	h.sinceEmpty += int64(n)
	for ; stride < h.position/markStride; stride++ {
		h.raise(h.passed[stride%marks])
		h.passed[stride%marks] = t
	}
	date := h.floor
	// A slow reader drains a full window at every call, and is not keeping up.
	if drained && h.sinceEmpty < narrowestWindow {
		h.sawEmpty(t)
	}
	return date
}

// sawEmpty records that the socket was empty at t or later, with nothing read since.
func (h *history) sawEmpty(t time.Time) {
	if h.sinceEmpty >= narrowestWindow && t.Sub(h.emptyAt) > holdUp {
		h.unsettled = settleSweeps
	}
	h.emptyAt, h.sinceEmpty = t, 0
	if h.unsettled == 0 {
		h.raise(t)
	}
}

// caughtWaiting records that a sweep found the socket empty. Sweeps come at
// moments that do not depend on the reader, so they sample how long it waits.
func (h *history) caughtWaiting() { h.unsettled = max(h.unsettled-1, 0) }

func (h *history) raise(t time.Time) {
	if t.After(h.floor) {
		h.floor = t
	}
}
