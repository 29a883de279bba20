package audit

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// limitFileSize makes the nodes' writes fail from an offset on, in every file. One that crosses it is half done.
func limitFileSize(t *testing.T, nodes []*local.Node, offset uint64) {
	t.Helper()
	for _, n := range nodes {
		if err := unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: offset, Max: unix.RLIM_INFINITY}, nil); err != nil {
			t.Fatalf("limit the files of %s: %v", n.Name, err)
		}
	}
}

// Unlike a kill, this leaves an enclosure running with a write that its disk has refused. That
// may be a record of its log, a strip, or an update that it has already acked from the log.
func TestUnwritableDrivesLoseNothing(t *testing.T) {
	const sector = 512
	r := start(t)
	random := r.Client()
	r.StartLoad(rig.HotKeys(random, 4), rig.Ledger(random), rig.Blocks(random), rig.Names(random), rig.NewLargeFiles(random))
	var noticed int
	for range rig.Rounds() {
		for _, count := range []int{1, len(r.Enclosures)} {
			for _, offset := range []uint64{2<<20 + sector, 16<<20 + sector, 64<<20 + sector} {
				var victims []*local.Node
				for _, e := range random.Perm(len(r.Enclosures))[:count] {
					victims = append(victims, r.Enclosures[e])
				}
				r.Phase(fmt.Sprintf("%d enclosures cannot write beyond %d MiB", count, offset>>20), rig.Dropped)
				limitFileSize(t, victims, offset)
				r.Sleep(3 * time.Second)
				if _, unhealthy := r.Status(); unhealthy != nil {
					noticed++
				}
				limitFileSize(t, victims, unix.RLIM_INFINITY)
				r.Phase("they can write again")
				r.AwaitHealth()
				r.Work()
			}
		}
	}
	wantReached(t, "faults that status showed", noticed)
	r.Finish()
}
