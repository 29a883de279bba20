package enclosure

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/test/openbug"
)

const (
	testOwner = 7
	testEpoch = 5
)

// stoppedDrive returns the directory of a drive that has a place in a cluster.
func stoppedDrive(t *testing.T) string {
	dir := filepath.Join(t.TempDir(), "drive")
	r := onHost(t, brisk, dir)
	op := write(fabric.Fast, at(0, "kept"))
	op.Owner, op.Guard = testOwner, fabric.Guard{Epoch: testEpoch, Incarnation: r.drive().Incarnation}
	r.expect(nil, op)
	r.stop()
	return dir
}

func copyOf(t *testing.T, dir string) string {
	must(t, exec.Command("cp", "-a", dir, dir+".copy").Run())
	return dir + ".copy"
}

func TestACopyServesNothingUntilItIsAdopted(t *testing.T) {
	for name, adopt := range map[string]func(r *rig, dir string){
		"by a front-end": func(r *rig, _ string) {
			r.expect(fabric.ErrDriveLost, &fabric.Op{Guard: fabric.Guard{Incarnation: r.drive().Incarnation}})
		},
		"by an operator": func(r *rig, dir string) {
			if wasCopy, err := Adopt(dir); !wasCopy || err != nil {
				r.Fatalf("the adoption returned %v and %v", wasCopy, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := copyOf(t, stoppedDrive(t))
			asCopied := head(t, filepath.Join(dir, logName))
			r := onHost(t, brisk, dir)
			report, err := r.link.Probe()
			must(t, err)
			waiting := report.Drives[0]
			if !waiting.IsCopy() || waiting.Owner != testOwner {
				t.Fatalf("the copy is reported as %+v", waiting)
			}
			r.expect(fabric.ErrDriveLost, write(fabric.Fast, at(0, "vote")))
			r.expect(fabric.ErrDriveLost, &fabric.Op{Guard: fabric.Guard{Incarnation: waiting.Incarnation + 1}})
			time.Sleep(4 * brisk.quiet)
			if r.drive() != waiting || !bytes.Equal(head(t, filepath.Join(dir, logName)), asCopied) {
				t.Fatal("the copy was not left alone")
			}

			adopt(r, dir)
			if after := r.awaitReopening(waiting); after.Epoch != testEpoch {
				t.Errorf("the copy has opened with epoch %d", after.Epoch)
			}
			r.stop()
			r = onHost(t, brisk, dir)
			r.expectBytes(fabric.Fast, 0, []byte("kept"))
			r.stop()
			if !IsCopy(copyOf(t, dir)) {
				t.Error("the adoption has passed to a further copy")
			}
		})
	}
}

func TestADriveThatIsRenamedIsNoCopy(t *testing.T) {
	dir := stoppedDrive(t)
	must(t, os.Rename(dir, dir+".moved"))
	onHost(t, brisk, dir+".moved").expectBytes(fabric.Fast, 0, []byte("kept"))
}

func TestACopyIsAdoptedThoughItsEnclosureFoundItHalfMade(t *testing.T) {
	dir := copyOf(t, stoppedDrive(t))
	must(t, os.Rename(filepath.Join(dir, bulkName), dir+".late"))
	onHost(t, calm, t.TempDir(), dir)
	must(t, os.Rename(dir+".late", filepath.Join(dir, bulkName)))
	if wasCopy, err := Adopt(dir); !wasCopy || err != nil {
		t.Errorf("the adoption returned %v and %v", wasCopy, err)
	}
}

// An enclosure holds the lock while it syncs a fresh copy, which can take minutes.
func TestALockedCopyDoesNotPassForAnOriginal(t *testing.T) {
	t.Parallel()
	dir := copyOf(t, stoppedDrive(t))
	locked, err := Options{}.openHostDirectory(dir)
	must(t, err)
	defer locked.Close()
	if _, err := Adopt(dir); err == nil {
		t.Error("the adoption reported no failure")
	}
}

func TestAdoptionLeavesARunningDriveAlone(t *testing.T) {
	t.Parallel()
	dir := stoppedDrive(t)
	r := onHost(t, brisk, dir)
	before := r.drive()
	if wasCopy, err := Adopt(dir); wasCopy || err != nil {
		t.Errorf("the adoption returned %v and %v", wasCopy, err)
	}
	if time.Sleep(4 * brisk.quiet); r.drive() != before {
		t.Error("the drive has restarted")
	}
}

// A fakeDisk keeps no times of birth.
func TestACopyWithoutTimesOfBirthServesNothing(t *testing.T) {
	openbug.Certain(t, "TOOL9", "the copy serves beside its original")
	original, twin := newFakeDisk(1), newFakeDisk(2)
	r := onFakes(t, calm, original)
	op := write(fabric.Fast, at(0, "kept"))
	op.Owner = testOwner
	r.expect(nil, op)
	media := r.drive().Media
	r.stop()
	for name, n := range original.names {
		twin.names[name] = &inode{
			size: n.size, savedSize: n.savedSize, modified: n.modified,
			cache: maps.Clone(n.cache), saved: maps.Clone(n.saved), dirty: maps.Clone(n.dirty),
		}
	}

	onFakes(t, calm, original).expectBytes(fabric.Fast, 0, []byte("kept"))
	if report := onFakes(t, calm, twin).drive(); !report.Lost && report.Media == media {
		t.Error("the copy serves beside its original")
	}
}
