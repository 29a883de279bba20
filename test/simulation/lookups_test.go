package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"shoal/internal/cluster"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// firstLookupSeed is the first whose faults are those that could deceive a lookup from one copy.
// Those have so many enclosures that a lookup hears from few of them.
const firstLookupSeed = 31 * firstImpatientSeed

const enclosuresForLookups = 8

func TestLookupsFromOneCopy(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstLookupSeed+*firstSeed, max(4, *seeds/24))
}

// island leaves one front-end with an enclosure that the others cannot reach, and with none or a few more.
func (r *run) island(victim int) fault {
	stranded := oneOf(r.random, r.posts...)
	others := slices.DeleteFunc(r.random.Perm(len(r.Enclosures())), func(e int) bool { return e == victim })
	unreached := others[r.random.IntN(4):]
	var cuts []fault
	for _, p := range r.posts {
		if p == stranded {
			cuts = append(cuts, p.cutFrom(unreached...))
		} else {
			cuts = append(cuts, p.cutFrom(victim))
		}
	}
	return together(cuts[0], cuts[1:])
}

// lostWrites takes the pages on two drives back to the start of the round, while they go on running.
func (r *run) lostWrites() (faults []fault) {
	layout := r.Observe(r.T).Map().Layout
	for _, n := range r.random.Perm(3 * len(r.Enclosures()))[:2] {
		d := r.Enclosure(n / 3).Drive(n % 3)
		old := d.Snapshot()
		faults = append(faults, fault{fmt.Sprintf("lose the writes of pages on drive %d/%d", n/3, n%3), func() func() {
			d.LoseWrites(old, layout.SlabOffset(0), int(cluster.SlabsPerDrive*layout.SlabSize))
			return nothing
		}})
	}
	return faults
}

func upgrade() change {
	return change{"enable the features", func(ctx context.Context, f *stack.Frontend) error {
		_, err := f.Session.Apply(ctx, cluster.EnableFeatures())
		return err
	}}
}
