package cluster

import (
	"slices"
	"time"
)

// A front-end that dies may have made changes whose answers never got out. Their clients send them again,
// perhaps hours later, and only the changes' receipts can keep them from taking effect twice. A receipt does
// not say which session wrote it. So an eviction records the session's last seconds in the map, and all
// receipts from those are kept for ResendLimit. A session that leaves in order has stored its answers itself.

const (
	// ResendLimit is how long after a change its client may send it again.
	ResendLimit = 24 * time.Hour
	// unansweredFor is how long before its last heartbeat a front-end may have given an answer that
	// its client has not had, and that it has not stored. It takes some seconds to notice a broken connection.
	unansweredFor = 30 * time.Second
	// maxUnanswered bounds the periods in a map. Beyond it the two that are closest become one.
	maxUnanswered = 32
)

// A Period is a span of the cluster's time. From is zero if the start is not known.
type Period struct {
	From time.Time `json:",omitzero"`
	To   time.Time
}

// MayBeUnanswered reports whether a change that was made between two times may have lost its answer
// with its front-end, and may yet be sent again. It takes no lock.
func (s *Session) MayBeUnanswered(from, to time.Time) bool {
	// A session leaves the standing only after the map has its period, so they are read in this order.
	oldestBeat, m := s.standing.Load().oldestBeat, s.Map()
	oldestResent := s.Now().Add(-ResendLimit)
	if !m.Has(LateResends) || to.Before(oldestResent) {
		return false
	}
	// When all front-ends have died together, the next to join sweeps before it has evicted them.
	if to.After(oldestBeat.Add(-unansweredFor)) {
		return true
	}
	return slices.ContainsFunc(m.Unanswered, func(p Period) bool {
		return !to.Before(p.From) && !from.After(p.To) && p.To.After(oldestResent)
	})
}

// oldestBeat returns the time of the earliest among the last beats of the front-ends that pick accepts.
// It is zero if one has not been heard, and endOfTime if there is none.
func (r roster) oldestBeat(pick func(SessionID) bool) time.Time {
	oldest := endOfTime
	for _, e := range r {
		if !e.Tool && pick(e.ID) && e.last.time.Before(oldest) {
			oldest = e.last.time
		}
	}
	return oldest
}

func anySession(SessionID) bool { return true }

// noteDeaths records the last seconds of sessions that are about to be evicted.
// All of them were alive at lastBeat, which is zero if that is not known.
func (m *Map) noteDeaths(dead []SessionID, lastBeat, now time.Time) {
	isDeadFrontend := func(x SessionInfo) bool { return !x.Tool && slices.Contains(dead, x.ID) }
	if slices.ContainsFunc(m.Sessions, isDeadFrontend) {
		m.noteUnanswered(lastBeat, now)
	}
}

// noteUnanswered is noteDeaths for sessions that m need not list.
func (m *Map) noteUnanswered(lastBeat, now time.Time) {
	if !m.Has(LateResends) {
		return
	}
	// A session can go on committing until the drives have heard of its eviction.
	last := Period{To: now.Add(evictAfter).UTC()}
	if !lastBeat.IsZero() {
		last.From = lastBeat.Add(-unansweredFor).UTC()
	}
	hasExpired := func(p Period) bool { return now.Sub(p.To) > ResendLimit }
	m.Unanswered = withPeriod(slices.DeleteFunc(slices.Clone(m.Unanswered), hasExpired), last)
}

// withPeriod adds to a list of periods that are in order, and do not overlap. It may change the list in place.
func withPeriod(list []Period, p Period) []Period {
	list = append(list, p)
	slices.SortFunc(list, func(a, b Period) int { return a.From.Compare(b.From) })
	gapAfter := func(i int) time.Duration { return list[i+1].From.Sub(list[i].To) }
	for len(list) > 1 {
		closest := 0
		for i := range len(list) - 1 {
			if gapAfter(i) < gapAfter(closest) {
				closest = i
			}
		}
		if gapAfter(closest) > 0 && len(list) <= maxUnanswered {
			break
		}
		if next := list[closest+1]; next.To.After(list[closest].To) {
			list[closest].To = next.To
		}
		list = slices.Delete(list, closest+1, closest+2)
	}
	return list
}
