// Package lingering follows removed files, in real time, for as long as mounts can keep them.
package lingering

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/test/faults/rig"
	"shoal/test/testtier"
)

func TestMain(m *testing.M) { rig.Main(m) }

// Three mounts have a removed file open each. One lives on, one is killed, and one is frozen for too long.
// All the front-ends that have made the removals die.
func TestOnlyALivingMountKeepsARemovedFile(t *testing.T) {
	const size, limit = 48 << 20, 2 * time.Minute
	testtier.Long(t)
	mounttest.Require(t)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	binary := localtest.Binary(t)
	cluster := localtest.Start(t, local.Options{Binary: binary})
	mount := func(flags ...string) mounttest.Mount {
		return mounttest.Start(t, binary, "nfs://"+cluster.File.Frontends[0].NFS+"/", flags...)
	}
	remover, living, killed, frozen := mount(), mount("-o", "ro,cache=1h"), mount(), mount()
	free := func() int64 {
		var stat syscall.Statfs_t
		must(syscall.Statfs(remover.Dir, &stat))
		return int64(stat.Bfree) * stat.Bsize
	}
	content := make([]byte, size)
	rand.Read(content)
	files := map[string]*os.File{}
	for name, m := range map[string]mounttest.Mount{"/living": living, "/killed": killed, "/frozen": frozen} {
		must(os.WriteFile(remover.Dir+name, content, 0o644))
		file, err := os.Open(m.Dir + name)
		must(err)
		defer file.Close()
		files[name] = file
	}
	for name := range files {
		must(os.Remove(remover.Dir + name))
	}
	for _, frontend := range cluster.Frontends {
		frontend.Kill()
		must(frontend.Start(t.Context()))
	}
	time.Sleep(5 * time.Second) // for the mounts to hold their files, and the free space to be reported
	before := free()

	killed.Kill()
	must(frozen.Process.Signal(syscall.SIGSTOP))
	defer frozen.Process.Signal(syscall.SIGCONT)
	start := time.Now()
	for ; free()-before < size*3/2; time.Sleep(time.Second) {
		if time.Since(start) > limit {
			t.Fatalf("after %v, %d bytes of %d have come back", limit, free()-before, 2*size)
		}
	}
	t.Logf("the space came back after %v", time.Since(start))
	must(os.WriteFile(remover.Dir+"/next", make([]byte, 2*size), 0o644))
	must(frozen.Process.Signal(syscall.SIGCONT))

	if got, err := io.ReadAll(files["/frozen"]); len(got) > 0 || !errors.Is(err, syscall.ESTALE) {
		t.Errorf("the mount that was frozen reads %d bytes, and gets %v", len(got), err)
	}
	if got, err := io.ReadAll(files["/living"]); err != nil || !bytes.Equal(got, content) {
		t.Errorf("the living mount reads %d bytes, and gets %v", len(got), err)
	}
}
