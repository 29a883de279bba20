package pool

import (
	"time"

	"shoal/internal/nfsclient"
)

const (
	// outageLead is how long before its first unanswered call an outage is taken to have begun.
	outageLead = 5 * time.Second
	// outageGap is how long calls must go well for the next trouble to be another outage.
	outageGap = 10 * time.Second
)

// An Outage is a time in which calls may have been held up, because a front-end was silent or had been lost.
type Outage struct{ Start, End nfsclient.Date }

// LastOutage returns the zero Outage if there has been none. One that is going on ends now.
func (p *Pool) LastOutage() Outage {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.prolongOutage()
	return p.outage
}

// prolongOutage needs p.mu.
func (p *Pool) prolongOutage() {
	if len(p.links) == 0 && p.outage.End != 0 {
		p.outage.End = p.Now()
	}
}

// noteOutage is for a front-end that has been silent for the given time.
func (p *Pool) noteOutage(silence time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.Now()
	if time.Duration(now-p.outage.End) > outageGap {
		p.outage.Start = now - nfsclient.Date(silence+outageLead)
	}
	p.outage.End = now
}
