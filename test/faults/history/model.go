package history

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

type slots [Slots]Value

// apply is the specification: what op does to s, and what it answers.
func (s slots) apply(op Op) (slots, Outcome) {
	held := s[op.Slot]
	switch {
	case op.Kind == Read && (op.Value == held || op.Value == Present && held != Absent):
	case op.Kind == Write, op.Kind == Create && held == Absent:
		s[op.Slot] = op.Value
	case op.Kind == Remove && held != Absent:
		s[op.Slot] = Absent
	case op.Kind == Rename && held != Absent:
		s[op.Slot] = Absent
		s[op.Target] = held
	default:
		return s, Declined
	}
	return s, Done
}

type state struct {
	slots
	// pending is the abandoned writes that may yet take effect, each once. One
	// does so only just before an operation whose answer needs it. To give each
	// an open interval instead would double the search with every failed attempt.
	pending []Op
}

var strictModel, plainModel = newModel(true), newModel(false)

func newModel(forbidLateEffects bool) porcupine.Model {
	return (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{}} },
		Step: func(s, op, _ any) []any { return s.(state).step(op.(Op), forbidLateEffects) },
		Equal: func(a, b any) bool {
			return a.(state).slots == b.(state).slots && slices.Equal(a.(state).pending, b.(state).pending)
		},
	}).ToModel()
}

// step returns the states in which op can leave s, given its answer.
func (s state) step(op Op, forbidLateEffects bool) (next []any) {
	if op.Outcome == Abandoned {
		return []any{state{s.slots, append(slices.Clip(s.pending), op)}}
	}
	explains := func(before slots, pending []Op) bool {
		after, outcome := before.apply(op)
		if outcome != op.Outcome {
			return false
		}
		if forbidLateEffects && op.Kind != Read && outcome == Done {
			pending = slices.DeleteFunc(slices.Clone(pending), func(p Op) bool { return p.Slot == op.Slot && p.Return <= op.Call })
		}
		next = append(next, state{after, pending})
		return true
	}
	if explains(s.slots, s.pending) {
		return next
	}
	tried := map[Value]bool{} // of equal writes, the oldest is the least loss
	for i, p := range s.pending {
		if landed, _ := s.apply(p); !tried[p.Value] {
			tried[p.Value] = explains(landed, slices.Concat(s.pending[:i], s.pending[i+1:]))
		}
	}
	return next
}
