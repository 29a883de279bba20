package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// searchLimit bounds the search for one object's order. Reaching it is a failure.
	searchLimit = time.Minute
	// shownOps is how many operations a Violation shows on each side of the trouble.
	shownOps = 16
)

// A Breach is the way in which an object's history breaks the promises.
type Breach string

const (
	WrongBytes      Breach = "a read returned what nobody wrote"
	NotLinearizable Breach = "no order of the operations explains their answers"
	LateEffect      Breach = "an abandoned request took effect after a later write was acked"
	Undecided       Breach = "the search for an order took too long"
)

// A Violation is a Breach, with the operations around it.
type Violation struct {
	Object string
	Breach Breach
	Before []Op // the end of the longest order that works
	After  []Op // the first operations that it leaves out
}

func (v Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s: %s\n", v.Object, v.Breach)
	for _, op := range v.Before {
		fmt.Fprintln(&b, "  ", op)
	}
	for _, op := range v.After {
		fmt.Fprintln(&b, " ?", op)
	}
	return b.String()
}

// Check returns a Violation for each object whose history is wrong.
//
// Every object must be linearizable. That alone lets an abandoned request take
// effect at any later time, which promise 3 forbids. So here it has no effect
// once a write has happened that began after its client gave up.
func (r *Record) Check() (violations []Violation) {
	objects := r.byObject()
	for _, object := range slices.Sorted(maps.Keys(objects)) {
		if v := checkObject(objects[object]); v.Breach != "" {
			v.Object = object
			violations = append(violations, v)
		}
	}
	return violations
}

func checkObject(ops []Op) Violation {
	slices.SortFunc(ops, func(a, b Op) int { return cmp.Compare(a.Call, b.Call) })
	if i := slices.IndexFunc(ops, func(op Op) bool { return op.Value == Garbage }); i >= 0 {
		return Violation{Breach: WrongBytes, Before: ops[max(0, i-shownOps):i], After: ops[i : i+1]}
	}
	history := make([]porcupine.Operation, len(ops))
	for i, op := range ops {
		history[i] = porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(op.Return)}
		if op.Outcome == Abandoned { // see state.pending
			history[i].Return = history[i].Call
		}
	}
	switch porcupine.CheckOperationsTimeout(strictModel, history, searchLimit) {
	case porcupine.Ok:
		return Violation{}
	case porcupine.Unknown:
		return Violation{Breach: Undecided}
	}
	v := explain(ops, history)
	if porcupine.CheckOperationsTimeout(plainModel, history, searchLimit) == porcupine.Ok {
		v.Breach = LateEffect
	}
	return v
}

func explain(ops []Op, history []porcupine.Operation) Violation {
	_, info := porcupine.CheckOperationsVerbose(strictModel, history, searchLimit)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	v := Violation{Breach: NotLinearizable}
	for _, i := range longest[max(0, len(longest)-shownOps):] {
		v.Before = append(v.Before, ops[i])
	}
	for i, op := range ops {
		if len(v.After) < shownOps && !slices.Contains(longest, i) {
			v.After = append(v.After, op)
		}
	}
	return v
}
