package tcp

import "time"

// An enclosure whose host withholds the CPU, or whose link has a backlog, falls silent again and again, and
// for varying times. Giving it up moves metadata. So a link waits the longer, the longer the silences that it has lately met.
const (
	patienceFactor = 3
	// maxPatience, in ticks, exceeds unreachableAfter by less than the time for which
	// a session may disagree with the others about an enclosure, and still serve.
	maxPatience   = 50
	silenceMemory = 30 * time.Second
)

// patience belongs to a link's watch.
type patience struct {
	longest int           // silence, in ticks
	metAt   time.Duration // an uptime
}

// note takes in a silence that has ended, or has been given up on.
func (p *patience) note(silence int, now time.Duration) {
	if silence >= p.longest || now-p.metAt > silenceMemory {
		p.longest, p.metAt = silence, now
	}
}

// limit returns the silence after which the enclosure is unreachable.
func (p *patience) limit(now time.Duration) (ticks int) {
	if now-p.metAt > silenceMemory {
		return unreachableAfter
	}
	return min(max(patienceFactor*p.longest, unreachableAfter), maxPatience)
}
