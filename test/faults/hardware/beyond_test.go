package hardware

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// outage is long enough for every time-out in the cluster to have fired.
const outage = 8 * time.Second

// Clients may wait or get errors. What they are told must still be true.
func TestServiceReturnsWithTheHardware(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()

	r.Phase("three enclosures frozen", rig.Dropped, rig.Failed)
	r.Freeze(r.Enclosures[:3]...)
	r.Sleep(outage)
	r.Thaw(r.Enclosures[:3]...)
	r.Work()

	r.Phase("every server killed", rig.Failed)
	servers := slices.Concat(r.Servers...)
	r.Kill(servers...)
	r.Sleep(outage)
	r.Restart(servers...)
	r.Work()

	r.Phase("all back")
	r.Work()
	r.Finish()
}

// Whatever is acked while half the cluster is away must be as safe as ever.
func TestNoUnprotectedAck(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.StartLoad()

	r.Phase("two enclosures killed", rig.Dropped, rig.Failed)
	r.Kill(r.Enclosures[:2]...)
	r.Sleep(outage)

	r.Phase("the rest killed, two of their drives emptied", rig.Failed)
	r.Kill(r.Nodes()...)
	r.Drive(2, 0).Empty()
	r.Drive(3, 1).Empty()
	r.Restart(r.Nodes()...)
	r.Work()
	r.Phase("all back")
	r.Work()
	r.Finish()
}

// The second enclosure goes before the first has been made up for, and the
// first returns alone, knowing nothing of what it missed.
func TestEnclosuresLostInTurn(t *testing.T) {
	rig.SkipIfCramped(t)
	r := rig.Start(t, local.Options{})
	r.StartLoad()
	r.Phase("enclosures killed in turn", rig.Dropped, rig.Failed)
	for i := range 4 * rig.Rounds() {
		r.Kill(r.Enclosures[i%4])
		if i > 0 {
			r.Restart(r.Enclosures[(i-1)%4])
		}
		r.Sleep(3 * time.Second)
	}
	r.Restart(r.Enclosures[3])
	r.Work()
	r.Phase("all back")
	r.Work()
	r.Finish()
}

// With data gone for good, a read gives the right bytes or an error. The record
// would show wrong ones, or a false "not found".
func TestTooManyDrivesEmptied(t *testing.T) {
	const files, readers = 400, 40
	for name, drives := range map[string][][2]int{
		"three":          {{0, 2}, {1, 2}, {2, 2}},
		"one everywhere": {{0, 1}, {1, 2}, {2, 1}, {3, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			rig.SkipIfCramped(t, "three")
			r := rig.Start(t, local.Options{})
			dir := r.Client().Dir("doomed")
			each := func(do func(i int, c *rig.Client, k rig.Key)) {
				r.Together(readers, func(i int, c *rig.Client) {
					for ; i < files; i += readers {
						do(i, c, rig.Key{Dir: dir, Name: fmt.Sprint(i)})
					}
				})
			}
			each(func(i int, c *rig.Client, k rig.Key) { c.Must("put", c.Put(c.Either(), k, 100<<(i%14))) })

			r.Phase("too many drives emptied", rig.Dropped, rig.Failed)
			for _, d := range drives {
				r.Drive(d[0], d[1]).Empty()
			}
			r.Kill(r.Enclosures...)
			r.Restart(r.Enclosures...)
			r.Sleep(outage)
			var unreadable atomic.Int64
			each(func(_ int, c *rig.Client, k rig.Key) {
				if !c.Try(func() { c.Get(c.Either(), k) }) {
					unreadable.Add(1)
				}
			})
			c := r.Client()
			for _, p := range rig.Protocols {
				c.Try(func() { c.List(p, dir) })
			}
			t.Logf("%d of %d files cannot be read", unreadable.Load(), files)
			if unreadable.Load() == files && r.Tool("status") == nil {
				t.Error("nothing can be read, but status says that all is well")
			}
			if unreadable.Load() > 0 && r.Tool("fsck") == nil {
				t.Error("files cannot be read, but fsck finds no damage")
			}
		})
	}
}
