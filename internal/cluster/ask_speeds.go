package cluster

import (
	"cmp"
	"errors"
	"time"

	"shoal/internal/fabric"
)

// A Distance takes a tenth of a second to judge, and moves pages. The choice of a copy costs nothing and binds
// nobody, so it follows every answer, and avoids an enclosure as soon as that has kept one Op waiting.
const (
	// Each answer moves an estimate by one part in smoothing.
	smoothing = 8
	// An enclosure is quick if it takes at most quickFactor times the typical trip, and quickMargin more.
	quickFactor = 2
	quickMargin = 200 * time.Microsecond
	// One that has not been asked for speedMemory is taken to be quick again. If it is not, one lookup is late.
	speedMemory = time.Second
	// firstTrip is assumed until there has been an answer.
	firstTrip = 2 * time.Millisecond
	// failedTrip is what an Op that has failed counts as, and the most that any does.
	failedTrip = time.Second
)

// speeds say how long each enclosure takes to answer a session's inquiries. Their times are uptimes.
type speeds struct {
	trip time.Duration
	of   [MaxEnclosures]speed
}

type speed struct {
	trip    time.Duration
	awaited int // Ops
	// quietFrom is when it last answered, or began to be awaited.
	quietFrom time.Duration
}

func (s *speeds) typical() time.Duration { return cmp.Or(s.trip, firstTrip) }

// lateness returns 0 for a quick enclosure, and otherwise how long it is likely to take.
func (s *speeds) lateness(e EnclosureID, now time.Duration) time.Duration {
	var expected time.Duration
	switch x := &s.of[e]; {
	case x.awaited > 0:
		expected = max(x.trip, now-x.quietFrom)
	case now-x.quietFrom < speedMemory:
		expected = x.trip
	}
	if expected <= quickFactor*s.typical()+quickMargin {
		return 0
	}
	return expected
}

func (s *speeds) begin(e EnclosureID, now time.Duration) {
	x := &s.of[e]
	if x.awaited == 0 {
		if now-x.quietFrom >= speedMemory {
			x.trip = 0
		}
		x.quietFrom = now
	}
	x.awaited++
}

func (s *speeds) end(e EnclosureID, sent, now time.Duration, outcome error) {
	x, took := &s.of[e], min(max(now-sent, 1), failedTrip)
	x.awaited--
	x.quietFrom = now
	if fabric.IsAnswer(outcome) {
		// A few very late answers must not make lateness typical.
		s.trip = smooth(s.trip, min(took, quickFactor*s.typical()+quickMargin))
	} else if !errors.Is(outcome, fabric.ErrStaleEpoch) {
		took = failedTrip
	}
	x.trip = smooth(x.trip, took)
}

func smooth(estimate, sample time.Duration) time.Duration {
	if estimate == 0 {
		return sample
	}
	return estimate + (sample-estimate)/smoothing
}
