package device

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A lone program sends its next request as soon as it has woken, and that would then wait for this thread to wake.
// So a worker that has answered the only request stays awake for a moment, and reads the next itself. If it only
// looked, the worker whose turn it is in Go's poller would get the request, and on another thread. See journal/design/cost-of-a-request.md.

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
func (p *poller) pollIfUseful(limit time.Duration, look func() bool) (isFound bool) {
	if !p.mu.TryLock() {
		return false
	}
	defer p.mu.Unlock()
	if p.toSkip > 0 {
		p.toSkip--
		return false
	}
	for began := time.Now(); time.Since(began) < limit; {
		if look() {
			p.misses = 0
			return true
		}
	}
	p.toSkip = p.misses
	p.misses = min(p.misses+1, maxSkippedPolls)
	return false
}

// pollIfLone reports whether the worker has read its next request, or has failed to.
func (d *Device) pollIfLone(r *request) (isDone bool) {
	if hasAnswered := r.answerHeader.Length > 0; !hasAnswered || !d.isIdle() {
		return false
	}
	if int(r.answerHeader.Length) <= d.MaxWrite/2 {
		return d.poller.pollIfUseful(shortPoll, func() bool { return r.tryToRead(0) })
	}
	return d.poller.pollIfUseful(longPoll, func() bool {
		unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // The reader may be waiting for this very core.
		return r.tryToRead(0)
	})
}

func (d *Device) isIdle() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.running) == 0
}
