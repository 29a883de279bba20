package enclosure

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
)

// mountNew mounts a new file system of 400 MiB, or skips the test.
func mountNew(t *testing.T, kind string) (dir string) {
	dir, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	for _, argv := range [][]string{{"truncate", "-s", "400M", image}, {"mkfs." + kind, "-q", image}, {"mount", "-o", "loop", image, dir}} {
		if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			t.Skipf("it needs root, a loop device and mkfs.%s: %v: %v\n%s", kind, argv, err, out)
		}
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	return dir
}

// Pages are rewritten in place after a restart, while stripes take whatever room there is.
func TestAFullFileSystemTakesWritesToPlacesThatHaveSpace(t *testing.T) {
	const pages = 2 * minRingSize / 2 / chunkSize // twice what the reserve is good for
	for _, kind := range []string{"ext4", "xfs"} {
		t.Run(kind, func(t *testing.T) {
			host := mountNew(t, kind)
			dir := filepath.Join(host, "drive")
			r := onHost(t, calm, dir)
			for i := range int64(pages) {
				r.expect(nil, write(fabric.Fast, at(i*chunkSize, "old")))
			}
			r.stop()
			onHost(t, calm, dir).stop() // which empties the log

			r = onHost(t, calm, dir)
			other, err := os.Create(filepath.Join(host, "other"))
			must(t, err)
			defer other.Close()
			for size := int64(0); unix.Fallocate(int(other.Fd()), 0, size, 1<<20) == nil; {
				size += 1 << 20
			}
			var stored int64
			for i := range int64(pages) {
				for <-r.start(write(fabric.Bulk, at(stored, fill('s', blockSize)))) == nil {
					stored += blockSize
				}
				r.expect(nil, write(fabric.Fast, at(i*chunkSize, "new")))
			}
			r.expect(fabric.ErrNoSpace, write(fabric.Fast, at(16<<20, fill('x', fabric.MaxFastWrite))))
		})
	}
}
