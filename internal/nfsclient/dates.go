package nfsclient

import (
	"cmp"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"
)

// A front-end cannot see how long the network has held a call. So a connection that has a
// Clock writes on each change when it was sent, in the cluster's time. The dates go in the
// call's verifier, which older front-ends ignore. Package rpc has the format.
const (
	verifierDates = 0x53484431
	datesSize     = 16
	readingSize   = 8
)

// Two clocks are taken to drift apart by at most one part in driftRatio.
const driftRatio = 10_000

// A Date is a time by the cluster's clock, in nanoseconds since 1970. 0 means unknown.
type Date int64

// A Clock learns the cluster's time from replies. It errs on the early side, so a call may
// seem older than it is, but not younger. It is safe for concurrent use.
type Clock struct {
	mu      sync.Mutex
	reading Date
	readBy  time.Time // when the cluster's clock had surely reached reading
}

// Now returns 0 until some front-end has told the time.
func (c *Clock) Now() Date {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at(time.Now())
}

func (c *Clock) at(t time.Time) Date {
	if c.reading == 0 {
		return 0
	}
	passed := t.Sub(c.readBy)
	return c.reading + Date(passed-passed/driftRatio)
}

// learn takes in a reading that was made after asked. A reply that was slow to come does not
// set the clock back, unless it shows that the clock is ahead.
func (c *Clock) learn(reading Date, asked time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if estimate := c.at(now); estimate < reading || estimate > reading+Date(now.Sub(asked)) {
		c.reading = reading
		c.readBy = now
	}
}

// A Departure says when the program that wanted some changes was last there. Copies that are
// sent later bear that date, so the cluster refuses them if they would undo anything newer.
// It is safe for concurrent use.
type Departure struct {
	at         atomic.Int64
	latestDate atomic.Int64 // of the copies that have been postdated
}

// Record notes the departure, unless an earlier one is known.
func (d *Departure) Record(at Date) { d.at.CompareAndSwap(0, int64(at)) }

// LatestDate returns that of the last postdated copy, or 0. None that is sent after Record is postdated.
func (d *Departure) LatestDate() Date { return Date(d.latestDate.Load()) }

func (d *Departure) notePostdated(date Date) {
	if d != nil {
		d.latestDate.Store(max(d.latestDate.Load(), int64(date))) // Its copies go one at a time.
	}
}

// date returns 0 while the program is there.
func (d *Departure) date() Date {
	if d == nil {
		return 0
	}
	return Date(d.at.Load())
}

// A Copy describes one sending of a call.
type Copy struct {
	// SentAt is the zero time if none of it was sent.
	SentAt time.Time
	Date   Date
	// IsOrphan says that Date is that of a Departure, so another copy would be no younger.
	IsOrphan bool
	// Transit is how long after Date the server read it, or 0 if that is unknown.
	Transit time.Duration
}

// date notes that a copy of the call is being sent, and returns its message.
func (call *Call) date(clock *Clock) []byte {
	call.Last = Copy{SentAt: time.Now()}
	if clock == nil {
		return call.Message
	}
	// NULL is how a client that has no change to make learns the time.
	if _, procedure := call.target(); call.ChangesNothing() && procedure != procNull {
		return call.Message
	}
	// The clock is read first. A departure that is recorded just after is then no earlier than the date.
	now := clock.Now()
	postdated := now
	if now != 0 && call.Postdate > 0 {
		postdated += Date(call.Postdate)
		call.Departure.notePostdated(postdated) // Whoever records a departure that this copy misses will see it.
	}
	departed := call.Departure.date()
	call.Last.Date = cmp.Or(departed, now)
	call.Last.IsOrphan = departed != 0

	const beforeCredential, emptyVerifier = 32, 8
	credentialSize := int(binary.BigEndian.Uint32(call.Message[beforeCredential-4:]))
	verifier := beforeCredential + credentialSize + padding(credentialSize)
	e := append(make(encoder, 0, len(call.Message)+datesSize), call.Message[:verifier]...)
	e = e.u32(verifierDates).u32(datesSize).u64(uint64(cmp.Or(departed, postdated))).u64(uint64(call.FirstUnanswered))
	return append(e, call.Message[verifier+emptyVerifier:]...)
}
