package audit

import (
	"sync"
	"testing"
	"time"

	"shoal/test/faults/rig"
)

// Cuts that are too brief to be noticed bring each update to its three drives at very different
// times. Front-ends are killed in the middle of them, so their last updates land after their death.
func TestLinksThatStutter(t *testing.T) {
	const longestCut = 300 * time.Millisecond
	r := start(t)
	network, random := r.Interpose(), r.Client()
	r.StartLoad(rig.HotKeys(random, 2), rig.Blocks(random), rig.Names(random), rig.Moves(random), rig.NewLargeFiles(random))
	r.Phase("links stutter", rig.Dropped)
	var restarts sync.WaitGroup
	nextKill := time.Now()
	for end := time.Now().Add(time.Duration(rig.Rounds()) * time.Minute); time.Now().Before(end); {
		victim := random.IntN(len(r.Frontends))
		network.CutEvenIfDown(victim, random.Perm(len(r.Enclosures))[:1+random.IntN(2)]...)
		r.Sleep(time.Duration(random.Int64N(int64(longestCut))))
		if time.Now().After(nextKill) {
			restarts.Wait()
			r.Kill(r.Frontends[victim])
			r.Sleep(time.Duration(random.Int64N(int64(longestCut))))
			restarts.Go(func() { r.Restart(r.Frontends[victim]) })
			nextKill = time.Now().Add(4 * time.Second)
		}
		network.Heal()
	}
	restarts.Wait()
	r.Phase("calm")
	r.Work()
	r.Finish()
}
