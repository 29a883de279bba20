package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// A history is the requests for one subject, in the order of their answers.
type history struct {
	initial state

	mu     sync.Mutex
	events []event
}

// An event took effect at one moment between two times, unless it is optional.
type event struct {
	text         string
	began, ended time.Time
	step         func(state) (state, bool)
	optional     bool
	follows      bool // it must come after the event before it, although their times touch
}

func (h *history) past() *history { return h }

func (h *history) record(q request, a answer, began time.Time, abandoned []time.Time) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	always := func(effect func(state) state) func(state) (state, bool) {
		return func(before state) (state, bool) { return effect(before), true }
	}
	// The copies differ only in when they began, so if any order of them is legal,
	// the order of sending is. Trying the others would double the search for each.
	for i, sent := range abandoned {
		if q.again != nil {
			h.events = append(h.events, event{"a copy of " + q.text, sent, now, always(q.again), true, i > 0})
		}
	}
	step := func(before state) (state, bool) { return q.step(before, a) }
	h.events = append(h.events, event{fmt.Sprint(q.text, ": ", a), began, now, step, false, false})
	if q.acked != nil {
		h.events = append(h.events, event{"the ack of " + q.text, now, now, always(q.acked), false, true})
	}
}

// maxPositions bounds the search. A history that it leaves undecided fails.
const maxPositions = 1 << 21

var (
	errIllegal   = errors.New("the history has no legal order")
	errUndecided = errors.New("the search for a legal order was given up")
)

// check looks for a legal order of the events.
func (h *history) check() error {
	s := search{events: h.events, seen: map[situation][]string{}}
	if s.visit(string(make([]byte, len(h.events))), h.initial) {
		return nil
	}
	var lines strings.Builder
	for _, e := range h.events[max(0, s.furthest-15) : s.furthest+1] {
		fmt.Fprintf(&lines, "\n%s to %s  %s", e.began.Format(clockFormat), e.ended.Format(clockFormat), e.text)
	}
	verdict := errIllegal
	if s.positions == maxPositions {
		verdict = errUndecided
	}
	return fmt.Errorf("%w: none of %d positions gets past the last of these:%s", verdict, s.positions, &lines)
}

// A search is that of Wing and Gong, with Lowe's memory of dead ends. Porcupine
// would have to carry sets of states for the optional events, and on about one
// seed in 2,000 did not finish.
//
// A position is a state, and a byte for each event that says whether it is done.
type search struct {
	events              []event
	seen                map[situation][]string
	positions, furthest int
}

// A situation is a position without regard to its optional events.
type situation struct {
	done  string
	state state
}

// visit goes on from a position, unless it has been in the same situation with
// at least these optional events to spare: whatever can follow now could then.
func (s *search) visit(done string, at state) bool {
	required := []byte(done)
	for i, e := range s.events {
		if e.optional {
			required[i] = 0
		}
	}
	key := situation{string(required), at}
	if s.positions == maxPositions || slices.ContainsFunc(s.seen[key], func(earlier string) bool { return within(earlier, done) }) {
		return false
	}
	s.positions++
	s.seen[key] = append(slices.DeleteFunc(s.seen[key], func(earlier string) bool { return within(done, earlier) }), done)
	return s.extend(done, at, false) || s.extend(done, at, true)
}

// extend tries each event that may come next, of the optional or the other kind.
func (s *search) extend(done string, at state, optional bool) bool {
	next := strings.IndexByte(done, 0)
	if next < 0 {
		return true
	}
	s.furthest = max(s.furthest, next)
	with := func(i int) string { return done[:i] + "\x01" + done[i+1:] }
	for i := next; i < len(s.events); i++ {
		e := &s.events[i]
		if e.optional == optional && done[i] == 0 && !e.began.After(s.events[next].ended) && !(e.follows && done[i-1] == 0) {
			if after, allowed := e.step(at); allowed && s.visit(with(i), after) {
				return true
			}
		}
	}
	return s.events[next].optional && s.extend(with(next), at, optional) // it never happened
}

// within reports whether every event that is done in a is done in b.
func within(a, b string) bool {
	for i := range len(a) {
		if a[i] > b[i] {
			return false
		}
	}
	return true
}
