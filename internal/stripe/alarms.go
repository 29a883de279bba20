package stripe

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxReports bounds the segments that readers have queued for repair.
	maxReports = 256
	// starvingTime is how long a writer's lack of room counts as news.
	starvingTime = 500 * time.Millisecond
)

// alarms are what clients' reads and writes and the session's upkeep tell each
// other. None of them waits.
type alarms struct {
	wake     [tiers]chan struct{} // for the reclaiming of each tier
	reported chan struct{}        // for repair

	mu         sync.Mutex
	starved    [tiers]time.Time
	progressed time.Time
	reports    []SegmentID
}

func newAlarms() *alarms {
	return &alarms{
		wake:     [tiers]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)},
		reported: make(chan struct{}, 1),
	}
}

// hurry says that a tier is getting full.
func (a *alarms) hurry(t tier) { signal(a.wake[t]) }

// starve says that a writer has found no room in a tier.
func (a *alarms) starve(t tier) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.starved[t] = time.Now()
	a.hurry(t)
}

func (a *alarms) starving(t tier) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.starved[t]) < starvingTime
}

// progress says that space is on its way back.
func (a *alarms) progress() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progressed = time.Now()
}

func (a *alarms) lastProgress() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.progressed
}

// report says that a reader has met a bad block.
func (a *alarms) report(id SegmentID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.reports) < maxReports && !slices.Contains(a.reports, id) {
		a.reports = append(a.reports, id)
		signal(a.reported)
	}
}

func (a *alarms) takeReports() (ids []SegmentID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	ids, a.reports = a.reports, nil
	return ids
}
