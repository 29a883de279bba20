// Package crowd sets many front-ends on the same few records. Time is virtual
// and processors are free, so what it measures is round trips and waste.
package crowd

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/test/stack"
)

var (
	frontends = flag.Int("frontends", 20, "the size of the crowd; a full-size cluster has 80")
	roundTrip = flag.Duration("round-trip", time.Millisecond, "longer stands for an overloaded cluster")
)

const writersEach = 25

// storm has every writer take so many turns in one new directory. It logs how
// long that took, and how many Ops the fabric carried for each turn.
func storm(t *testing.T, turns int, work func(f *stack.Frontend, dir fs.Ino, name string) error) {
	o := clustertest.Options{Enclosures: max(4, *frontends*3/10), DriveSize: 4 << 30, Latency: *roundTrip / 2}
	stack.Run(t, o, func(w *stack.World) {
		crowd := make([]*stack.Frontend, *frontends)
		for i := range crowd {
			crowd[i] = w.Start()
		}
		carried := func() (ops int64) {
			for _, f := range crowd {
				ops += f.Host.Stats().Ops
			}
			return ops
		}
		dir, _, err := crowd[0].Create(w.Context(), fs.Caller{}, fs.Root, "checkpoint", fs.Spec{Kind: fs.Directory})
		w.Must(err)
		time.Sleep(time.Second) // all learn the last epoch

		start, before, writers := time.Now(), carried(), len(crowd)*writersEach
		var group errgroup.Group
		for rank := range writers {
			group.Go(func() (err error) {
				for turn := 0; turn < turns && err == nil; turn++ {
					err = work(crowd[rank%len(crowd)], dir.Ino, fmt.Sprintf("step%04d-rank%05d", turn, rank))
				}
				return err
			})
		}
		w.Must(group.Wait())
		t.Logf("%d writers, %d turns: %v, and %d Ops a turn", writers, turns, time.Since(start), (carried()-before)/int64(writers*turns))

		page, err := crowd[0].ReadDir(w.Context(), fs.Caller{}, dir.Ino, 0, 2*writers*turns)
		if w.Must(err); len(page.Entries) != writers*turns {
			t.Errorf("%d names are listed", len(page.Entries))
		}
		report, err := crowd[0].Fsck(w.Context(), false)
		if w.Must(err); report.Verdict != fsck.Clean {
			t.Errorf("fsck: %+v", report)
		}
	})
}

func create(f *stack.Frontend, dir fs.Ino, name string) (fs.Attr, error) {
	attr, _, err := f.Create(f.Session.Context(), fs.Caller{}, dir, name, fs.Spec{Kind: fs.Regular})
	return attr, err
}

func TestCreatesInANewDirectory(t *testing.T) {
	storm(t, 8, func(f *stack.Frontend, dir fs.Ino, name string) error {
		_, err := create(f, dir, name)
		return err
	})
}

func TestEverybodyTouchesOneInode(t *testing.T) {
	storm(t, 1, func(f *stack.Frontend, dir fs.Ino, name string) error {
		_, err := create(f, dir, name)
		for i := 0; i < 8 && err == nil; i++ {
			_, err = f.SetAttr(f.Session.Context(), fs.Caller{}, fs.Root, fs.Change{AtimeNow: true, MtimeNow: true})
		}
		return err
	})
}

func TestFirstWritesAllClaimSpace(t *testing.T) {
	small, large := make([]byte, 4<<10), make([]byte, 64<<10)
	storm(t, 1, func(f *stack.Frontend, dir fs.Ino, name string) error {
		file, err := create(f, dir, name)
		if err != nil {
			return err
		}
		data := [][]byte{small, large}[file.Ino%2]
		_, err = f.Write(f.Session.Context(), fs.Caller{}, file.Ino, 0, data)
		return err
	})
}
