package enclosure

import (
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/socket"
)

// hasty gives a hung disk up soon, and has no patrol that would notice it first.
var hasty = timing{patrol: time.Hour, quiet: 50 * time.Millisecond, stalled: time.Hour, hung: time.Second}

// An arrivingFile has pages that count as cached, but whose read has not ended.
type arrivingFile struct{ file }

func (arrivingFile) Cached(int64, int) bool { return true }

func (f arrivingFile) Lend(_ []byte, offset int64, length int) (socket.Pages, error) {
	_, err := f.ReadAt(make([]byte, length), offset)
	return socket.Pages{}, errors.Join(err, errors.ErrUnsupported)
}

func TestADiskThatHangsInAReadOfCachedPagesIsGivenUp(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, hasty, disk)
	d := r.slots[0].drive.Load()
	d.mu.Lock()
	d.bulk.file = arrivingFile{d.bulk.file}
	d.mu.Unlock()
	block(t, disk, "read", bulkName)
	r.expectOutcome(fabric.ErrDriveLost, r.start(&fabric.Op{Space: fabric.Bulk, Into: make([]byte, 4*maxCopiedRead)}))
}

func TestADiskThatHangsWhileNothingStaysCachedIsGivenUp(t *testing.T) {
	disk, released := newFakeDisk(1), make(chan struct{})
	r := onFakes(t, hasty, disk)
	t.Cleanup(func() { close(released) })
	d := r.slots[0].drive.Load()
	misses := make(chan struct{}, 100)
	disk.setIntercept(func(call, _ string) error {
		if call == "peek" {
			misses <- struct{}{}
			return errCold
		}
		if call == "read" && len(misses) >= maxColdness && d.isLocked() {
			<-released
		}
		return nil
	})
	r.expectOutcome(fabric.ErrDriveLost, r.start(&fabric.Op{Into: make([]byte, 100), Urgent: true}))
}

func (d *drive) isLocked() bool {
	if !d.mu.TryLock() {
		return true
	}
	d.mu.Unlock()
	return false
}

func TestAnEnclosureStartsWithoutADiskThatHangs(t *testing.T) {
	for call, name := range map[string]string{"list": ".", "sync": fastName} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			hung, sound := newFakeDisk(1), newFakeDisk(2)
			r := onFakes(t, calm, hung, sound)
			r.expect(nil, write(fabric.Fast, at(0, "kept")))
			r.stop()

			_, release := block(t, hung, call, name)
			r = onFakes(t, hasty, hung, sound)
			r.expect(nil, &fabric.Op{Slot: 1, Into: make([]byte, 1)})
			if said := string(r.describe()); !r.drive().Lost || !strings.Contains(said, errSlowToOpen.Error()) {
				t.Fatalf("the hung drive is not named: %s", said)
			}
			release()
			fabrictest.Eventually(t, "the drive opens", func() bool { return !r.drive().Lost })
			r.expectBytes(fabric.Fast, 0, []byte("kept"))
		})
	}
}

func TestAnEnclosureStartsWithoutADriveThatItsDeadProcessStillHolds(t *testing.T) {
	held, free := t.TempDir(), t.TempDir()
	dead, err := open(testOptions(held, free), testOptions().openHostDirectory, calm)
	must(t, err)
	hungThread := &dead.slots[0].drive.Load().workers
	hungThread.Add(1)
	if err := dead.Close(); !errors.Is(err, errHung) {
		t.Fatalf("it has ended with %v", err)
	}
	r := onHost(t, brisk, held, free)
	if drives := r.report().Drives; !drives[0].Lost || drives[1].Lost {
		t.Fatalf("got %+v", drives)
	}
	hungThread.Done()
	fabrictest.Eventually(t, "the drive opens", func() bool { return !r.drive().Lost })
}

// An operator who is tired of waiting kills it, and its hung thread keeps that one drive.
func TestAnEnclosureStartsWithoutADriveThatItsLastProcessIsStillClosing(t *testing.T) {
	held, free := t.TempDir(), t.TempDir()
	last, err := open(testOptions(held, free), testOptions().openHostDirectory, calm)
	must(t, err)
	hungThread := &last.slots[0].drive.Load().workers
	hungThread.Add(1)
	var closing sync.WaitGroup
	defer closing.Wait()
	defer hungThread.Done()
	closing.Go(func() { last.Close() })
	fabrictest.Eventually(t, "the sound drive is closed", func() bool {
		dir, err := testOptions().openHostDirectory(free)
		return err == nil && dir.Close() == nil
	})
	if drives := onHost(t, calm, held, free).report().Drives; !drives[0].Lost || drives[1].Lost {
		t.Errorf("got %+v", drives)
	}
}

func TestAnEnclosureThatIsGivenAnothersDriveDoesNotStart(t *testing.T) {
	own, anothers := t.TempDir(), t.TempDir()
	onHost(t, calm, own).stop()
	onHost(t, calm, anothers)
	e, err := open(testOptions(own, anothers), testOptions().openHostDirectory, calm)
	if err == nil {
		e.Close()
	}
	if !errors.Is(err, errInUse) {
		t.Errorf("its start gives %v", err)
	}
}

func TestAnothersDriveThatAppearsLaterIsNotTakenWhenItsOwnerStops(t *testing.T) {
	own, anothers, link := t.TempDir(), t.TempDir(), t.TempDir()+"/link"
	owner := onHost(t, calm, anothers)
	e, err := open(testOptions(own, link), Options{}.openHostDirectory, brisk)
	must(t, err)
	defer e.Close()
	must(t, os.Symlink(anothers, link))
	fabrictest.Eventually(t, "the drive is found in use", func() bool { return errors.Is(*e.slots[1].failure.Load(), errInUse) })
	owner.stop()
	time.Sleep(20 * brisk.quiet)
	if !e.report().Drives[1].Lost {
		t.Error("it has taken the drive")
	}
}
