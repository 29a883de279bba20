package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/test/testtier"
)

// firstRestartSeed is the first whose drives keep coming back as old copies of themselves,
// while epochs pass quickly. So most restarts verify only a part of what a drive holds.
const firstRestartSeed = 9 * firstImpatientSeed

func TestRestartsFromOldCopies(t *testing.T) {
	testtier.Heavy(t)
	if *oneSeed >= 0 {
		t.Skip("TestSimulation replays any one seed")
	}
	simulateSeeds(t, firstRestartSeed+*firstSeed, max(3, *seeds/32))
}

// An archive has copies of the drives, from every time and every line of their history.
type archive struct {
	mu     sync.Mutex
	copies map[*sim.Drive][]sim.Snapshot
}

func (a *archive) add(d *sim.Drive) {
	snapshot := d.Snapshot()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.copies == nil {
		a.copies = make(map[*sim.Drive][]sim.Snapshot)
	}
	a.copies[d] = append(a.copies[d], snapshot)
}

// pick favours the latest copies, which prove the most and lack the least.
func (a *archive) pick(random *rand.Rand, d *sim.Drive) sim.Snapshot {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := a.copies[d]
	if all == nil { // Its enclosure has only just been added.
		return d.Snapshot()
	}
	return all[len(all)-1-random.IntN(min(len(all), oneOf(random, 2, 1000, 1000)))]
}

// playRestarts takes the cluster at its word. The moment that it claims to be whole after a
// rollback, two more drives are emptied, before any reader, scrub or fsck can have mended a thing.
func (r *run) playRestarts() {
	for range 2 {
		stop := r.keepArchiving()
		r.round()
		r.awaitTrust()
		stop()

		victims := r.random.Perm(3 * len(r.Enclosures()))[:2]
		if first := victims[0] / 3 * 3; r.random.IntN(3) == 0 {
			victims = []int{first, first + 1, first + 2}
		}
		// A second rollback may be to the middle of the repair, or to the line of history that the first has left.
		for range oneOf(r.random, 1, 2) {
			before := r.completePages()
			r.restore(victims)
			stop := r.keepArchiving()
			r.awaitTrust()
			r.expectNoneOlder(before)
			stop()
		}
		r.emptyPartnersOf(cluster.DriveID(oneOf(r.random, victims...)))

		if !r.readBackAndHeal() {
			return
		}
	}
}

// keepArchiving copies the drives and begins new epochs, until it is stopped.
func (r *run) keepArchiving() (stop func()) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 6))
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for pause := 10 * time.Millisecond; ; pause += pause / 2 {
			for _, e := range r.Enclosures() {
				for slot := range 3 {
					r.copies.add(e.Drive(slot))
				}
			}
			select {
			case <-stopped:
				return
			case <-time.After(pause):
			}
			if f := oneOf(random, r.posts...).current(); f != nil && random.IntN(2) == 0 {
				_ = f.Session.Renew(f.Session.Map()) // A fault may prevent it.
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
	}
}

// plainRestart harms no drive. An enclosure that is killed has its members replaced, and
// they return if it is back soon enough.
func (r *run) plainRestart(at int) fault {
	e := r.Enclosure(at)
	isSilent := func(d cluster.Drive) bool { return d.State == cluster.Silent }
	briefly := fault{fmt.Sprint("kill enclosure ", at, " until the map has noticed"), func() func() {
		e.Kill()
		for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(time.Millisecond) {
			if f := r.posts[0].current(); f != nil && slices.ContainsFunc(f.Session.Map().Drives, isSilent) {
				break
			}
		}
		e.Restart()
		return nothing
	}}
	return oneOf(r.random, briefly, briefly, r.enclosureFault(at), r.powerCut(nil))
}

// restore puts back old copies of some drives.
func (r *run) restore(victims []int) {
	var faults []fault
	for _, n := range victims {
		d := r.Enclosure(n / 3).Drive(n % 3)
		old := r.copies.pick(r.random, d)
		faults = append(faults, fault{fmt.Sprintf("roll back drive %d/%d", n/3, n%3), func() func() { d.RollBack(old); return nothing }})
	}
	all := oneOf(r.random, together(faults[0], faults[1:]), r.powerCut(faults))
	r.story.tell("FAULT %s", all.text)
	all.strike()
}

// A version is the configuration and the counter in a page's header.
type version [2]uint64

// versions looks at each member's copy of a cell, behind the back of the cluster.
func (r *run) versions(m *cluster.Map, id cluster.GroupID, index uint32) (all []version) {
	for _, x := range m.Groups[id].Members {
		if x.State == cluster.Full {
			header := r.Drive(m, x.Drive).Peek(fabric.Fast, m.Layout.SlabOffset(x.Slab)+int64(index)*cell.Size, 12)
			all = append(all, version{uint64(binary.LittleEndian.Uint32(header[8:])), binary.LittleEndian.Uint64(header)})
		}
	}
	return all
}

type cellAt struct {
	group cluster.GroupID
	index uint32
}

// completePages returns the versions that all the members of their groups hold.
func (r *run) completePages() map[cellAt]version {
	const cellsInUse = 128 // at most, in so small a run
	m := r.trustedMap
	pages := make(map[cellAt]version)
	for id := range cluster.GroupID(len(m.Groups)) {
		for index := range uint32(min(cellsInUse, cell.Count(m)/int64(len(m.Groups)))) {
			if all := slices.Compact(r.versions(m, id, index)); len(all) == 1 && all[0][0] != 0 {
				pages[cellAt{id, index}] = all[0]
			}
		}
	}
	return pages
}

// expectNoneOlder checks that no Full member has less than was once complete.
func (r *run) expectNoneOlder(complete map[cellAt]version) {
	m := r.trustedMap
	for at, want := range complete {
		for _, got := range r.versions(m, at.group, at.index) {
			if slices.Compare(got[:], want[:]) < 0 {
				r.Errorf("a full member of %+v has version %v of cell %+v, although %v was complete", m.Groups[at.group], got, at, want)
			}
		}
	}
}

// awaitTrust returns as soon as status would say that two more drives can be lost.
func (r *run) awaitTrust() {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		err := r.trusted()
		if err == nil {
			return
		}
		if time.Since(began) > healLimit {
			r.Fatalf("after %v: %v", healLimit, err)
		}
	}
}

func (r *run) trusted() error {
	f := r.posts[0].current()
	if f == nil {
		return errors.New("the front-end is out of service")
	}
	ctx := f.Session.Context()
	if err := f.Session.Reconcile(ctx); err != nil {
		return err
	}
	m := f.Session.Map()
	if err := checkWhole(m); err != nil {
		return err
	}
	health, err := f.Data.Health(ctx)
	switch {
	case err != nil:
		return err
	case health.MostDoubted > 0 || health.Margin() < 2:
		return fmt.Errorf("the data is not whole: %+v", health)
	case f.Session.Map() != m:
		return errors.New("the map is changing")
	}
	r.trustedMap = m
	return nil
}

// emptyPartnersOf leaves a drive with the only copy of a group, if it has any.
func (r *run) emptyPartnersOf(id cluster.DriveID) {
	m := r.trustedMap
	isOnIt := func(x cluster.Member) bool { return x.Drive == id }
	groups := slices.DeleteFunc(slices.Clone(m.Groups), func(g cluster.Group) bool { return !slices.ContainsFunc(g.Members, isOnIt) })
	if len(groups) == 0 {
		groups = m.Groups
	}
	partners := slices.DeleteFunc(slices.Clone(oneOf(r.random, groups...).Members), isOnIt)
	for _, x := range partners[:2] {
		r.story.tell("FAULT empty %s", m.DriveName(x.Drive))
		r.Drive(m, x.Drive).Empty()
	}
}
