package audit

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// storeKeys fills enough pages of metadata that every drive has some. It returns a
// function that reads the keys into the record.
func storeKeys(r *rig.Rig, name string, each, size int) (readBack func()) {
	const writers = 16
	dir := r.Client().Dir(name)
	key := func(writer, n int) rig.Key { return rig.Key{Dir: dir, Name: fmt.Sprintf("%02d-%0200d", writer, n)} }
	r.Together(writers, func(i int, c *rig.Client) {
		for n := range each {
			c.Must("PUT", c.Put(rig.OverS3, key(i, n), size))
		}
	})
	return func() {
		r.Phase("read back " + name)
		r.Together(writers, func(i int, c *rig.Client) {
			for n := range each {
				c.Get(rig.OverS3, key(i, n))
			}
		})
	}
}

// Two enclosures are away for some seconds, and come back with all that they had. Only one drive is
// at fault. Which three hold the same pages cannot be seen from outside, so several are tried in turn.
func TestRepairAfterAnOutageAndOneBadDrive(t *testing.T) {
	const trials, pastHeaders, stride = 6, 1 << 20, 4 << 10
	for _, fault := range []string{"old", "rotten"} {
		t.Run(fault, func(t *testing.T) {
			r := rig.Start(t, local.Options{Shape: local.Shape{Enclosures: 7, Drives: 1, DriveSize: 1 << 30}})
			random := r.Client()
			for trial := range trials * rig.Rounds() {
				order := random.Perm(r.Shape.Enclosures)
				away := []*local.Node{r.Enclosures[order[0]], r.Enclosures[order[1]]}
				victim := r.Drive(order[2], 0)
				old := victim.Copy()
				readBack := storeKeys(r, fmt.Sprint("trial", trial), 100, 500)
				r.AwaitHealth()

				r.Phase("two enclosures away, and one drive "+fault, rig.Dropped)
				if fault == "rotten" {
					victim.Decay(pastHeaders, stride)
				}
				r.Freeze(away...)
				r.Sleep(rig.BriefPause)
				r.Thaw(away...)
				if fault == "old" {
					r.Kill(victim.Enclosure)
					victim.Replace(old)
					r.Restart(victim.Enclosure)
				}
				r.AwaitRepair()

				// The front-ends' memory of the pages must not help.
				r.Kill(r.Frontends...)
				r.Restart(r.Frontends...)
				readBack()
			}
			r.Finish()
		})
	}
}

// An enclosure keeps going away for a moment while a drive elsewhere is drained.
func TestRepairDuringADrain(t *testing.T) {
	r := rig.Start(t, local.Options{Shape: local.Shape{Enclosures: 5, DriveSize: 1 << 30}})
	order := r.Client().Perm(r.Shape.Enclosures)
	readBack := storeKeys(r, "before", 100, 500)
	r.StartLoad()

	r.Phase("a drain, while an enclosure comes and goes")
	flapped := make(chan struct{})
	go func() {
		defer close(flapped)
		for range 4 {
			r.Freeze(r.Enclosures[order[0]])
			time.Sleep(2 * time.Second)
			r.Thaw(r.Enclosures[order[0]])
			time.Sleep(time.Second)
		}
	}()
	defer func() { <-flapped }()
	command(t, r, "drain", r.Drive(order[1], 0).String(), "--yes")
	<-flapped
	r.AwaitHealth()

	r.Phase("two drives emptied")
	r.Drive(order[2], 0).Empty()
	r.Drive(order[3], 0).Empty()
	r.Work()
	r.AwaitHealth()
	readBack()
	r.Finish()
}

// A script that tidies logs moves one file of every drive away. The operator puts them back.
func TestRepairErasesNoDriveThatLacksAFile(t *testing.T) {
	r := rig.Start(t, local.Options{})
	readBack := storeKeys(r, "kept", 1, 1<<20)
	var logs []string
	for _, e := range r.File.Enclosures {
		for _, drive := range e.Drives {
			logs = append(logs, filepath.Join(drive, "shoal.log"))
		}
	}
	c, archive := r.Client(), t.TempDir()

	r.Phase("the drives' logs are moved away, and put back", rig.Dropped)
	r.Kill(r.Frontends...)
	for i, log := range logs {
		c.Must("move a log away", os.Rename(log, filepath.Join(archive, strconv.Itoa(i))))
	}
	r.Sleep(5 * time.Second)
	r.Kill(r.Enclosures...)
	for i, log := range logs {
		c.Must("put a log back", os.Rename(filepath.Join(archive, strconv.Itoa(i)), log))
	}
	r.Restart(r.Enclosures...)
	r.Sleep(settleTime)
	if err := r.Tool("status"); err != nil && strings.Contains(err.Error(), "CLUSTER_UNREACHABLE") {
		t.Fatalf("every file is back, and the cluster is gone: %v", err)
	}
	r.Restart(r.Frontends...)
	readBack()
	r.Finish()
}

// The new drive may be used or refused, since there is plenty of room elsewhere.
func TestRepairOntoASmallerDrive(t *testing.T) {
	r := start(t)
	readBack := storeKeys(r, "large", 3, 4<<20)
	r.AwaitHealth()

	r.Phase("a drive is replaced by one of half its size")
	r.Enclosures[1].Stop()
	r.Drive(1, 0).Empty()
	argv := r.File.Enclosures[1].Argv
	argv[slices.Index(argv, "--drive-size")+1] = strconv.FormatInt(r.Shape.DriveSize/2, 10)
	r.Restart(r.Enclosures[1])
	r.Eventually("status says that two drives can go", func() error {
		var status struct {
			CanLose int `json:"can_lose"`
		}
		if err := r.Report(&status, "status"); status.CanLose < 2 {
			return fmt.Errorf("it says %d: %w", status.CanLose, err)
		}
		return nil
	})
	readBack()
}

// The remaining server of each enclosure flips bits in what it passes on, as bad memory would.
func TestRepairIsNotLeftWithWritesThatWereDamagedOnTheirWay(t *testing.T) {
	const objects, size = 20, 4 << 20
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: 1, Drives: 2}})
	fault := &bitFlipper{marker: []byte("a row of weights")}
	for enclosure := range r.Enclosures {
		fault.interpose(t, r, enclosure)
	}
	r.AwaitHealth()
	r.Kill(r.ServerOfEach(1)...) // or the front-end might use none of the bad ones

	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	row := append(make([]byte, 1000), fault.marker...)
	content, link := bytes.Repeat(row, size/len(row)), r.Link(0)
	var acked []string
	fault.isOn.Store(true)
	for i := range objects {
		key := fmt.Sprint("object", i)
		if _, err := link.S3.Put(ctx, rig.Bucket, key, content); err == nil {
			acked = append(acked, key)
		}
	}
	fault.isOn.Store(false)
	wantReached(t, "bits flipped", fault.flipped.Load())
	for _, key := range acked {
		if got, err := link.S3.Get(t.Context(), rig.Bucket, key); err != nil || !bytes.Equal(got.Body, content) {
			t.Fatalf("the PUT of %q was acked, but it cannot be read: %v", key, err)
		}
	}
}
