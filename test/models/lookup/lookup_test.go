package lookup

import (
	"testing"

	"shoal/test/models/explore"
	"shoal/test/testtier"
)

var (
	// today makes no lookups but reads of all three members.
	today = rules{}
	// oneCopy is the design for any page.
	oneCopy = rules{asks: 1, needsProof: true, proofIsRecent: true, sentinels: 3, sentinelsAreFresh: true, sealsFirst: true, remembersWrites: true}
	// quietGroup is the design for a group that takes no updates until a new map allows them.
	quietGroup = rules{proofIsRecent: true, sentinels: 3, sentinelsAreFresh: true, sealsFirst: true, settlesQuiet: true}

	anyFault = []event{replaced, recalled, oldDisk, restart, lostWrite, zeroed, rebuilt}
	// Without the enclosure's memory, even today's reads survive only one lost write.
	quietAndFaults = []event{quietOrNot, replaced, oldDisk, restart, zeroed}
)

// upTo bounds a search with one writer.
func upTo(updates, count uint8, events ...event) bounds {
	return bounds{writers: 1, updates: updates, events: events, count: count}
}

func (b bounds) withRival() bounds {
	b.writers = 2
	return b
}

func (b bounds) fromQuiet() bounds {
	b.startsQuiet = true
	return b
}

func (b bounds) onOneDrive() bounds {
	b.hurtsOne = true
	return b
}

func (r rules) with(change func(*rules)) rules {
	change(&r)
	return r
}

func TestSafeProtocols(t *testing.T) {
	testtier.Long(t)
	for _, c := range []struct {
		name string
		deep bool
		model
	}{
		{"today, one fault", false, model{today, upTo(2, 1, anyFault...)}},
		{"one copy, replaced and recalled", false, model{oneCopy, upTo(1, 2, replaced, recalled)}},
		{"one copy, two lost writes or zeros", false, model{oneCopy, upTo(1, 2, lostWrite, zeroed)}},
		{"one copy, old disks and lost writes", false, model{oneCopy, upTo(1, 2, oldDisk, lostWrite)}},
		{"one copy, any two faults", true, model{oneCopy, upTo(1, 2, anyFault...)}},
		{"one copy, two updates", false, model{oneCopy, upTo(2, 1, anyFault...)}},
		{"one copy, rivals", false, model{oneCopy, upTo(2, 0).withRival()}},
		{"quiet, two events", false, model{quietGroup, upTo(1, 2, quietAndFaults...)}},
		{"quiet, two events from quiet", false, model{quietGroup, upTo(1, 2, quietAndFaults...).fromQuiet()}},
		{"quiet, lost writes on one drive", false, model{quietGroup, upTo(1, 3, quietOrNot, lostWrite).onOneDrive()}},
		{"one copy, rivals and a fault", true, model{oneCopy, upTo(2, 1, anyFault...).withRival()}},
		{"one copy, two updates and two lost writes", true, model{oneCopy, upTo(2, 2, lostWrite, zeroed)}},
		{"one copy, lost writes and restarts", true, model{oneCopy, upTo(1, 3, lostWrite, restart)}},
		{"one copy, four lost writes and rebuilds", true, model{oneCopy, upTo(1, 4, lostWrite, rebuilt)}},
		{"quiet, three events", true, model{quietGroup, upTo(1, 3, quietAndFaults...)}},
	} {
		if !c.deep || *explore.Deep {
			t.Run(c.name, c.build().MustHold)
		}
	}
}

// With -v this prints each counterexample.
func TestUnsafeProtocols(t *testing.T) {
	testtier.Long(t)
	marked := rules{asks: 1, needsProof: true, proofIsRecent: true}
	twoOfThree := marked.with(func(r *rules) { r.asks = 2 })
	for _, c := range []struct {
		name string
		model
	}{
		{"today, two lost writes", model{today, upTo(1, 2, lostWrite)}},
		{"any one copy", model{rules{asks: 1}, upTo(1, 0)}},
		{"any two copies that agree", model{rules{asks: 2}, upTo(1, 2, oldDisk)}},
		{"two proven copies, replaced", model{twoOfThree, upTo(1, 2, replaced)}},
		{"two proven copies, lost writes", model{twoOfThree, upTo(1, 2, lostWrite)}},
		{"one marked copy, replaced", model{marked, upTo(1, 1, replaced)}},
		{"one marked copy, a lost write", model{marked, upTo(1, 1, lostWrite)}},

		{"one copy without proof", model{oneCopy.with(func(r *rules) { r.needsProof = false }), upTo(1, 0)}},
		{"one copy with an old proof", model{oneCopy.with(func(r *rules) { r.proofIsRecent = false }), upTo(1, 1, oldDisk)}},
		{"one copy with two sentinels", model{oneCopy.with(func(r *rules) { r.sentinels = 2 }), upTo(1, 1, replaced)}},
		{"one copy with earlier answers", model{oneCopy.with(func(r *rules) { r.sentinelsAreFresh = false }), upTo(1, 1, replaced)}},
		{"one copy without the seal", model{oneCopy.with(func(r *rules) { r.sealsFirst = false }), upTo(1, 1, replaced)}},
		{"one copy without memory", model{oneCopy.with(func(r *rules) { r.remembersWrites = false }), upTo(1, 1, lostWrite)}},

		{"quiet with an old proof", model{quietGroup.with(func(r *rules) { r.proofIsRecent = false }), upTo(1, 1, quietOrNot)}},
		{"quiet with two sentinels", model{quietGroup.with(func(r *rules) { r.sentinels = 2 }), upTo(1, 1, quietOrNot).fromQuiet()}},
		{"quiet with earlier answers", model{quietGroup.with(func(r *rules) { r.sentinelsAreFresh = false }), upTo(1, 1, quietOrNot).fromQuiet()}},
		{"quiet without the seal", model{quietGroup.with(func(r *rules) { r.sealsFirst = false }), upTo(1, 1, quietOrNot).fromQuiet()}},
		{"quiet without settling", model{quietGroup.with(func(r *rules) { r.settlesQuiet = false }), upTo(1, 3, quietOrNot, lostWrite).onOneDrive()}},
	} {
		t.Run(c.name, func(t *testing.T) { c.build().MustBreak(t, "stale") })
	}
}
