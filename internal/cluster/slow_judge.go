package cluster

import (
	"context"
	"slices"
	"time"

	"shoal/internal/pace"
)

const (
	// The first sessions by rank are the judges. They are two, so that each can try the other's suspect.
	judges = 2

	// A suspect is avoided once it has failed trials for slowFor, and as many as minFailures. Each trial
	// that it passes makes up for passWorth of those that it has failed.
	slowFor     = 8 * time.Second
	minFailures = 4
	passWorth   = 2

	// Full links raise one suspicion after another, and trials take bandwidth. So after an
	// acquittal a judge rests for restFactor times as long as the trial took the fellows.
	restFactor   = 64
	minJudgeRest = time.Second
	maxJudgeRest = 10 * time.Second

	// An avoided enclosure is tried less often while it fails, since its link may have little to spare.
	retrialAfterPass    = 500 * time.Millisecond
	retrialAfterFailure = 2 * time.Second
)

// keepJudging has the map avoid the suspects that keep failing their trials.
func (s *Session) keepJudging() {
	for s.suspectHeard.await(s.life) == nil {
		suspects := s.suspectsToTry()
		if len(suspects) == 0 {
			continue
		}
		if e := suspects[s.rng.uint64()%uint64(len(suspects))]; s.Map().canDoWithout(e) {
			usual := s.judge(e)
			_ = pace.Sleep(s.life, min(max(restFactor*usual, minJudgeRest), maxJudgeRest))
		}
	}
}

// judge tries a suspect until it is acquitted or avoided. It returns what the last trial took the fellows.
func (s *Session) judge(e EnclosureID) time.Duration {
	m := s.Map()
	needed := slowFor
	var replaced []EnclosureID
	if !m.hasPlaceToAvoid() {
		// It can take the place of one that is well again. Enclosures that take turns to be slow must wait ever longer for that.
		avoided := m.Avoided()
		replaced = append(replaced, avoided[s.rng.uint64()%uint64(len(avoided))])
		needed = max(needed, m.Enclosures[e].nextHoldDown(s.Now()))
	}

	var failures []time.Duration // how long each trial took
	for {
		began := time.Now()
		t := s.newTrial(e)
		isSlow, err := t.hold()
		if err == nil && isSlow && !slices.ContainsFunc(replaced, s.failsTrial) {
			failures = append(failures, time.Since(began))
		} else {
			failures = failures[:max(len(failures)-passWorth, 0)]
		}
		if len(failures) == 0 || !s.Map().canDoWithout(e) {
			return t.usual
		}
		if len(failures) >= minFailures && sum(failures) >= needed {
			s.avoid(e, m.Epoch, replaced...)
			return 0
		}
	}
}

// avoid takes the arguments of planAvoidance.
func (s *Session) avoid(e EnclosureID, tried uint64, replaced ...EnclosureID) {
	s.changeAvoidance(e, func(base *Map, o observations) (*Map, error) {
		return planAvoidance(base, o, e, tried, replaced...), nil
	})
}

// failsTrial reports whether an avoided enclosure is still slow, by either rule that can have it avoided.
func (s *Session) failsTrial(e EnclosureID) bool {
	t := s.newTrial(e)
	isSlow, err := t.hold()
	return isSlow || err != nil || t.m.Has(HungDrives) && t.syncsCrawl()
}

func sum(times []time.Duration) (total time.Duration) {
	for _, d := range times {
		total += d
	}
	return total
}

// suspectsToTry returns the suspect of each other session that has one, if this one is a judge.
func (s *Session) suspectsToTry() (suspects []EnclosureID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.roster.rank(s.self.ID) >= judges || s.isolated() != nil {
		return nil
	}
	isAlone := !slices.ContainsFunc(s.roster, func(x entry) bool { return x.ID != s.self.ID && x.beating() })
	for _, x := range s.roster {
		if x.beating() && x.last.suspected.isHeld && (x.ID != s.self.ID || isAlone) {
			suspects = append(suspects, x.last.suspected.enclosure)
		}
	}
	return suspects
}

// keepRetrying ends the avoidance of the enclosures that have been well for their hold-down.
func (s *Session) keepRetrying() {
	wellFor := make(map[EnclosureID]time.Duration)
	for s.life.Err() == nil {
		m := s.Map()
		avoided := m.Avoided()
		if len(avoided) == 0 {
			clear(wellFor)
			select {
			case <-s.Superseded(m):
			case <-s.life.Done():
			}
			continue
		}
		began := time.Now()
		interval := retrialAfterFailure
		if slices.ContainsFunc(avoided, func(e EnclosureID) bool { return wellFor[e] > 0 }) {
			interval = retrialAfterPass
		}
		if pace.Sleep(s.life, s.rng.around(interval)) != nil || s.rank() > 0 || s.isolated() != nil {
			clear(wellFor)
			continue
		}
		for _, e := range avoided {
			switch {
			case s.failsTrial(e): // One hiccup must not undo most of a long hold-down.
				wellFor[e] = max(wellFor[e]-minHoldDown, 0)
			case wellFor[e] == 0:
				wellFor[e] = 1 // It may have recovered only now.
			default:
				wellFor[e] += time.Since(began)
			}
			if wellFor[e] >= m.Enclosures[e].HoldDown {
				delete(wellFor, e)
				s.changeAvoidance(e, func(m *Map, o observations) (*Map, error) { return planReturn(m, o, e), nil })
			}
		}
	}
}

func (s *Session) changeAvoidance(e EnclosureID, policy func(*Map, observations) (*Map, error)) {
	err := s.changeLimit.TryWithin(s.life, func(ctx context.Context) error {
		_, err := s.rearrange(ctx, policy, s.slowEnclosures()...)
		return err
	})
	if err != nil && s.life.Err() == nil {
		s.logger.Warn("cannot record whether an enclosure is slow", "enclosure", e, "err", err)
	}
}

// slowEnclosures returns those that the map avoids, or that any session suspects.
func (s *Session) slowEnclosures() []EnclosureID {
	s.mu.Lock()
	defer s.mu.Unlock()
	slow := s.Map().Avoided()
	for _, x := range s.roster {
		if x.beating() && x.last.suspected.isHeld {
			slow = including(slow, x.last.suspected.enclosure)
		}
	}
	return slow
}
