package fabric

import (
	"sync"
	"time"
)

// An Effort is how a drive's disk fares with Bulk transfers. It leaves out
// queueing and caches, so it tells a slow drive from one that has much to do.
type Effort struct {
	// Busy is for how long, in all, the disk has had a transfer under way.
	Busy time.Duration
	// Pace is the busy time that a MiB has lately taken, or 0 if none has moved.
	Pace time.Duration
}

const (
	// A Pace looks back over paceTransfers, or as few as took paceTime.
	paceTransfers = 32
	paceTime      = 100 * time.Millisecond
	// transferCost is what starting a transfer is worth, in bytes.
	transferCost = 64 << 10
)

// An EffortMeter keeps a drive's Effort. Its zero value is ready.
type EffortMeter struct {
	mu       sync.Mutex
	underWay int
	counted  time.Time // up to when total.busy has been
	total    tally
	past     [paceTransfers]tally // totals after the latest transfers; a ring
	oldest   int
}

type tally struct {
	busy  time.Duration
	bytes int64
}

// Begin says that the disk has been given a transfer, until End. Its bytes count
// at once, so that a long one does not make the disk look slow.
func (m *EffortMeter) Begin(bytes int) {
	m.update(func() {
		m.underWay++
		m.total.bytes += int64(bytes) + transferCost
	})
}

// End goes with Begin.
func (m *EffortMeter) End() {
	m.update(func() {
		m.underWay--
		m.past[m.oldest], m.oldest = m.total, (m.oldest+1)%paceTransfers
	})
}

// Read includes the time of transfers that have yet to end, and may never.
func (m *EffortMeter) Read() (e Effort) {
	m.update(func() {
		from := m.past[m.oldest]
		for i := 1; i < paceTransfers; i++ {
			if t := m.past[(m.oldest+i)%paceTransfers]; t.bytes < m.total.bytes && m.total.busy-t.busy >= paceTime {
				from = t
			}
		}
		if e.Busy = m.total.busy; m.total.bytes > from.bytes {
			e.Pace = time.Duration(float64(m.total.busy-from.busy) / float64(m.total.bytes-from.bytes) * (1 << 20))
		}
	})
	return e
}

func (m *EffortMeter) update(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if m.underWay > 0 {
		m.total.busy += now.Sub(m.counted)
	}
	m.counted = now
	change()
}
