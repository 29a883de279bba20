package pool

import "shoal/internal/nfsclient"

// LastOutage returns the latest date at which calls may have been held up, because a front-end
// was silent or had been lost. It returns 0 if that has never been so.
func (p *Pool) LastOutage() nfsclient.Date {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.prolongOutage()
	return p.outage
}

// prolongOutage needs p.mu.
func (p *Pool) prolongOutage() {
	if len(p.links) == 0 && p.outage != 0 {
		p.outage = p.Now()
	}
}

func (p *Pool) noteOutage() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.outage = p.Now()
}
