package device

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A lone program sends its next request as soon as it has woken, and that would then wait for this thread to wake.
// So a worker that has answered the only request stays awake for a moment. See journal/design/cost-of-a-request.md.

const (
	// shortPoll is longer than a program takes to wake, and longPoll about as long as the copy of a MiB takes.
	shortPoll, longPoll = 50 * time.Microsecond, 300 * time.Microsecond
	maxSkippedPolls     = 32
)

// A poller is safe for concurrent use.
type poller struct {
	mu sync.Mutex
	// misses counts the polls in a row that have found nothing. After each, as many are skipped, so a slow program costs little.
	misses, toSkip int
}

// pollIfUseful calls look until that finds a request, or the time is up.
func (p *poller) pollIfUseful(limit time.Duration, look func() bool) {
	if !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	if p.toSkip > 0 {
		p.toSkip--
		return
	}
	for began := time.Now(); time.Since(began) < limit; {
		if look() {
			p.misses = 0
			return
		}
	}
	p.toSkip = p.misses
	p.misses = min(p.misses+1, maxSkippedPolls)
}

// pollIfLone is given a request that has been served.
func (d *Device) pollIfLone(r *request) {
	d.mu.Lock()
	isLone := len(d.running) == 0
	d.mu.Unlock()
	switch {
	case !isLone:
	case int(r.answerHeader.Length) > d.MaxWrite/2:
		d.poller.pollIfUseful(longPoll, func() bool {
			unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The reader may be waiting for this very core.
			return d.hasRequest()
		})
	default:
		d.poller.pollIfUseful(shortPoll, d.hasRequest)
	}
}

func (d *Device) hasRequest() bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(d.descriptor), Events: unix.POLLIN}}, 0)
	return ready > 0
}
