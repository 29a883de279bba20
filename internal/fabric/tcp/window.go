package tcp

import (
	"sync"
	"time"
)

// A window bounds the bytes of large writes that a link has on the network. The
// rest wait here, where no small request is behind them.
//
// Every stripe needs every enclosure. So under full load, all that the front-ends have
// in flight gathers in the network before the slowest, however little slower that is.
// Reads and pings wait in that queue too, or are lost from it.
//
// TCP does not prevent this, since it never goes below a few packets for a connection,
// and an enclosure has hundreds. Nor can the layers above, by having fewer stripes in
// flight: one is several megabytes, and thinner ones cost more for each byte.
//
// The window grows while writes wait for it and packets spend less than targetQueue in
// queues, and shrinks while they spend more. Even one write from each front-end can be
// too much. So a write that has met a queue also keeps its share for a while after it has
// been answered, and the link rests. That is only for the sake of small requests, so it is
// not done where the switches let those pass.
type window struct {
	target time.Duration // for the queue
	least  int           // size

	mu        sync.Mutex
	size      int
	inFlight  int
	congested bool     // the last write to be answered had met a long queue
	waiting   []*share // oldest first; bounded by callers, whose memory they point to
}

const (
	// Writes shorter than minWindowed pass by, since they cost more in messages than in bytes.
	minWindowed = 32 << 10
	// A write goes if there is any room at all, so minWindow lets long ones go one at a time.
	minWindow = 128 << 10

	targetQueue = 20 * time.Millisecond
	// A link rests for restFactor times what the queue exceeded the target by, up to maxRest.
	restFactor = 4
	maxRest    = 600 * time.Millisecond

	// A share lapses, so that a silent drive cannot hold up the writes to its neighbours.
	// On a congested link it lasts longer, since another write would only add to the queue.
	shareLapse     = 400 * time.Millisecond
	congestedLapse = 1200 * time.Millisecond
)

// A share is one write's part of a window.
type share struct {
	window *window
	bytes  int
	send   func()

	sentAt time.Time
	lapse  *time.Timer
	rest   time.Duration
}

func newWindow() *window { return &window{size: minWindow, target: targetQueue, least: minWindow} }

// enter calls s.send once there is room, and may return before that. The write
// must then end with a call of s.end.
func (w *window) enter(s *share) {
	s.window = w
	w.change(func() { w.waiting = append(w.waiting, s) })
}

// answered takes the kernel's estimate of how long packets now spend in queues: those
// of large writes, and those of small requests.
func (s *share) answered(queued, smallQueued time.Duration) {
	// That estimate lags by several writes. This one's own time is fresh, but it
	// includes the drive's, and a slow drive is no reason to keep the network idle.
	queued = min(queued, time.Since(s.sentAt))

	w := s.window
	w.mu.Lock()
	defer w.mu.Unlock()
	w.congested = queued > w.target
	switch {
	case w.congested:
		excess := queued - w.target
		w.size = max(w.size-int(float64(s.bytes)*excess.Seconds()/queued.Seconds()), w.least)
		if smallQueued > targetQueue {
			s.rest = min(restFactor*excess, maxRest)
			rests.Add(s.rest.Seconds())
		}
	case len(w.waiting) > 0:
		w.size += s.bytes / 4
	}
}

// end gives back a share, unless it has lapsed. It sends the next writes on another
// goroutine, because a call can end while its link is locked.
func (s *share) end() {
	if s.lapse.Stop() {
		w := s.window
		time.AfterFunc(s.rest, func() { w.change(func() { w.inFlight -= s.bytes }) })
	}
}

// expire gives back the share of a write that is overdue. Unless the network is to
// blame, more such writes are likely to be waiting, and they should not lapse one by one.
func (s *share) expire() {
	w := s.window
	w.change(func() {
		w.inFlight -= s.bytes
		if !w.congested && len(w.waiting) > 0 {
			w.size += 4 * s.bytes
		}
	})
}

// change makes an edit, and sends the writes for which there is then room.
func (w *window) change(edit func()) {
	w.mu.Lock()
	edit()
	lapse := shareLapse
	if w.congested {
		lapse = congestedLapse
	}
	var admitted []*share
	for len(w.waiting) > 0 && w.inFlight < w.size {
		s := w.waiting[0]
		w.waiting[0] = nil
		w.waiting = w.waiting[1:]
		w.inFlight += s.bytes
		s.sentAt = time.Now()
		s.lapse = time.AfterFunc(lapse, s.expire)
		admitted = append(admitted, s)
	}
	w.mu.Unlock()
	for _, s := range admitted {
		s.send()
	}
}
