package nursery

import (
	"fmt"
	"slices"
	"testing"

	"shoal/test/models/explore"
	"shoal/test/testtier"
)

var design = rules{
	ackedBy: copies, readFrom: copies, pluggedOn: copies, drainedFrom: copies,
	sealsOpening: true, blindOnlyIfYoung: true, bindsWords: true, plugs: true, settlesInTree: true, latestWins: true,
	movesFirst: true, movesOnce: true, readsEntry: true, drainsFirst: true, drainFences: true,
	swapKeepsEpoch: true, moveKeepsEpoch: true, commitKeepsEpoch: true,
}

func (b bounds) String() string {
	name := fmt.Sprintf("%s,%d faulty", b.kinds, b.faulty)
	if b.opens {
		name += ",opens"
	}
	if b.clocksRunBackwards {
		name += ",wrong clocks"
	}
	return name
}

// A faulty drive may also answer as a sound one would, so two of them cover one and none.
var (
	smallScenarios = []bounds{
		{kinds: "ppg", faulty: 2},
		{kinds: "pog", faulty: 2},
		{kinds: "opg", faulty: 2},
		{kinds: "pdg", faulty: 2},
		{kinds: "dpg", faulty: 2},
		{kinds: "plg", faulty: 2},
		{kinds: "pgg", faulty: 2},
		{kinds: "ppg", faulty: 2, clocksRunBackwards: true},
		{kinds: "pcg", faulty: 2, opens: true},
		{kinds: "cpg", faulty: 2, opens: true},
		{kinds: "pcg", faulty: 2, opens: true, clocksRunBackwards: true},
		{kinds: "pdg", faulty: 2, opens: true},
		{kinds: "ppl", faulty: 2},
	}
	largeScenarios = []bounds{
		{kinds: "ppdg", faulty: 2},
		{kinds: "pdpg", faulty: 2},
		{kinds: "dppg", faulty: 2},
		{kinds: "ppcg", faulty: 2},
		{kinds: "pcpg", faulty: 2},
		{kinds: "pplg", faulty: 2},
		{kinds: "pdlg", faulty: 2},
		{kinds: "pdgg", faulty: 2},
		{kinds: "pcdg", faulty: 2, opens: true},
		{kinds: "ppdg", faulty: 2, clocksRunBackwards: true},
		{kinds: "ppg", faulty: 2, opens: true},
		{kinds: "ppg", faulty: 1},
		{kinds: "pog", faulty: 0},
	}
)

func TestTheDesignHolds(t *testing.T) {
	testtier.Long(t)
	scenarios := smallScenarios
	if *explore.Deep {
		scenarios = slices.Concat(smallScenarios, largeScenarios)
	}
	for _, b := range scenarios {
		m := model{design, b}
		t.Run(b.String(), m.build().MustHold)
	}
}

// With -v this prints each counterexample. Drives are faulty only where the rule is not needed without.
func TestEachRuleIsNeeded(t *testing.T) {
	testtier.Long(t)
	const lostOrRevived, overwritten = "not linearizable", "promise 3"
	for _, c := range []struct {
		name   string
		remove func(*rules)
		bounds
		violation string
	}{
		{"two drives ack", func(r *rules) { r.ackedBy = 2 }, bounds{kinds: "pg", faulty: 2}, lostOrRevived},
		{"a GET hears two", func(r *rules) { r.readFrom = 2 }, bounds{kinds: "pg", faulty: 2}, lostOrRevived},
		{"two are plugged", func(r *rules) { r.pluggedOn = 2 }, bounds{kinds: "opg", faulty: 2}, lostOrRevived},
		{"a drain hears two", func(r *rules) { r.drainedFrom = 2 }, bounds{kinds: "pg", faulty: 2}, lostOrRevived},
		{"no seal", func(r *rules) { r.sealsOpening = false }, bounds{kinds: "pg", opens: true}, lostOrRevived},
		{"an old PUT is blind", func(r *rules) { r.blindOnlyIfYoung = false }, bounds{kinds: "pog", opens: true}, overwritten},
		{"words are not bound", func(r *rules) { r.bindsWords = false }, bounds{kinds: "g", faulty: 1}, "foreign"},
		{"no plugs", func(r *rules) { r.plugs = false }, bounds{kinds: "opg"}, lostOrRevived},
		{"a GET does not settle", func(r *rules) { r.settlesInTree = false }, bounds{kinds: "pg", faulty: 1}, lostOrRevived},
		{"the majority wins", func(r *rules) { r.latestWins = false }, bounds{kinds: "ppg", faulty: 2}, overwritten},
		{"a PUT does not move first", func(r *rules) { r.movesFirst = false }, bounds{kinds: "opg"}, overwritten},
		{"a condition does not move first", func(r *rules) { r.movesFirst = false }, bounds{kinds: "pc"}, lostOrRevived},
		{"a file is moved twice", func(r *rules) { r.movesOnce = false }, bounds{kinds: "pog"}, overwritten},
		{"a GET trusts a full slot", func(r *rules) { r.readsEntry = false }, bounds{kinds: "pog"}, overwritten},
		{"a DELETE does not drain", func(r *rules) { r.drainsFirst = false }, bounds{kinds: "dpg"}, lostOrRevived},
		{"a drain does not fence", func(r *rules) { r.drainFences = false }, bounds{kinds: "pg"}, lostOrRevived},
		{"a swap is resent under a new epoch", func(r *rules) { r.swapKeepsEpoch = false }, bounds{kinds: "pg"}, lostOrRevived},
		{"a commit is resent under a new epoch", func(r *rules) { r.commitKeepsEpoch = false }, bounds{kinds: "pg", opens: true}, lostOrRevived},
		{"a move is resent under a new epoch", func(r *rules) { r.moveKeepsEpoch = false }, bounds{kinds: "pdg"}, overwritten},
	} {
		m := model{design, c.bounds}
		c.remove(&m.rules)
		t.Run(c.name, func(t *testing.T) { m.build().MustBreak(t, c.violation) })
	}
}
