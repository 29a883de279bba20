package audit

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// Something else has filled the file system under the drives, and an enclosure is then restarted.
// No drive is lost, but there is no room for the copies of metadata that replace its own.
func TestStrandedOnAFullHostFilesCanBeRead(t *testing.T) {
	const each, size = 1000, 400 // more metadata than the drives' ballast can take
	dir := t.TempDir()
	if err := unix.Mount("tmpfs", dir, "tmpfs", 0, "size=1g"); err != nil {
		t.Skipf("cannot mount a small disk: %v", err)
	}
	t.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	r := rig.Start(t, local.Options{Dir: dir, Shape: local.Shape{Frontends: 1, Drives: 2, DriveSize: 256 << 20, BufferSize: 32 << 20}})
	readBack := storeKeys(r, "small", each, size)

	r.Phase("the host fills up, and an enclosure restarts")
	filler, err := os.Create(filepath.Join(dir, "something else"))
	r.Client().Must("create a file", err)
	defer filler.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	r.Kill(r.Enclosures[1])
	r.Sleep(rig.BriefPause)
	r.Launch(r.Enclosures[1])
	r.Sleep(rig.LongPause)
	readBack()
}

// A front-end's seeds are one server of each enclosure. Those die, and it then loses its session.
func TestStrandedWithoutItsSeedsAFrontendRejoins(t *testing.T) {
	r := rig.Start(t, local.Options{})
	readBack := storeKeys(r, "kept", 10, small)
	r.Phase("a front-end restarts with other seeds", rig.Dropped)
	r.Frontends[0].Stop()
	argv := r.File.Frontends[0].Argv
	for i := slices.Index(argv, "--seed"); i >= 0; i = slices.Index(argv, "--seed") {
		argv = slices.Delete(argv, i, i+2)
	}
	for _, enclosure := range r.File.Enclosures {
		argv = append(argv, "--seed", enclosure.Servers[0].Addr)
	}
	r.File.Frontends[0].Argv = argv
	r.Restart(r.Frontends[0])

	r.Phase("its seeds die, and it is evicted")
	r.Kill(r.ServerOfEach(0)...)
	r.Freeze(r.Frontends[0])
	r.Sleep(rig.LongPause)
	r.Thaw(r.Frontends[0])
	r.Sleep(settleTime) // Until then it may not know that it was evicted.
	r.Await(r.Frontends[0])
	r.Kill(r.Frontends[1:]...)
	readBack()
}
