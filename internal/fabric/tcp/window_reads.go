package tcp

import "time"

// Long reads gather at the slowest enclosure as writes do, and would give its link seconds of replies
// to send before any sample's. So they have a window too. But a read cannot skip an enclosure, and
// a delay that it has not caused must not starve it. So their window allows a longer queue, never
// rests, and is not used at all until a read has met such a queue.
const (
	targetReadQueue = 60 * time.Millisecond
	// The window is used until no read has met a queue, or waited for it, for readWindowLife.
	readWindowLife = 2 * time.Second
)

func newReadWindow() *window {
	return &window{size: minWindow, target: targetReadQueue, least: minWindowed}
}

// windowsReads reports whether long reads must pass the link's window.
func (l *link) windowsReads() bool { return uptime() < time.Duration(l.windowsReadsUntil.Load()) }

// noteLongRead is told of each that has been answered.
func (ln *lane) noteLongRead(c call) {
	l, now := ln.path.link, uptime()
	var queued time.Duration
	if now-c.enqueued > targetReadQueue { // Asking the kernel costs a system call.
		queued = ln.queueing()
	}
	if c.share != nil {
		c.share.answered(queued, 0)
	}
	if queued > targetReadQueue || c.share != nil && l.readWindow.hasWaiters() {
		l.windowsReadsUntil.Store(int64(now + readWindowLife))
	}
}

func (w *window) hasWaiters() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.waiting) > 0
}
