package arrival

import (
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
		if wait > time.Millisecond { // a shorter sleep would be rounded up to this
			time.Sleep(wait)
		} else if closed := c.closesWithin(max(wait, 0)); closed || wait <= 0 {
			return closed
		}
	}
}

func (c *Conn) closesWithin(wait time.Duration) (closed bool) {
	err := c.raw.Control(func(fd uintptr) {
		events, timeout := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, unix.NsecToTimespec(int64(wait))
		for err := error(unix.EINTR); err == unix.EINTR; {
			_, err = unix.Ppoll(events, &timeout, nil)
		}
		closed = events[0].Revents != 0
	})
	return closed || err != nil
}
