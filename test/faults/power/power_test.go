// Package power cuts the power of real enclosures. Each drive is a real file system
// on a loop device. Beneath that is a disk with a volatile cache: at a cut it drops or
// tears every write since its last flush. The kernel's page cache is lost too.
//
// It needs root, FUSE, loop devices, and mkfs.ext4 or mkfs.xfs.
package power

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/clusterfile"
	"shoal/internal/local"
	"shoal/test/faults/rig"
)

var (
	cuts        = flag.Int("power.cuts", 6, "how many times to cut the power")
	fileSystem  = flag.String("power.fs", "ext4", "ext4 or xfs")
	faultyDisks = flag.Bool("power.faulty-disks", false, "a control: the disks ignore flushes, so the test must fail")
)

func TestMain(m *testing.M) { rig.Main(m) }

func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// cut takes the power from some disks and nodes at one instant, and gives it back to
// the disks. It returns how many writes their caches held.
func cut(t *testing.T, random *rand.Rand, disks []*disk, nodes []*local.Node) (cached int) {
	// Some disks are slow to flush just before, so that the cut finds more in their caches.
	share := random.Float64()
	for _, d := range disks {
		if random.Float64() < share {
			d.set(sagging)
		}
	}
	time.Sleep(upTo(random, 150*time.Millisecond))
	for _, d := range disks {
		d.mu.Lock()
	}
	for _, d := range disks {
		d.state = stalled
		d.mu.Unlock()
	}
	var dying sync.WaitGroup
	for _, n := range nodes {
		dying.Go(n.Kill)
	}
	time.Sleep(100 * time.Millisecond) // for the signals to be sent
	for _, d := range disks {
		d.set(failing)
	}
	dying.Wait()

	landing := []float64{0, 0.2, 0.5, 0.9}[random.IntN(4)]
	var unmounting sync.WaitGroup
	for _, d := range disks {
		unmounting.Go(func() { run(t, "umount", d.mountPoint) })
	}
	unmounting.Wait()
	for _, d := range disks {
		cached += d.forget(random, landing)
		d.mount(t)
	}
	return cached
}

func needLoopDevices(t *testing.T) {
	for _, device := range []string{"/dev/fuse", "/dev/loop-control"} {
		if _, err := os.Stat(device); err != nil || os.Geteuid() != 0 {
			t.Skip("it needs root, FUSE and loop devices")
		}
	}
}

// This is a control. A cut that lost nothing would prove nothing about Shoal.
func TestACutKeepsOnlyWhatWasSynced(t *testing.T) {
	const size = 1 << 20
	needLoopDevices(t)
	d := newDisk(t, t.TempDir())
	write := func(name string, flags int, value byte) {
		f, err := os.OpenFile(filepath.Join(d.mountPoint, name), os.O_WRONLY|os.O_CREATE|flags, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		if _, err := f.Write(bytes.Repeat([]byte{value}, size)); err != nil {
			t.Fatal(err)
		}
	}
	write("synced", os.O_SYNC, 1)
	write("overwritten", os.O_SYNC, 1)
	d.set(sagging) // Another program's sync must not save the next write.
	write("overwritten", 0, 2)
	d.set(failing)
	run(t, "umount", d.mountPoint)
	d.forget(rand.New(rand.NewPCG(1, 1)), 0)
	d.mount(t)
	for _, name := range []string{"synced", "overwritten"} {
		content, err := os.ReadFile(filepath.Join(d.mountPoint, name))
		if synced := bytes.Count(content, []byte{1}); err != nil || synced != size {
			t.Errorf("%s has %d of the %d bytes that were synced (%v)", name, synced, size, err)
		}
	}
}

// startOnDisks starts a cluster, and returns its disks by enclosure.
func startOnDisks(t *testing.T) (r *rig.Rig, disks [][]*disk) {
	mountDisks := func(layout *clusterfile.Cluster) {
		for _, enclosure := range layout.Enclosures {
			var own []*disk
			for _, dir := range enclosure.Drives {
				run(t, "mkdir", "-p", dir)
				own = append(own, newDisk(t, dir))
			}
			disks = append(disks, own)
		}
	}
	r = rig.Start(t, local.Options{Shape: local.Shape{BufferSize: 32 << 20}, BeforeStart: mountDisks})
	for _, d := range slices.Concat(disks...) {
		d.serve(func() { d.ignoresFlushes = *faultyDisks })
	}
	return r, disks
}

// A cut hits one enclosure, two, or all, with or without the front-ends. Some fall in
// a recovery from the last, and some in the formatting and rebuilding of emptied drives.
func TestAckedWritesSurvivePowerCuts(t *testing.T) {
	needLoopDevices(t)
	r, disks := startOnDisks(t)
	random := r.Client().Rand
	c := r.Client()
	r.StartLoad(rig.HotKeys(c, 4), rig.Ledger(c), rig.Blocks(c), rig.Names(c), rig.Churn(c), rig.NewLargeFiles(c))

	made, cached := 0, 0
	// cutSome returns the nodes that it has killed.
	cutSome := func(enclosures int, withFrontends bool, order []int) (nodes []*local.Node) {
		var chosen []*disk
		for _, e := range order[:enclosures] {
			chosen = append(chosen, disks[e]...)
			nodes = append(append(nodes, r.Enclosures[e]), r.Servers[e]...)
		}
		if withFrontends {
			nodes = append(nodes, r.Frontends...)
		}
		made++
		cached += cut(t, random, chosen, nodes)
		return nodes
	}
	defer func() { t.Logf("%d power cuts, which caught %d writes in the disks' caches", made, cached) }()

	all := len(r.Enclosures)
	for round := 0; made < *cuts && !t.Failed(); round++ {
		order := random.Perm(all)
		enclosures := []int{all, 1, all, 2, all, 1}[round%6]
		withFrontends := enclosures == all && random.IntN(2) == 0
		r.Phase(fmt.Sprintf("cut %d: %d enclosures, front-ends %v", made+1, enclosures, withFrontends), rig.Dropped)
		if round%5 == 4 {
			// The cut falls in the formatting or the rebuilding of two drives.
			r.AwaitHealth()
			for _, e := range []int{order[0], random.IntN(all)} {
				r.Drive(e, random.IntN(r.Shape.Drives)).Empty()
			}
			r.Sleep(400*time.Millisecond + upTo(random, 2*time.Second))
		}
		nodes := cutSome(enclosures, withFrontends, order)
		for random.IntN(3) == 0 { // Another falls in the recovery.
			r.Launch(nodes...)
			r.Sleep(upTo(random, []time.Duration{300 * time.Millisecond, 3 * time.Second}[random.IntN(2)]))
			cutSome(enclosures, withFrontends, order)
		}
		r.Restart(nodes...)
		if random.IntN(3) == 0 {
			r.Work()
		} else {
			r.Sleep(time.Second + upTo(random, 4*time.Second))
		}
		if round%10 == 9 {
			r.ReadBack()
		}
	}

	r.Work()
	r.AwaitHealth()
	r.Phase("two drives emptied")
	r.Drive(0, 0).Empty()
	r.Drive(1, 1).Empty()
	r.Work()
	r.Finish()
}
