package fair

import "time"

const (
	// A front-end counts as shared until one job has had it to itself for this long.
	sharedFor = time.Second
	// The window is adjusted at each tick, by a quarter.
	windowTick = 10 * time.Millisecond
	// Work comes to the processors in bursts. So the window grows only once they have not been busy for this long.
	calmFor = 100 * time.Millisecond
	// A modest job may take the work in progress to this many times the window.
	maxStretch = 32
	// leastWindow is for each processor. It is about 5 ms of its work.
	leastWindow = 4 << 20
)

// A window bounds the cost of the work in progress, while the front-end is shared.
//
// No fixed size would do. Requests that wait for drives, for a lock or for their clients
// use no processor, and would fill any window that keeps the queue for the processors short.
// Since this one grows whenever those are not busy, it cannot leave them idle for long,
// and no request waits for ever behind others that wait for it.
type window struct {
	inProgress int64
	size       int64 // 0 unless the front-end is shared
	busyAt     time.Time

	lastJob     *job // to have sent a request
	lastArrival time.Time
	sharedUntil time.Time
}

func (w *window) hasRoom() bool { return w.size == 0 || w.inProgress < w.size }

func (w *window) canStretch() bool { return w.inProgress < w.size*maxStretch }

// noteArrival begins or prolongs the sharing, if the last request was another job's.
func (s *Scheduler) noteArrival(j *job, now time.Time) {
	w := &s.window
	hasRival := w.lastJob != nil && w.lastJob != j && (!w.lastJob.isIdle() || now.Sub(w.lastArrival) < sharedFor)
	w.lastJob, w.lastArrival = j, now
	if !hasRival {
		return
	}
	w.sharedUntil = now.Add(sharedFor)
	if w.size == 0 {
		w.size = max(w.inProgress, s.leastWindow())
		go s.regulateWindow()
	}
}

func (s *Scheduler) leastWindow() int64 { return int64(s.options.Processors) * leastWindow }

// regulateWindow runs for as long as the front-end is shared.
func (s *Scheduler) regulateWindow() {
	s.options.IsBusy() // What came before does not count.
	for isShared := true; isShared; {
		time.Sleep(windowTick)
		isShared = s.adjustWindow(s.options.IsBusy())
	}
}

func (s *Scheduler) adjustWindow(isBusy bool) (isShared bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w := &s.window
	now := time.Now()
	switch {
	case now.After(w.sharedUntil) && len(s.contenders) <= 1:
		w.size = 0
	case isBusy:
		w.busyAt = now
		w.size = max(min(w.size, w.inProgress)*3/4, s.leastWindow())
	case len(s.contenders) > 0 && now.Sub(w.busyAt) > calmFor:
		w.size = w.inProgress * 5 / 4
	}
	s.dispatch(now)
	return w.size > 0
}
