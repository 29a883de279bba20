package projects

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var (
	restackSeeds     = flag.Uint64("restack-seeds", 2, "how many seeds TestRestackingAgainstAModel runs")
	firstRestackSeed = flag.Uint64("first-restack-seed", 0, "the seed that it starts from")
)

// A front-end stops in the middle of copying samples, while another changes, clones, snapshots and deletes them.
func TestRestackingAgainstAModel(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	hasRestacked := false
	for seed := *firstRestackSeed; seed < *firstRestackSeed+*restackSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: seed + 1, Enclosures: 4, Drives: 2, DriveSize: 1 << 30}, func(w *stack.World) {
				u := user{w.Start(), root}
				f := &family{&lab{w, u, u}, rand.New(rand.NewPCG(seed, 0)), 80, contents{}, map[string]contents{}}
				f.Must(errors.Join(u.addProject("/p", project.Settings{}), u.build("/p", "d/")))
				for i := range f.files {
					name := fmt.Sprint("d/", i)
					f.live[name] = noise(f.random.Uint64(), 70_000+f.random.IntN(300_000))
					f.Must(u.put("/p/"+name, f.live[name]))
				}
				f.steps(f.random.IntN(40))
				// The first break may only close the open segments. If the cleaner comes first, there is no copier to stop.
				for range 2 {
					if f.restacksAfterABreak() {
						hasRestacked = true
						f.interruptCopier()
						break
					}
				}
				f.steps(100)

				for breaks, quiet := 0, 0; quiet < 2; breaks++ {
					if quiet++; f.restacksAfterABreak() {
						quiet = 0
						time.Sleep(5 * time.Second)
					}
					if breaks > 8 {
						f.Fatal("the copying does not end")
					}
				}
				f.expectContents(f.b, "/p", f.live)
				for name, want := range f.snapshots {
					f.expectContents(f.b, "/p/.snapshot/"+name, want)
				}
				f.expectClean()
			})
		})
	}
	if !hasRestacked {
		t.Error("no seed has restacked anything")
	}
}

func (f *family) steps(count int) {
	for range count {
		f.step()
	}
}

// restacksAfterABreak lets the segments age while no front-end runs, which is cheap. It then starts
// one, and reports whether that writes a strip in its first round of restacking. It returns at that strip.
func (f *family) restacksAfterABreak() bool {
	const age, untilRound = 6 * time.Minute, time.Minute
	f.a.Host.Kill()
	f.b.Host.Kill()
	f.Idle(age)
	f.b = user{f.Start().WithUpkeep(), root}
	f.a = f.b
	time.Sleep(untilRound - time.Second)
	host := f.b.Host
	defer host.Resume()
	defer host.Disarm()
	select {
	case <-host.PauseBefore(func(_ int, op *fabric.Op) bool { return op.Space == fabric.Bulk && len(op.Patches) > 0 }):
		return true
	case <-time.After(5 * time.Second):
		return false
	}
}

// interruptCopier kills or pauses the front-end some Ops later, and gives the clients another.
func (f *family) interruptCopier() {
	copier := f.b.Host
	<-copier.PauseAfter(sim.Nth(1 + f.random.IntN(150)))
	f.b = user{f.Start().WithUpkeep(), root}
	f.a = f.b
	if longest := []time.Duration{0, 300 * time.Millisecond, 20 * time.Second}[f.random.IntN(3)]; longest > 0 {
		time.AfterFunc(time.Duration(f.random.Int64N(int64(longest))), copier.Resume)
		time.AfterFunc(longest+5*time.Second, copier.Kill)
	} else {
		copier.Kill()
	}
}
