package enclosure

import (
	"fmt"
	"maps"
	"path/filepath"
	"sync/atomic"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
)

func (r *rig) raise(epoch uint64) {
	r.Helper()
	r.expect(nil, &fabric.Op{Guard: fabric.Guard{Epoch: epoch, Incarnation: r.drive().Incarnation}})
}

// copyFiles returns the files of a disk as they are now.
func (d *fakeDisk) copyFiles() map[string]*inode {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := make(map[string]*inode)
	for name, n := range d.names {
		files[name] = n.copy()
	}
	return files
}

func (n *inode) copy() *inode {
	return &inode{size: n.size, savedSize: n.size, cache: maps.Clone(n.cache), saved: maps.Clone(n.cache), dirty: map[int64]bool{}}
}

// historyOfCopies writes to a block of its own in each space and epoch, with a checkpoint in
// some of them. It copies the files after each write.
func historyOfCopies(t *testing.T, epochs uint64) (copies []map[string]*inode) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		r.raise(epoch)
		for _, space := range []fabric.Space{fabric.Fast, fabric.Bulk} {
			r.expect(nil, write(space, at(int64(epoch)*blockSize, fill(byte(epoch), blockSize))))
			copies = append(copies, disk.copyFiles())
		}
		if epoch%2 == 0 {
			disk.kill()
			r.stop()
			r = onFakes(t, calm, disk)
		}
	}
	return copies
}

func diskOf(log, fast, bulk map[string]*inode) *fakeDisk {
	disk := newFakeDisk(1)
	disk.names = map[string]*inode{logName: log[logName].copy(), fastName: fast[fastName].copy(), bulkName: bulk[bulkName].copy()}
	disk.saved = maps.Clone(disk.names)
	return disk
}

func (r *rig) expectAllBeforeItsEpoch() {
	r.Helper()
	for epoch := uint64(1); epoch < r.drive().Epoch; epoch++ {
		for _, space := range []fabric.Space{fabric.Fast, fabric.Bulk} {
			r.expectBytes(space, int64(epoch)*blockSize, []byte(fill(byte(epoch), blockSize)))
		}
	}
}

func TestAnyMixtureOfOldFilesHasAllBeforeItsEpoch(t *testing.T) {
	t.Parallel()
	copies := historyOfCopies(t, 4)
	for l := range copies {
		for f := range copies {
			for _, b := range []int{0, max(l-2, 0), l, len(copies) - 1} {
				t.Run(fmt.Sprint(l, f, b), func(t *testing.T) {
					r := onFakes(t, calm, diskOf(copies[l], copies[f], copies[b]))
					r.expectAllBeforeItsEpoch()
					if got, want := r.drive().Epoch, uint64(1+l/2); l == f && l == b && got != want {
						t.Errorf("a whole copy opens with epoch %d, want %d", got, want)
					}
				})
			}
		}
	}
}

func TestACrashWhileOpeningDoesNotHideAnOldFile(t *testing.T) {
	t.Parallel()
	copies := historyOfCopies(t, 4)
	oldest, latest := copies[0], copies[len(copies)-1]
	for _, mixture := range []*fakeDisk{diskOf(latest, oldest, latest), diskOf(latest, latest, oldest)} {
		eachCrash(t, func(disk *fakeDisk) {
			disk.names = mixture.copyFiles()
			disk.saved = maps.Clone(disk.names)
		}, func(r *rig, _ *fabric.DriveReport) { r.expectAllBeforeItsEpoch() })
	}
}

func TestADriveThatWasWrittenToByOthersVouchesForNothing(t *testing.T) {
	for _, name := range []string{logName, fastName, bulkName} {
		for _, when := range []string{"running", "stopped"} {
			t.Run(name+"/"+when, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				r := onHost(t, calm, dir)
				r.raise(7)
				r.stop()
				r = onHost(t, brisk, dir)
				before := r.drive()
				if before.Epoch != 7 {
					t.Fatalf("after a clean stop: %+v", before)
				}
				if when == "stopped" {
					r.stop()
				}
				overwrite(t, filepath.Join(dir, name), 1<<20, []byte{9})
				if when == "running" {
					r.awaitReopening(before)
					r.stop()
				}
				if after := onHost(t, calm, dir).drive(); after.Epoch != 0 || after.Media != before.Media {
					t.Fatalf("was %+v, is %+v", before, after)
				}
			})
		}
	}
}

func TestAnIntrusionIsRememberedIfTheEnclosureStopsBeforeReopening(t *testing.T) {
	for _, name := range []string{logName, fastName, bulkName} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			r := onHost(t, calm, dir)
			r.raise(7)
			before := r.drive()
			overwrite(t, filepath.Join(dir, name), 1<<20, []byte{9})
			fabrictest.Eventually(r, "the drive is lost", func() bool { return r.drive().Lost })
			r.stop()
			if after := onHost(t, calm, dir).drive(); after.Epoch != 0 || after.Media != before.Media {
				t.Fatalf("was %+v, is %+v", before, after)
			}
		})
	}
}

// One record can hold the last write of an epoch and the raise to the next. A checkpoint
// that is taken before that write has reached Fast must not claim the new epoch.
func TestACheckpointDoesNotVouchForAWriteThatOnlyTheLogHas(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	r.raise(1)
	d := r.slots[0].drive.Load()
	inspect := func(what string, holds func() bool) {
		fabrictest.Eventually(r, what, func() bool {
			d.mu.Lock()
			defer d.mu.Unlock()
			return holds()
		})
	}

	// The committer is held at its first two writes to Fast, one for each record.
	var fastWrites atomic.Int32
	held := []chan struct{}{make(chan struct{}), make(chan struct{})}
	disk.setIntercept(func(call, name string) error {
		if call == "write" && name == fastName {
			if n := int(fastWrites.Add(1)); n <= len(held) {
				select {
				case <-held[n-1]:
				case <-t.Context().Done():
				}
			}
		}
		return nil
	})
	r.expect(nil, write(fabric.Fast, at(0, "earlier")))
	r.start(write(fabric.Fast, at(blockSize, fill(1, blockSize))))
	inspect("the write waits", func() bool { return len(d.pending) == 2 })
	r.start(&fabric.Op{Guard: fabric.Guard{Epoch: 2, Incarnation: r.drive().Incarnation}})
	inspect("the raise waits", func() bool { return len(d.pending) == 3 })
	close(held[0])
	var position uint64
	inspect("both are logged", func() bool {
		position = d.head
		return int(fastWrites.Load()) == len(held)
	})

	claim := write(fabric.Fast, at(0, "claimed"))
	claim.Owner = 1 // which takes a checkpoint
	r.start(claim)
	inspect("the checkpoint is over", func() bool { return d.owner.Load() == claim.Owner })
	disk.kill()
	close(held[1])
	r.stop()
	disk.locked(func() { disk.names[logName].cache[(dataStart+int64(position))/blockSize] = new(page) })
	onFakes(t, calm, disk).expectAllBeforeItsEpoch()
}
