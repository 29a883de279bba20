package cluster

// Ops that are sent together are waited for together, so the last to end decides. The time from
// the middle one's end to the last one's is a hold-up, and is charged to the last one's enclosure.
// It counts only if it has doubled the wait, so a backlog that all enclosures share is charged to none.

import (
	"slices"
	"sync"
	"time"
)

// leastHoldUp is more than the time between the sending of one Op and the next, which is nobody's fault.
const leastHoldUp = time.Millisecond

// HoldUps are the times that one enclosure has answered after the others, and the sum of those delays.
type HoldUps struct {
	Count int
	Total time.Duration
}

type holdUpTally struct {
	mu          sync.Mutex
	byEnclosure map[EnclosureID]HoldUps
}

// note is given ops that have all ended.
func (t *holdUpTally) note(m *Map, sent time.Time, ops []Op) {
	var room [32]time.Duration
	leads := room[:0] // how long before the last one each has ended
	var last *Op
	for i := range ops {
		if last == nil || ops[i].Ended.After(last.Ended) {
			last = &ops[i]
		}
	}
	for i := range ops {
		if wasSent := !ops[i].Ended.IsZero(); wasSent {
			leads = append(leads, last.Ended.Sub(ops[i].Ended))
		}
	}
	if len(leads) < 2 {
		return
	}
	slices.Sort(leads)
	holdUp := leads[len(leads)/2]
	if holdUp < leastHoldUp || 2*holdUp < last.Ended.Sub(sent) {
		return
	}
	e := m.Drives[last.Drive].Enclosure
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byEnclosure == nil {
		t.byEnclosure = make(map[EnclosureID]HoldUps)
	}
	before := t.byEnclosure[e]
	t.byEnclosure[e] = HoldUps{before.Count + 1, before.Total + holdUp}
}

// TakeHoldUps returns the hold-ups since it was last called.
func (s *Session) TakeHoldUps() map[EnclosureID]HoldUps {
	s.holdUps.mu.Lock()
	defer s.holdUps.mu.Unlock()
	taken := s.holdUps.byEnclosure
	s.holdUps.byEnclosure = nil
	return taken
}
