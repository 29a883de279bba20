package tcp

import (
	"slices"
	"time"
)

// restartTime is how long a server may refuse without that counting. An enclosure that is given up has its
// members replaced and taken back, which one that only restarts, as for an upgrade, should be spared.
const restartTime = 300 * time.Millisecond

// noteRefusal records that a server has refused a connection, or hung up on it. That is no silence, which may
// only be a delay: the server or its enclosure is not running. Once all have done so, the link waits no longer.
// A link that has never met its enclosure does wait, since that may be starting too.
func (l *link) noteRefusal(server int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused[server] = true
	if l.verdict == nil && l.lastMet.Load() != nil && !slices.Contains(l.refused, false) {
		l.condemnForCause()
	}
}
