package mount

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/test/testtier"
)

// remount makes here another mount behind the network, with some flags.
func (s *scene) remount(n *network, flags ...string) {
	n.mount = mounttest.Start(s.T, s.binary, "nfs://"+n.listener.Addr().String()+"/", flags...)
	s.here = n.mount.Dir
}

// callsOf counts the calls that work makes through the network.
func (n *network) callsOf(work func()) int64 {
	before := n.calls.Load()
	work()
	return n.calls.Load() - before
}

// awaitCalls repeats work until it has taken no more than some calls. On a busy machine leases often run out.
func (s scene) awaitCalls(n *network, what string, limit int64, work func()) {
	s.Helper()
	for began := time.Now(); ; {
		calls := n.callsOf(work)
		if calls <= limit {
			return
		}
		if time.Since(began) > patience {
			s.Fatalf("%s takes %d calls, not %d", what, calls, limit)
		}
	}
}

// awaitLeases returns once a path of directories has been walked without a call.
func (s scene) awaitLeases(n *network, path string) {
	s.awaitCalls(n, "a walk", 0, func() { must(os.Stat(s.here + path)) })
}

func TestTheCallsForASmallFileFourDeep(t *testing.T) {
	s, network := newDistantScene(t)
	s.remount(network, "--trust-clock")
	dir, content := s.here+"/a/b/c/d", randomBytes(4096)
	s.check(os.MkdirAll(dir, 0o755))
	made := 0
	s.awaitCalls(network, "a create", 3, func() {
		s.write(fmt.Sprint(dir, "/", made), content)
		made++
	})
	s.awaitCalls(network, "a stat", 2, func() { must(os.Stat(dir + "/0")) })
	s.awaitCalls(network, "a read", 3, func() { s.wantContent(dir+"/0", content) })
	s.awaitCalls(network, "a stat of nothing", 1, func() { s.wantError(unix.Stat(dir+"/absent", new(unix.Stat_t)), unix.ENOENT) })
}

func TestALeasedDirectoryShowsWhatWasAckedElsewhere(t *testing.T) {
	s, network := newDistantScene(t)
	s.remount(network, "--trust-clock")
	for name, change := range map[string]func(dir string) error{
		"/renamed": func(dir string) error { return unix.Rename(dir, dir+"2") },
		"/removed": unix.Rmdir,
		"/closed":  func(dir string) error { return unix.Chmod(dir, 0o700) },
		"/filled":  func(dir string) error { return unix.Mkfifo(dir+"/fifo", 0o600) },
	} {
		s.mkdirs(s.there, name)
		s.awaitLeases(network, name)
		s.check(change(s.there + name))
		var here, there unix.Stat_t
		hereErr, thereErr := unix.Stat(s.here+name, &here), unix.Stat(s.there+name, &there)
		if here.Dev = there.Dev; here != there || hereErr != thereErr {
			t.Errorf("%s is %+v (%v) here, and %+v (%v) there", name, here, hereErr, there, thereErr)
		}
	}
}

func TestALeaseEndsWhileItsMountIsFrozen(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.remount(network, "-o", "trust-clock")
	s.mkdirs(s.there, "/dir")
	s.awaitLeases(network, "/dir")
	s.check(network.mount.Process.Signal(syscall.SIGSTOP))
	s.check(unix.Rename(s.there+"/dir", s.there+"/moved"))
	s.check(network.mount.Process.Signal(syscall.SIGCONT))
	s.wantError(unix.Stat(s.here+"/dir", new(unix.Stat_t)), unix.ENOENT)
}

// inVirtualMachine leaves here with the defaults that it has under a hypervisor.
func (s *scene) inVirtualMachine(network *network) {
	if !bytes.Contains(must(os.ReadFile("/proc/cpuinfo")), []byte(" hypervisor")) {
		s.remount(network, "--trust-clock=false")
	}
}

// The clocks of a virtual machine can stand still while it is paused. To its mount, a lease then
// lasts longer than the cluster meant, and the cluster's clock leaps ahead.
func (s *scene) replaceDirectoryDuringAPause(network *network) {
	s.inVirtualMachine(network)
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/file", []byte("old"))
	control := *s // It shows that such leases are to be had.
	control.remount(network, "--trust-clock")
	control.awaitLeases(network, "/dir")
	network.stretchesLeases.Store(true)
	s.awaitCalls(network, "a walk after a rest", 0, func() {
		time.Sleep(50 * time.Millisecond)
		must(os.Stat(control.here + "/dir"))
	})
	for range 3 {
		must(os.Stat(s.here + "/dir"))
	}

	s.check(unix.Rename(s.there+"/dir", s.there+"/old"))
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/file", []byte("new"))
	network.clockAhead.Store(int64(time.Second))
}

func TestNoFileIsFoundByALeaseThatHasOutlastedAPause(t *testing.T) {
	s, network := newDistantScene(t)
	s.replaceDirectoryDuringAPause(network)
	s.wantContent(s.here+"/dir/file", []byte("new"))
}

func TestNoDirectoryIsFoundByALeaseThatHasOutlastedAPause(t *testing.T) {
	s, network := newDistantScene(t)
	s.replaceDirectoryDuringAPause(network)
	var found, moved unix.Stat_t
	s.check(unix.Stat(s.here+"/dir", &found))
	s.check(unix.Stat(s.there+"/old", &moved))
	if found.Ino == moved.Ino {
		t.Error("stat finds the directory that was moved away")
	}
}

// It could change during a hidden pause between two system calls.
func TestAVirtualMachineAsksEachTimeForASnapshotsName(t *testing.T) {
	s, network := newDistantScene(t)
	s.inVirtualMachine(network)
	s.snapshotCommand("project", "add", "/p")
	s.snapshotCommand("snapshot", "create", "/p", "wanted")
	var lookups atomic.Int64
	network.beforeLookup.Store(new(func(call []byte) {
		if bytes.Contains(call, []byte("wanted")) {
			lookups.Add(1)
		}
	}))
	for range 3 {
		must(os.Stat(s.here + "/p/.snapshot/wanted"))
		if lookups.Swap(0) == 0 {
			t.Error("the snapshot was found without a lookup")
		}
	}
}

func TestAPrivateDirectoryCostsOneCallUntilItsExportSquashesRoot(t *testing.T) {
	s, network := newDistantScene(t)
	path := s.here + "/private/a/b"
	s.check(os.MkdirAll(path, 0o700))
	s.awaitCalls(network, "a walk", 4, func() { must(os.Stat(path)) })
	s.snapshotCommand("export", "add", "/", "--network", "127.0.0.0/8", "--any-port")
	s.eventually("root is refused", func() bool { return unix.Stat(path, new(unix.Stat_t)) != nil })
}

// Each generation is a new directory under the same name, and has its number as its mtime.
func TestNoMountSeesADirectoryGoBackWhileFrontendsFail(t *testing.T) {
	testtier.Long(t)
	mounttest.Require(t)
	t.Parallel()
	binary := localtest.Binary(t)
	s := scene{T: t, binary: binary, path: "/", Cluster: localtest.Start(t, local.Options{Binary: binary})}
	mounts := []string{mounttest.Start(t, binary, s.source(), "--trust-clock").Dir, mounttest.Start(t, binary, s.source(), "--trust-clock").Dir}
	top := mounts[0]
	var newest atomic.Int64 // that has been acked, or seen by anybody
	s.repeatInBackground(len(mounts), func(reader int) {
		known := newest.Load()
		info, err := os.Stat(mounts[reader] + "/current")
		if err == nil && info.ModTime().Unix() >= known {
			newest.CompareAndSwap(known, info.ModTime().Unix())
		} else if known > 0 {
			t.Errorf("after generation %d, a stat gives %+v and %v", known, info, err)
		}
	})
	for generation := int64(1); generation <= 6; generation++ {
		s.mkdirs(top, "/next")
		s.check(os.Chtimes(top+"/next", time.Time{}, time.Unix(generation, 0)))
		time.Sleep(600 * time.Millisecond) // for the leases to come back
		var fault sync.WaitGroup
		fault.Go(func() {
			time.Sleep(10 * time.Millisecond) // into the revocation
			s.Frontends[int(generation)%len(s.Frontends)].Kill()
		})
		s.check(unix.Rename(top+"/next", top+"/current"))
		newest.Store(generation)
		fault.Wait()
		s.check(s.Frontends[int(generation)%len(s.Frontends)].Start(t.Context()))
	}
}
