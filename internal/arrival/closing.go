package arrival

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A burst begins after this much silence, which may have been a partition.
	burstGap = 250 * time.Millisecond
	// A burst has paused once nothing has come for quietTrips round trips. After
	// maxTrips, slow start has emptied any send buffer.
	quietTrips, maxTrips = 2, 16
	longestRoundTrip     = 25 * time.Millisecond
)

// A burst is the bytes since a silence.
//
// When a partition heals, the client's kernel sends one segment and waits for it
// to be acknowledged. So a request that the client gave up on comes first, looking
// new, and the close that disowns it comes at least a round trip later.
type burst struct {
	roundTrip       time.Duration
	began, lastRead time.Time
}

func (b *burst) read(fd int, now time.Time) {
	if now.Sub(b.lastRead) > burstGap {
		// The kernel would hold the acknowledgement back, for the reply to carry.
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
		now = time.Now()
		b.began = now
	}
	b.lastRead = now
}

// untilComplete is how long it may take for a close behind the burst to arrive.
func (b *burst) untilComplete() time.Duration {
	return min(time.Until(b.lastRead.Add(quietTrips*b.roundTrip)), time.Until(b.began.Add(maxTrips*b.roundTrip)))
}

// A request that may have been held up for AbandonedAfter is served only if its client is still
// there: see PeerClosed. Otherwise it has probably been sent elsewhere, and would be served for nothing.
const AbandonedAfter = 250 * time.Millisecond

// PeerClosed reports whether the client has closed or reset the connection,
// even if bytes that it sent before are still unread. It costs a system call,
// and just after a silence, the wait for a close that may be on its way.
func (c *Conn) PeerClosed() bool {
	for {
		c.mu.Lock()
		wait := c.burst.untilComplete()
		c.mu.Unlock()
		// A wait inside the system call would keep this thread's processor from all the other calls.
		switch {
		case wait <= 0:
			return c.hasClosed()
		case wait <= longestYield:
			runtime.Gosched()
		default:
			time.Sleep(wait)
		}
	}
}

// An idle process sleeps for a millisecond at least. A wait of up to longestYield yields instead.
const longestYield = 200 * time.Microsecond

func (c *Conn) hasClosed() (closed bool) {
	err := c.raw.Control(func(fd uintptr) {
		events := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		closed = poll(events) == nil && events[0].Revents != 0
	})
	return closed || err != nil
}
