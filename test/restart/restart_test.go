package restart

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// driveSpeed makes reading take time.
const driveSpeed = 50 << 20

// A restart costs one segment more, at either size, if the mender gets to a spare segment
// before its owner has closed it. Nothing then says that it is empty, so all of it is read.
const segmentSize = 8 << 20

// A cost is what it took until the cluster could lose two drives again.
type cost struct {
	time  time.Duration
	bytes int64 // read by the only front-end
}

func TestARestartCostsTheSameWithTenTimesTheContents(t *testing.T) {
	if testtier.Quick() {
		t.Skip("it stores too much")
	}
	for name, restart := range map[string]func(*stack.World, *stack.Frontend) *stack.Frontend{
		"one enclosure": restartEnclosure,
		"a power cut":   cutPower,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			small, large := measure(t, 1, restart), measure(t, 10, restart)
			t.Logf("%v and %d KiB, against %v and %d KiB", small.time, small.bytes>>10, large.time, large.bytes>>10)
			if large.time > small.time*3/2+time.Second || large.bytes > 2*small.bytes+segmentSize {
				t.Error("the cost grows with the contents")
			}
		})
	}
}

// restartEnclosure brings an enclosure back as soon as its members have been replaced.
func restartEnclosure(w *stack.World, f *stack.Frontend) *stack.Frontend {
	await := func(state cluster.DriveState) {
		for f.Session.Map().Drives[0].State != state {
			time.Sleep(time.Millisecond)
		}
	}
	w.Enclosure(0).Kill()
	await(cluster.Silent)
	w.Enclosure(0).Restart()
	await(cluster.Up)
	return f
}

func cutPower(w *stack.World, f *stack.Frontend) *stack.Frontend {
	f.Host.Kill()
	for _, e := range w.Enclosures() {
		e.Restart()
	}
	return w.Start()
}

func measure(t *testing.T, scale int, restart func(*stack.World, *stack.Frontend) *stack.Frontend) (c cost) {
	stack.Run(t, clustertest.Options{Seed: 1, DriveSize: 512 << 20}, func(w *stack.World) {
		f := w.Start()
		store(w, f, "old", scale)
		f.Session.Close()
		tidier := w.Start().WithUpkeep() // closes the segments
		time.Sleep(5 * time.Second)
		tidier.Session.Close()

		f = w.Start()
		store(w, f, "lately", 1)
		for _, e := range w.Enclosures() {
			e.SetSpeed(driveSpeed)
		}
		f = restart(w, f)
		began, before := time.Now(), f.Host.Stats().BytesRead
		if trusted(w, f) == nil {
			w.Fatal("the restart has left nothing to verify")
		}
		f.WithUpkeep()
		for trusted(w, f) != nil {
			time.Sleep(50 * time.Millisecond)
		}
		c = cost{time.Since(began), f.Host.Stats().BytesRead - before}
	})
	return c
}

// store makes a bucket with 1,000 empty files and 16 MiB of data for each step of the scale.
func store(w *stack.World, f *stack.Frontend, bucket string, scale int) {
	ctx := w.Context()
	_, _, err := f.Create(ctx, fs.Caller{}, fs.Root, bucket, fs.Spec{Kind: fs.Directory})
	w.Must(err)
	data := bytes.Repeat([]byte("shoal"), 1<<20)[:4<<20]
	var puts errgroup.Group
	puts.SetLimit(32)
	for i := range 1000 * scale {
		content := data[:0]
		if i%250 == 0 {
			content = data
		}
		puts.Go(func() error {
			draft, err := f.Stage(ctx, bytes.NewReader(content), int64(len(content)), nil)
			if err != nil {
				return err
			}
			defer draft.Discard()
			_, err = f.Put(ctx, fs.Caller{}, bucket, fmt.Sprintf("%0100d", i), draft, fs.Label{}, nil)
			return err
		})
	}
	w.Must(puts.Wait())
}

func trusted(w *stack.World, f *stack.Frontend) error {
	if f.Session.Map().Tolerance() < 2 {
		return errors.New("some metadata is unverified")
	}
	health, err := f.Data.Health(w.Context())
	w.Must(err)
	if health.MostDoubted > 0 {
		return errors.New("some data is unverified")
	}
	return nil
}

func TestWritingBeginsNewEpochsAndIdlenessDoesNot(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		before := f.Session.Map().Epoch
		store(w, f, "bucket", 1)
		time.Sleep(time.Minute)
		if after := f.Session.Map().Epoch; after != before+1 {
			t.Errorf("the epoch has gone from %d to %d", before, after)
		}
	})
}

func TestTheMapForgetsARestartOnceItIsVerified(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		store(w, f, "bucket", 1)
		f = restartEnclosure(w, f)
		if d := f.Session.Map().Drives[0]; d.RecentFrom == 0 {
			t.Fatalf("after the restart: %+v", d)
		}
		f.WithUpkeep()
		w.Within(time.Minute, func() error {
			if d := f.Session.Map().Drives[0]; d.RecentFrom != 0 {
				return fmt.Errorf("%+v", d)
			}
			return nil
		})
		w.Must(trusted(w, f))
	})
}
