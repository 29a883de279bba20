package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/test/stack"
	"shoal/test/testtier"
)

const (
	// firstImpatientSeed is the first whose clients give requests up. Those below it
	// tell the same stories as they did before there were such clients.
	firstImpatientSeed = 1_000_000_000
	// leastPatience is just over the least time for which a client must wait.
	leastPatience = 501 * time.Millisecond
)

var errGivenUp = errors.New("the client has given the request up")

func TestClientsThatGiveUp(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstImpatientSeed+*firstSeed, *seeds)
}

// holdRequests leaves a front-end's requests unread, while it goes on with its upkeep.
func (r *run) holdRequests() fault {
	p := oneOf(r.random, r.posts...)
	return fault{"hold the requests of " + p.name, p.stopReading}
}

func (c *client) wouldGiveUp(h *history, q request) bool {
	return c.impatient && h != nil && q.sets != nil && !q.needsAnswer && c.random.IntN(3) > 0
}

// givesUp waits a little for the answer to the only copy of a request, and leaves
// it in the channel. If none comes, the copy is recorded whenever it does end.
func (c *client) givesUp(h *history, q request, f *stack.Frontend, sent time.Time, answered chan answer) bool {
	select {
	case a := <-answered:
		answered <- a
		return false
	case <-time.After(leastPatience):
	}
	givenUp := time.Now()
	c.attempts.Go(func() {
		a := <-answered
		h.recordGivenUp(q, a, sent, givenUp, f.Session.Context().Err() != nil)
	})
	return true
}

// recordGivenUp records a request whose answer only the test has seen. If that is
// an error, the request may have taken effect. If its session has ended too, it may
// still do so later, since nobody has waited for the Ops that it sent.
func (h *history) recordGivenUp(q request, a answer, sent, givenUp time.Time, sessionEnded bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	q.text += ", given up at " + givenUp.Format(clockFormat)
	if a.err == nil || isOneOf(a.err, refusals...) {
		events := answerEvents(q, a, sent)
		events[0].givenUp = givenUp
		h.events = append(h.events, events...)
		return
	}
	e := event{text: q.text + ": " + a.String(), began: sent, ended: time.Now(), optional: true, sets: q.sets, givenUp: givenUp}
	e.step = func(before state) (state, bool) { return q.step(before, answer{}) }
	if q.again != nil {
		e.step = always(q.again)
	}
	if sessionEnded {
		e.ended = sent.Add(time.Hour)
		h.undecided = append(h.undecided, e)
	} else {
		h.events = append(h.events, e)
	}
}

// A guarded state also says which of the requests that were given up have come too late.
type guarded struct {
	state
	// tooLate has a byte for each of those requests.
	tooLate string
}

// forbidUndoing adds promise 3 to a history's model. Suppose that a client gives a
// request up, and that an acked change is sent after that and sets some of the same
// things. Once that change has been made, the request must not alter anything.
func forbidUndoing(events []event, initial state) ([]event, state) {
	var givenUp []int
	for i, e := range events {
		if !e.givenUp.IsZero() {
			givenUp = append(givenUp, i)
		}
	}
	if len(givenUp) == 0 {
		return events, initial
	}
	wrapped := slices.Clone(events)
	for i, e := range events {
		own := slices.Index(givenUp, i)
		var overtakes []int
		for n, j := range givenUp {
			if own < 0 && !e.began.Before(events[j].givenUp) && overlap(e.sets, events[j].sets) {
				overtakes = append(overtakes, n)
			}
		}
		wrapped[i].step = func(s state) (state, bool) {
			before := s.(guarded)
			after, allowed := e.step(before.state)
			changes := after != before.state
			if !allowed {
				return nil, false
			}
			if changes && own >= 0 && before.tooLate[own] != 0 {
				// A blind request may be acked without writing, as having come just
				// before another. That undoes nothing, so long as no read sees its value.
				return before, e.isBlind
			}
			tooLate := []byte(before.tooLate)
			for _, n := range overtakes {
				if changes || e.isBlind {
					tooLate[n] = 1
				}
			}
			return guarded{after, string(tooLate)}, true
		}
	}
	return wrapped, guarded{initial, string(make([]byte, len(givenUp)))}
}

func overlap(a, b []any) bool {
	return slices.ContainsFunc(a, func(part any) bool { return slices.Contains(b, part) })
}
