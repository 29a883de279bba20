package nfsclient

import (
	"cmp"
	"encoding/binary"
	"sync"
	"time"

	"shoal/internal/nfs/xdr"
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

// A Departure is asked, as each copy of a change goes into the socket, when the program that wanted it
// was last there. It returns 0 if that is still so. Otherwise the copy bears that date, and the cluster
// refuses it if it would undo anything newer.
type Departure func(now Date) Date

// A Copy describes one sending of a call.
type Copy struct {
	// SentAt is the zero time if none of it was sent.
	SentAt time.Time
	Date   Date
	// IsOrphan says that Date is that of a Departure, so another copy would be no younger.
	IsOrphan bool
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
	// The clock is read first. A program that is found to be there was then there at that date.
	now := clock.Now()
	var departed Date
	if call.Departure != nil {
		departed = call.Departure(now)
	}
	call.Last.Date = cmp.Or(departed, now)
	call.Last.IsOrphan = departed != 0

	const beforeCredential, emptyVerifier = 32, 8
	credentialSize := int(binary.BigEndian.Uint32(call.Message[beforeCredential-4:]))
	verifier := beforeCredential + xdr.Padded(credentialSize)
	e := append(make(encoder, 0, len(call.Message)+datesSize), call.Message[:verifier]...)
	e = e.u32(verifierDates).u32(datesSize).u64(uint64(call.Last.Date)).u64(uint64(call.FirstUnanswered))
	return append(e, call.Message[verifier+emptyVerifier:]...)
}
