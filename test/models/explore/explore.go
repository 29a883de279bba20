// Package explore visits every state of a small model of a protocol.
//
// It is for designs that have no code yet. The model check of package cell runs the real code instead.
package explore

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// A Model is a protocol together with the faults that may strike it.
type Model[State comparable] struct {
	Start State
	// Next makes one step. It is called once for each combination of answers to Step.Choose,
	// and must depend on nothing else. A step that cannot be made leaves the state as it was.
	Next func(*State, *Step)
}

// A Result is what a search found.
type Result struct {
	States int
	// Violation is empty if the model holds. Otherwise Trace is a shortest way to it, a line for each event.
	Violation, Trace string
}

// A Step is a model's means to choose, to narrate and to fail.
type Step struct {
	choices   []choice
	asked     int
	violation string
	trace     *strings.Builder // nil during the search
}

type choice struct{ answer, options int }

// Choose returns a number below options. The search tries each.
func (s *Step) Choose(options int) int {
	if s.asked == len(s.choices) {
		s.choices = append(s.choices, choice{options: options})
	}
	s.asked++
	return s.choices[s.asked-1].answer
}

// Tell adds a line to the trace.
func (s *Step) Tell(format string, args ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, format+"\n", args...)
	}
}

// Fail ends the search with a violation.
func (s *Step) Fail(format string, args ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf(format, args...)
	}
}

// advance moves to the next combination of answers, as an odometer does, and reports whether there is one.
func (s *Step) advance() bool {
	s.asked = 0
	for len(s.choices) > 0 {
		last := &s.choices[len(s.choices)-1]
		if last.answer++; last.answer < last.options {
			return true
		}
		s.choices = s.choices[:len(s.choices)-1]
	}
	return false
}

// A visit says how a state was first reached: by which combination of answers, from which earlier visit.
type visit struct{ from, combination uint32 }

// Exhaust searches breadth first. It tells states apart by a 64-bit hash, so among ten
// million states the odds that it misses one are about one in 400,000.
func (m Model[State]) Exhaust() Result {
	seed := maphash.MakeSeed()
	seen := map[uint64]struct{}{maphash.Comparable(seed, m.Start): {}}
	visits := []visit{{}}
	step, next, from := new(Step), new(State), uint32(0)
	for frontier := []State{m.Start}; len(frontier) > 0; {
		var further []State
		for _, state := range frontier {
			for combination, more := uint32(0), true; more; combination, more = combination+1, step.advance() {
				*next = state
				m.Next(next, step)
				if step.violation != "" {
					return Result{len(visits), step.violation, m.retrace(visits, visit{from, combination})}
				}
				if *next == state {
					continue
				}
				hash := maphash.Comparable(seed, *next)
				if _, found := seen[hash]; !found {
					seen[hash] = struct{}{}
					further, visits = append(further, *next), append(visits, visit{from, combination})
				}
			}
			from++
		}
		frontier = further
	}
	return Result{States: len(visits)}
}

// retrace makes the steps that led to a violation again, and this time lets them narrate.
func (m Model[State]) retrace(visits []visit, last visit) string {
	path := []visit{last}
	for at := last.from; at != 0; at = visits[at].from {
		path = append(path, visits[at])
	}
	state, trace := m.Start, new(strings.Builder)
	for _, v := range slices.Backward(path) {
		var step Step
		for range v.combination {
			scratch := state
			m.Next(&scratch, &step)
			step.advance()
		}
		step.trace = trace
		m.Next(&state, &step)
	}
	return trace.String()
}
