package simulation

import (
	"errors"
	"fmt"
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

// check searches for a legal order, as Wing and Gong do, with Lowe's memory of
// dead ends. Porcupine would have to carry sets of states for the optional
// events, and on about one seed in 2,000 did not finish.
func (h *history) check() error {
	type position struct {
		done  string // a byte for each event
		state state
	}
	visited, furthest := map[position]bool{}, 0
	var search func(position) bool
	search = func(at position) bool {
		next := strings.IndexByte(at.done, 0)
		if next < 0 || visited[at] || len(visited) == maxPositions {
			return next < 0
		}
		visited[at], furthest = true, max(furthest, next)
		with := func(i int) string { return at.done[:i] + "\x01" + at.done[i+1:] }
		if h.events[next].optional && search(position{with(next), at.state}) {
			return true
		}
		for i := next; i < len(h.events); i++ {
			e := h.events[i]
			if at.done[i] == 0 && !e.began.After(h.events[next].ended) && !(e.follows && at.done[i-1] == 0) {
				after, allowed := e.step(at.state)
				if allowed && !(e.optional && after == at.state) && search(position{with(i), after}) {
					return true
				}
			}
		}
		return false
	}
	if search(position{string(make([]byte, len(h.events))), h.initial}) {
		return nil
	}
	var lines strings.Builder
	for _, e := range h.events[max(0, furthest-15) : furthest+1] {
		fmt.Fprintf(&lines, "\n%s to %s  %s", e.began.Format(clockFormat), e.ended.Format(clockFormat), e.text)
	}
	verdict := errIllegal
	if len(visited) == maxPositions {
		verdict = errUndecided
	}
	return fmt.Errorf("%w: none of %d positions gets past the last of these:%s", verdict, len(visited), &lines)
}
