package enclosure

import (
	"sync"
	"time"

	"shoal/internal/fabric"
)

// A backlog bounds the memory of the requests of one kind that a drive holds.
//
// A request is counted once it has wholly arrived, so that a frozen sender pins
// nothing, and the connection that fills a backlog reads no more until there is
// room. That holds up the connection's requests for other drives too, so a
// backlog that has stopped moving refuses requests instead.
type backlog struct {
	used, limit int
	idlePatrols int // since a request last left it
	drained     sync.Cond
}

const (
	urgentBacklog = iota
	fastBacklog
	bulkReadBacklog
	bulkWriteBacklog
	backlogKinds
)

var backlogLimits = [backlogKinds]int{
	urgentBacklog: 8 << 20, fastBacklog: 24 << 20, bulkReadBacklog: 16 << 20, bulkWriteBacklog: 16 << 20,
}

// requestCost is counted on top of a request's bytes, to bound their number.
const requestCost = 4 << 10

func (d *drive) backlogOf(r *request) *backlog {
	switch {
	case r.Urgent:
		return &d.backlogs[urgentBacklog]
	case r.Space == fabric.Fast:
		return &d.backlogs[fastBacklog]
	case r.writes():
		return &d.backlogs[bulkWriteBacklog]
	}
	return &d.backlogs[bulkReadBacklog]
}

func (b *backlog) full() bool { return b.used >= b.limit }

func (d *drive) stalled(b *backlog) bool {
	return b.full() && time.Duration(b.idlePatrols)*d.timing.patrol >= d.timing.stalled
}

func (d *drive) hold(r *request) {
	d.held = append(d.held, r)
	r.held, r.cost = len(d.held)-1, requestCost+r.Length+r.DataLength()
	d.backlogOf(r).used += r.cost
}

func (d *drive) release(r *request) {
	last := len(d.held) - 1
	d.held[r.held] = d.held[last]
	d.held[r.held].held = r.held
	d.held[last] = nil
	d.held = d.held[:last]

	b := d.backlogOf(r)
	b.used -= r.cost
	b.idlePatrols = 0
	if !b.full() {
		b.drained.Broadcast()
	}
	r.recycle()
}

// await returns when b has room, or has no prospect of any.
func (d *drive) await(b *backlog) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for b.full() && !d.stalled(b) && d.failure == nil {
		b.drained.Wait()
	}
}

// ageBacklogs is called at each patrol.
func (d *drive) ageBacklogs() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.backlogs {
		if b := &d.backlogs[i]; b.used > 0 {
			if b.idlePatrols++; d.stalled(b) {
				b.drained.Broadcast()
			}
		}
	}
}
