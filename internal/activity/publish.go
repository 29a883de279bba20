package activity

import (
	"context"
	"errors"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fair"
)

const (
	// Interval is how often a front-end posts a summary.
	Interval = fair.ExchangeInterval
	// Window is the span of time that a summary covers.
	Window = 5 * Interval
	// fullHostPause follows a refusal for want of space. Status holds such refusals
	// against the cluster, so they must not be provoked all the time.
	fullHostPause = 10 * time.Minute
)

// Publish posts summaries of what the meter counts, until the session ends. They also carry
// the scheduler's demands, and it is told those of the other front-ends.
func Publish(s *cluster.Session, m *Meter, scheduler *fair.Scheduler, find PathFinder) {
	paths := &projectPaths{find: find}
	m.drain() // An earlier session's requests belong to no interval of this one.
	since := time.Now()
	// An empty interval comes first, so that a new front-end is not taken for a silent one.
	intervals := []*summary{{end: s.Now(), span: time.Millisecond, demands: scheduler.Demands(countFrontends(s.Map()))}}
	var refusedAt time.Time
	for {
		if time.Since(refusedAt) > fullHostPause {
			if err := post(s, intervals); errors.Is(err, fabric.ErrNoSpace) {
				refusedAt = time.Now()
			}
		}
		if len(intervals[len(intervals)-1].demands) > 0 {
			divideLimits(s, scheduler)
		}
		select {
		case <-s.Context().Done():
			return
		case <-time.After(Interval - time.Since(since)):
		}
		now := time.Now()
		latest := &summary{end: s.Now(), span: now.Sub(since), demands: scheduler.Demands(countFrontends(s.Map()))}
		since = now
		drained := m.drain()
		paths.refresh(s.Context(), drained.projects.ranked())
		latest.addCounted(drained, paths)
		intervals = append(intervals, latest)
		if len(intervals) > int(Window/Interval) {
			intervals = intervals[1:]
		}
	}
}

func countFrontends(m *cluster.Map) (n int) {
	for _, session := range m.Sessions {
		if !session.Tool {
			n++
		}
	}
	return n
}

// divideLimits leaves the limits divided as they are, if the others' summaries cannot be read in time.
func divideLimits(s *cluster.Session, scheduler *fair.Scheduler) {
	ctx, cancel := context.WithTimeout(s.Context(), Interval/2)
	defer cancel()
	summaries, _, err := readSummaries(ctx, s)
	if err != nil {
		return
	}
	var others []fair.Demands
	for _, found := range summaries {
		if found.author != s.ID() {
			others = append(others, found.demands)
		}
	}
	scheduler.Divide(others)
}

// post gives up when the next summary is due. A report names the front-ends that it lacks.
func post(s *cluster.Session, intervals []*summary) error {
	var window summary
	for _, interval := range intervals {
		window.add(interval)
	}
	ctx, cancel := context.WithTimeout(s.Context(), Interval)
	defer cancel()
	return s.PostBulletin(ctx, window.encode())
}
