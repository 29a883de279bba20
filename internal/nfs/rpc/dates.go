package rpc

import (
	"time"

	"shoal/internal/arrival"
	"shoal/internal/nfs/xdr"
)

// A native mount dates its changes, since the network may hold a call for any time and then
// deliver it looking new. It uses a verifier of Shoal's own, which other servers ignore. The
// reply's verifier tells it the time. All are nanoseconds since 1970 by the cluster's clock,
// or 0 for none.
//
//	call   | sent | when the first copy that had no answer was sent |
//	reply  | now |
const (
	verifierDates = 0x53484431 // "SHD1", whose last byte is the version
	readingSize   = 8

	// dateError is txn.ClockError: how far ahead the front-end may be that has told a client the time.
	dateError = 100 * time.Millisecond
	// oldestDate keeps the age of any date within a time.Duration.
	oldestDate = 24 * time.Hour
)

// UseClock has the server heed its clients' dates. It must be called before any connection is served.
func (s *Server) UseClock(now func() time.Time) { s.now = now }

// heedDates makes a call as old as its client says, and appends the reply's verifier.
func (s *Server) heedDates(c *Call) {
	c.FirstSent = time.Time{}
	c.WasDelayed = false
	c.IsDated = c.verifierFlavour == verifierDates
	if !c.IsDated || s.now == nil {
		c.Reply.Uint32(authNone, 0)
		return
	}
	// A pause between these two readings makes the call older, which is safe.
	localNow := time.Now()
	now := s.now()
	c.Reply.Uint32(verifierDates, readingSize)
	c.Reply.Uint64(uint64(now.UnixNano()))

	local := func(date uint64) time.Time {
		age := now.Sub(time.Unix(0, int64(date)))
		return localNow.Add(-min(max(age, 0), oldestDate))
	}
	d := xdr.NewDecoder(c.verifier)
	sent, firstSent := d.Uint64(), d.Uint64()
	if sent != 0 && local(sent).Before(c.Arrived) {
		c.WasDelayed = c.Arrived.Sub(local(sent)) > arrival.AbandonedAfter
		c.Arrived = local(sent)
	}
	// The connection's date is only a bound for whatever a fault may have held. This call says when it was sent.
	if sent != 0 && c.InDoubt && int64(sent) <= now.Add(dateError).UnixNano() {
		c.InDoubt = false
		c.WasDelayed = c.Received.Sub(local(sent)) > arrival.AbandonedAfter
		if earliest := local(sent).Add(-dateError); earliest.After(c.Arrived) {
			c.Arrived = earliest
		}
	}
	if firstSent != 0 {
		c.FirstSent = local(firstSent)
	}
}
