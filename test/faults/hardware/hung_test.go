package hardware

import (
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// ownFileSystem mounts a new one, until the test ends.
func ownFileSystem(t *testing.T) (dir string) {
	dir, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	for _, argv := range [][]string{{"truncate", "-s", "2G", image}, {"mkfs.ext4", "-q", image}, {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Skipf("it needs root, a loop device and mkfs.ext4: %v: %v\n%s", argv, err, out)
		}
	}
	t.Cleanup(func() {
		if out, err := exec.Command("umount", dir).CombinedOutput(); err != nil {
			t.Errorf("umount: %v\n%s", err, out)
		}
	})
	return dir
}

// hang holds every write to a file system until wake is called, or this process dies.
func hang(t *testing.T, dir string) (wake func()) {
	freezer := exec.Command("sh", "-c", `fsfreeze -f "$0" && { cat; fsfreeze -u "$0"; }`, dir)
	freezer.Stderr = t.Output()
	hold, err := freezer.StdinPipe()
	if err == nil {
		err = freezer.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	wake = sync.OnceFunc(func() {
		hold.Close()
		if err := freezer.Wait(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(wake)
	return wake
}

// The disk wakes with writes in its hands, which have since been made elsewhere and overwritten.
// Two other drives are emptied at the end, so that what it holds is needed.
func TestADriveHangs(t *testing.T) {
	disk := ownFileSystem(t)
	r := rig.Start(t, local.Options{})
	r.Phase("a drive moves to a disk of its own")
	r.Kill(r.Enclosures[1])
	r.Drive(1, 0).LinkTo(filepath.Join(disk, "drive"))
	r.Restart(r.Enclosures[1])
	r.AwaitRepair()

	r.StartLoad()
	r.Work()
	r.Phase("it hangs")
	wake := hang(t, disk)
	r.AwaitCode("DRIVE_HUNG")
	r.Work()
	r.Phase("it wakes")
	wake()
	r.Work()
	r.AwaitHealth()

	r.Phase("two other drives are emptied")
	r.Drive(0, 0).Empty()
	r.Drive(2, 1).Empty()
	r.Work()
	r.Finish()
}
