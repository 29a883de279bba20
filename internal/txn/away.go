package txn

import (
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
)

// Stamps are no guard if a newer answer left none, or if a request's age is wrong.
//
// A refusal for a right that has been withdrawn leaves no stamp. So a request that was held through a long stop
// of its process is refused whatever the stamps say. Its client sends it again if it still waits.
// A shorter stop is left to the stamps, or a process that is starved of CPU would serve nobody.
//
// A request's age is by the local clock, which stands still while a machine is paused. And its
// deadline is wrong if the enclosures' clocks were set back while it was held. Either shows as a
// leap of the enclosures' time, which refuses every request in flight. The session may not have
// found the leap yet, so a request with a reason to suspect one has it ask before the commit.

const (
	// A request that was held through a realStop gets no benefit of the doubt about the clocks.
	realStop = 250 * time.Millisecond
	longStop = 1500 * time.Millisecond

	// worstClockError is how far two front-ends' clocks can differ before status says anything. Each may
	// follow an enclosure that is cluster.MaxClockSkew from the median, and misread that by half as much.
	worstClockError = 3 * cluster.MaxClockSkew
)

// A Watchdog knows when the front-end was paused or cut off.
type Watchdog interface {
	// Woke returns when it last woke from a stop of at least that length, or the zero time.
	Woke(stoppedFor time.Duration) time.Time
	// LastHeld returns the latest time at which it seemed paused or cut off, however briefly, and
	// the latest at which that was more than a busy processor or a slow drive. Either may be zero.
	LastHeld() (perhaps, surely time.Time)
	// LastCutOff returns when it was last cut off for long enough that a client may give up, or the zero time.
	LastCutOff() time.Time
	// FirstStopSince returns the start of the first time since t in which it could not read
	// requests, or the zero time. That start may be before t.
	FirstStopSince(t time.Time) time.Time
}

// Watch has requests judged by the stops that w finds.
func (db *DB) Watch(w Watchdog) { db.watchdog.Store(&w) }

func (db *DB) woke(stoppedFor time.Duration) time.Time {
	if w := db.watchdog.Load(); w != nil {
		return (*w).Woke(stoppedFor)
	}
	return time.Time{}
}

// wasCutOff reports whether the front-end has been cut off for long since r arrived.
func (r *Request) wasCutOff() bool {
	w := r.db.watchdog.Load()
	return w != nil && r.arrived.Before((*w).LastCutOff())
}

// wasHeld reports whether the front-end has been paused or cut off since r arrived.
func (r *Request) wasHeld() bool {
	w := r.db.watchdog.Load()
	if w == nil {
		return false
	}
	perhaps, _ := (*w).LastHeld()
	return r.arrived.Before(perhaps)
}

// firstStop returns when the front-end first ceased to read requests since r arrived, or the zero time.
func (r *Request) firstStop() time.Time {
	if w := r.db.watchdog.Load(); w != nil && r.ages() {
		return (*w).FirstStopSince(r.arrived)
	}
	return time.Time{}
}

// mayFollow reports whether s would be later than r's cutoff, but for an error of the clocks.
func (r *Request) mayFollow(s Stamp) bool {
	return s.at > r.cutoff-micros(worstClockError.Microseconds()) && s != r.stamp && !r.follows(s)
}

// sleptThroughAFault applies rule 6.
func (r *Request) sleptThroughAFault() bool {
	return r.ages() && (r.leap != r.db.session.LastLeap() || r.arrived.Before(r.db.woke(longStop)))
}

// clockDoubts are a request's reasons to suspect a leap.
type clockDoubts struct {
	// replacesStamped says that it replaces what a request wrote, which may be newer than it seems.
	replacesStamped atomic.Bool
	// foreseen is the latest stamp that it has met before its time, by the session's clock.
	foreseen atomic.Pointer[foresight]
}

type foresight struct {
	stamp micros
	met   time.Time
}

func (r *Request) noteReplaced(s Stamp) {
	if r != nil && s.at != 0 && s != r.stamp {
		r.replacesStamped.Store(true)
	}
}

func (r *Request) lookForFuture(s Stamp) {
	const usualClockError = 10 * time.Millisecond
	if s.at <= r.stamp.at || !s.Time().After(r.db.session.Now().Add(usualClockError)) {
		return
	}
	if f := r.foreseen.Load(); f == nil || s.at > f.stamp {
		r.foreseen.Store(&foresight{s.at, time.Now()})
	}
}

// doubtsClock returns when r last had reason to suspect a leap, or the zero time.
func (r *Request) doubtsClock() (since time.Time) {
	if !r.ages() {
		return since
	}
	if r.replacesStamped.Load() && r.IsOverdue() {
		since = r.arrived.Add(youth)
	}
	if f := r.foreseen.Load(); f != nil && f.met.After(since) {
		since = f.met
	}
	return since
}

// checkClock returns once the session would have found the leap that r suspects.
func (r *Request) checkClock(ctx context.Context) error {
	if doubt := r.doubtsClock(); !doubt.IsZero() {
		return r.db.session.CheckClock(ctx, doubt)
	}
	return nil
}
