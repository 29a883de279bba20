package arrival

import (
	"slices"
	"time"
)

// A process stutters if it has had stutterStops sure stops within stutterWindow, which add up to
// stutterStopped. One long stop is no stutter, since it says nothing of what comes next.
const (
	stutterWindow  = 2 * time.Second
	stutterStops   = 3
	stutterStopped = 1300 * time.Millisecond
)

// A stutterLog has the sure stops that ended within the last stutterWindow.
type stutterLog struct {
	stops []stop
	last  time.Time // when the process was last found to stutter
}

func (l *stutterLog) add(latest stop) {
	if latest.length < SureHold {
		return
	}
	l.stops = slices.DeleteFunc(l.stops, func(s stop) bool { return latest.woke.Sub(s.woke) > stutterWindow })
	l.stops = append(l.stops, latest)
	var stopped time.Duration
	for _, s := range l.stops {
		stopped += min(s.length, stutterWindow/stutterStops)
	}
	if len(l.stops) >= stutterStops && stopped >= stutterStopped {
		l.last = latest.woke
	}
}

// LastStutter returns when the process was last found to be stopped for most of the time, or the zero time.
func (w *Watchdog) LastStutter() time.Time {
	w.noteLife()
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stutters.last
}
