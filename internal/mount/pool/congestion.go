package pool

import (
	"slices"
	"time"
)

// Pings also queue on the mount's own link, or wait for its machine. If it gave up front-ends for that, it would throw
// away the bytes on their way and fetch them again, and its queue would never drain. So while most of the other
// front-ends are slow to answer pings too, a silent one gets longer. See journal/design/a-mounts-own-queue.md.

const (
	// A front-end may be silent for silentBy times as long as a ping of the median other one takes.
	silentBy = 4
	// That takes minWitnesses others, which have each answered something within witnessMemory.
	minWitnesses  = 4
	witnessMemory = 2 * time.Second
)

// A timedPing is one that has been answered.
type timedPing struct {
	answeredAt time.Time
	took       time.Duration
}

// allowedSilence returns 0 if the other links show nothing.
func (l *Link) allowedSilence() time.Duration {
	links, _ := l.pool.current()
	var pings []time.Duration
	for _, other := range links {
		if at := other.answeredAt.Load(); other != l && at != nil && time.Since(*at) < witnessMemory {
			pings = append(pings, other.recentPing())
		}
	}
	if len(pings) < minWitnesses {
		return 0
	}
	slices.Sort(pings)
	return silentBy * pings[(len(pings)-1)/2]
}

// recentPing returns 0 for a link that has answered too promptly to be pinged.
func (l *Link) recentPing() time.Duration {
	if ping := l.lastPing.Load(); ping != nil && time.Since(ping.answeredAt) < witnessMemory {
		return ping.took
	}
	return 0
}
