package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

const (
	// The first sessions by rank hold the trials. They are two, so that each can try the other's suspect.
	triers = 2

	// A trial gives the suspect and trialFellows others the same work, trialRounds times. The pause
	// between those keeps them from all falling between two stops of an enclosure that stutters.
	trialFellows = 3
	trialRounds  = 3
	trialPause   = 20 * time.Millisecond

	// An enclosure is slow if its rounds take slowTrial in all, and lateFactor times as long as its median
	// fellow's. To return it must do better than that, so that one on the border stays where it is.
	slowTrial = 150 * time.Millisecond
	wellTrial = 75 * time.Millisecond

	// An avoided enclosure is tried every retrialInterval. Full links raise one suspicion after another, and
	// trials take bandwidth. So the rest between trials doubles, until none has acquitted for acquittalMemory.
	retrialInterval = 500 * time.Millisecond
	minTrialRest    = 100 * time.Millisecond
	maxTrialRest    = 3 * time.Second
	acquittalMemory = 10 * time.Second
)

// trialBytes are what each round reads. They grow, so that a very slow link fails before it has been clogged.
var trialBytes = [trialRounds]int{64 << 10, 960 << 10, reservedSize}

// keepTryingSuspects has the map avoid the suspects that fail their trials.
func (s *Session) keepTryingSuspects() {
	var rest time.Duration
	var lastAcquittal time.Time
	for s.suspectHeard.await(s.life) == nil {
		for e, found := s.suspectToTry(); found; e, found = s.suspectToTry() {
			if time.Since(lastAcquittal) > acquittalMemory {
				rest = minTrialRest
			}
			trials.Inc()
			tried := s.Map().Epoch
			if isSlow, err := s.try(e, slowTrial); err == nil && isSlow {
				s.changeAvoidance(e, func(m *Map, o observations) (*Map, error) { return planAvoidance(m, o, e, tried), nil })
			} else {
				lastAcquittal = time.Now()
			}
			_ = pace.Sleep(s.life, rest)
			rest = min(2*rest, maxTrialRest)
		}
	}
}

// suspectToTry returns the enclosure that most other sessions suspect, if it is for this one to try.
func (s *Session) suspectToTry() (worst EnclosureID, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.roster.rank(s.self.ID) >= triers || s.isolated() != nil {
		return 0, false
	}
	isAlone := !slices.ContainsFunc(s.roster, func(x entry) bool { return x.ID != s.self.ID && x.beating() })
	var votes [MaxEnclosures]int
	for _, x := range s.roster {
		if x.beating() && x.last.suspected.isHeld && (x.ID != s.self.ID || isAlone) {
			votes[x.last.suspected.enclosure]++
		}
	}
	m := s.Map()
	for _, e := range m.inFullUse() {
		if votes[e] > 0 && (!found || votes[e] > votes[worst]) && m.mayAvoid(e) {
			worst, found = e, true
		}
	}
	return worst, found
}

// keepRetrying ends the avoidance of the enclosures that have been well for their hold-down.
func (s *Session) keepRetrying() {
	wellSince := make(map[EnclosureID]time.Time)
	for s.life.Err() == nil {
		m := s.Map()
		avoided := m.Avoided()
		if len(avoided) == 0 {
			clear(wellSince)
			select {
			case <-s.Superseded(m):
			case <-s.life.Done():
			}
			continue
		}
		if pace.Sleep(s.life, s.rng.around(retrialInterval)) != nil || s.rank() > 0 || s.isolated() != nil {
			clear(wellSince)
			continue
		}
		for _, e := range avoided {
			if wellSince[e].IsZero() {
				wellSince[e] = time.Now()
			}
			if isSlow, err := s.try(e, wellTrial); err != nil || isSlow {
				delete(wellSince, e)
			} else if time.Since(wellSince[e]) >= m.Enclosures[e].HoldDown {
				delete(wellSince, e)
				s.changeAvoidance(e, func(m *Map, o observations) (*Map, error) { return planReturn(m, o, e), nil })
			}
		}
	}
}

func (s *Session) changeAvoidance(e EnclosureID, policy func(*Map, observations) (*Map, error)) {
	ctx, cancel := context.WithTimeout(s.life, reconcileTimeout)
	defer cancel()
	_, err := s.rearrange(ctx, policy, s.slowEnclosures()...)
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

// try reports whether an enclosure takes longer than floor, and far longer than its fellows.
// It returns as soon as that is certain.
func (s *Session) try(e EnclosureID, floor time.Duration) (isSlow bool, _ error) {
	m := s.Map()
	ctx, cancel := context.WithCancel(s.life)
	defer cancel()
	began := time.Now()
	ended := make(chan error, 1)
	go func() { ended <- s.exercise(ctx, m, e) }()

	fellows := s.pickFellows(m, e)
	areMost := func(done map[EnclosureID]bool) bool { return 2*len(done) > len(fellows) }
	done, err := gather(ctx, fellows, func(fellow EnclosureID) (bool, error) { return true, s.exercise(ctx, m, fellow) }, areMost)
	if !areMost(done) {
		return false, errors.Join(errors.New("too few other enclosures answer"), err)
	}
	usual := time.Since(began) - (trialRounds-1)*trialPause

	// The rest is waited for in steps, so that a pause of this process does not use it up.
	for left := max(floor, lateFactor*usual) - usual; left > 0; left -= latencyTick {
		select {
		case err := <-ended:
			return false, err
		case <-time.After(latencyTick):
		}
	}
	return true, nil
}

func (s *Session) pickFellows(m *Map, e EnclosureID) []EnclosureID {
	fellows := slices.DeleteFunc(m.inFullUse(), func(other EnclosureID) bool { return other == e })
	for len(fellows) > trialFellows {
		i := int(s.rng.uint64() % uint64(len(fellows)))
		fellows = slices.Delete(fellows, i, i+1)
	}
	return fellows
}

// exercise runs the rounds of a trial.
func (s *Session) exercise(ctx context.Context, m *Map, e EnclosureID) error {
	// A trial that was cut short may have left a round behind, and those must not pile up.
	turn := s.current.Load().routes[e].trialTurn
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for round := range trialRounds {
		if round > 0 && pace.Sleep(ctx, trialPause) != nil {
			return context.Cause(ctx)
		}
		if err := s.exerciseOnce(m, e, trialBytes[round]); err != nil {
			return err
		}
	}
	return nil
}

// exerciseOnce tries the link and the enclosure's process with a read. It writes nothing: a sync waits for
// the transfer that its disk has under way, and so would take a busy disk for a slow one.
// Any outcome is an answer, except fabric.ErrUnreachable.
func (s *Session) exerciseOnce(m *Map, e EnclosureID, length int) error {
	drives := slices.DeleteFunc(m.DrivesOf(e), func(id DriveID) bool { return m.Drives[id].State != Up })
	if len(drives) == 0 {
		return fabric.ErrUnreachable
	}
	err := s.links.port(m, drives[0]).do(fabric.Op{Verb: fabric.Read, Into: make([]byte, length)})
	if errors.Is(err, fabric.ErrUnreachable) {
		return err
	}
	return nil
}
