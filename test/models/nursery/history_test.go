package nursery

// What must hold of the answers that clients get.

import "shoal/test/models/explore"

// A history is enough of the past to judge linearizability. Each change writes a value of its own, so one value
// must precede another if any request that wrote or read it finished before one of the other began.
// The history is linearizable if those demands have no cycle. A lost file and a revived one are both cycles.
type history struct {
	// finished has each value that has been acked or returned.
	finished wordSet
	// earlier has, for each value, all that must precede it.
	earlier [foreignFile]wordSet
	// conditional is the value of the conditional PUT, once that has committed, and tested the one that it saw.
	conditional, tested word
}

// follow notes that x must come after each other value in the set, and reports whether it can.
func (h *history) follow(x word, set wordSet) bool {
	set &^= 1 << x
	for y := range foreignFile {
		if set.has(y) {
			set |= h.earlier[y]
		}
	}
	for y := range foreignFile {
		if y == x || h.earlier[y].has(x) {
			h.earlier[y] |= set
		}
	}
	return !set.has(x)
}

// judgeRead checks a value that a read returns. floor is what had finished when the read began.
func (m *model) judgeRead(w *world, x word, floor wordSet, step *explore.Step) {
	switch {
	case x == foreignFile:
		step.Fail("foreign: a file was returned that nobody had put")
	case !w.history.follow(x, floor):
		step.Fail("not linearizable: %v was returned after it had been replaced", x)
	case !m.clocksRunBackwards && floor>>(x+1) != 0:
		step.Fail("promise 3: %v has replaced a change that arrived after it", x)
	}
	w.history.finish(x, step)
}

// replace notes that a conditional PUT has written x in place of the value that it tested.
func (h *history) replace(tested, x word) {
	h.conditional, h.tested = x, tested
	h.follow(x, 1<<tested)
}

// finish notes that x has been acked or returned, and checks that the conditional PUT has missed nothing.
func (h *history) finish(x word, step *explore.Step) {
	h.finished |= 1 << x
	for y := range foreignFile {
		if h.earlier[h.conditional].has(y) && h.earlier[y].has(h.tested) {
			step.Fail("not linearizable: the conditional PUT saw %v, but came after %v", h.tested, y)
		}
	}
}
