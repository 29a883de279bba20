package pace

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A rush is what a checkpoint looks like to a front-end: many clients' changes are waiting at once.
// Reads do not count, since those of a corpus never end. Work that can wait stops for a rush, on every session.
//
// A rush that goes on is no checkpoint but the usual load. So a session stops for at most MaxYield, and
// regains that patience only as fast as time passes without a rush. In the long run it works at least half of the time.
//
// See journal/design/yielding-to-a-checkpoint.md.
const (
	// RushChanges are so many changes at once that they make a rush.
	RushChanges = 8
	// rushLingers bridges the gaps in a checkpoint, and lets a heartbeat see a short one.
	rushLingers = time.Second
	// MaxYield is twice the stall that a checkpoint is meant to have.
	MaxYield = 30 * time.Second
	// RushPoll is how often a front-end must call WatchRush.
	RushPoll = 100 * time.Millisecond
	// headStart lets a small piece of work end without waiting for any rush.
	headStart = time.Second
)

// Peers are the cluster's other sessions.
type Peers interface {
	// SetRushed says whether they should yield to this one's clients.
	SetRushed(bool)
	// ArePeersRushed reports whether enough of them have said so.
	ArePeersRushed() bool
}

type rush struct {
	changes atomic.Int64
	// hasPeaked says that RushChanges have been waiting since the last look.
	hasPeaked atomic.Bool

	mu                 sync.Mutex
	lookedAt, peakedAt time.Time
	isOn, isUrgent     bool
	isWatched          bool
	// yielded is how much of MaxYield is used up.
	yielded time.Duration
}

// BeginChange says that a call which has begun is a change, until EndChange.
func (f *Foreground) BeginChange() {
	if f.rush.changes.Add(1) == RushChanges {
		f.rush.hasPeaked.Store(true)
	}
}

// EndChange goes with BeginChange.
func (f *Foreground) EndChange() { f.rush.changes.Add(-1) }

// A Call is for a client that may turn out to be waiting for a change. Nobody waits for the zero value.
type Call struct {
	foreground *Foreground
	isChange   bool
}

// BeginCall is Begin, until the call's End.
func (f *Foreground) BeginCall() Call {
	f.Begin()
	return Call{foreground: f}
}

// NoteChange may be called more than once.
func (c *Call) NoteChange() {
	if c.foreground != nil && !c.isChange {
		c.isChange = true
		c.foreground.BeginChange()
	}
}

// End goes with BeginCall.
func (c *Call) End() {
	if c.isChange {
		c.foreground.EndChange()
	}
	c.foreground.End()
}

// WatchRush keeps the peers informed. While upkeep is urgent, the session neither yields nor asks others to.
func (f *Foreground) WatchRush(isUrgent bool) {
	f.rush.mu.Lock()
	defer f.rush.mu.Unlock()
	if !f.rush.isWatched {
		// A front-end begins with no patience. Otherwise nothing would get done while they kept restarting under load.
		f.rush.isWatched = true
		f.rush.yielded = MaxYield
		f.rush.lookedAt = time.Now()
	}
	f.rush.isUrgent = isUrgent
	f.lookForRush()
}

// lookForRush is called with the rush's lock held.
func (f *Foreground) lookForRush() {
	r, now := &f.rush, time.Now()
	// A session that has not been looking has not been yielding either.
	if passed := now.Sub(r.lookedAt); r.isOn && passed < rushLingers {
		r.yielded = min(r.yielded+passed, MaxYield)
	} else {
		r.yielded -= min(passed, r.yielded)
	}
	r.lookedAt = now
	if r.hasPeaked.Swap(false) || r.changes.Load() >= RushChanges {
		r.peakedAt = now
	}
	r.isOn = now.Sub(r.peakedAt) < rushLingers
	if f.Peers != nil {
		f.Peers.SetRushed(r.isOn && r.isPatient())
		r.isOn = r.isOn || f.Peers.ArePeersRushed()
	}
}

func (r *rush) isPatient() bool { return r.yielded < MaxYield && !r.isUrgent }

type headStartKey struct{}

// WithHeadStart returns a context for some work that begins now, and may be small. At first that does not yield.
// A part of such work gets no second head start.
func WithHeadStart(ctx context.Context) context.Context {
	if HasHeadStart(ctx) {
		return ctx
	}
	return context.WithValue(ctx, headStartKey{}, time.Now().Add(headStart))
}

// HasHeadStart reports whether ctx comes from WithHeadStart, however long ago.
func HasHeadStart(ctx context.Context) bool { return ctx.Value(headStartKey{}) != nil }

// MustYield reports whether work that can wait should do so now.
func (f *Foreground) MustYield(ctx context.Context) bool {
	if until, ok := ctx.Value(headStartKey{}).(time.Time); ok && time.Now().Before(until) {
		return false
	}
	r := &f.rush
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.hasPeaked.Load() || time.Since(r.lookedAt) >= RushPoll {
		f.lookForRush()
	}
	return r.isOn && r.isPatient()
}

// YieldToRush waits while MustYield holds. It fails only if ctx ends meanwhile.
// The caller must hold nothing that a client could be waiting for.
func (f *Foreground) YieldToRush(ctx context.Context) error {
	for f.MustYield(ctx) {
		if err := Sleep(ctx, RushPoll); err != nil {
			return err
		}
	}
	return nil
}
