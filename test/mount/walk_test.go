package mount

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests are of what the mount answers without asking the cluster: see package walk, create.go and unlink.go.

func (s scene) wantCalls(n *network, what string, limit int64, work func()) {
	s.Helper()
	if calls := n.callsOf(work); calls > limit {
		s.Errorf("%s takes %d calls, not %d", what, calls, limit)
	}
}

// create makes no call but the open and the close.
func create(path string, flags int) error {
	file, err := unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC|flags, 0o644)
	if err == nil {
		err = unix.Close(file)
	}
	return err
}

// inParallel returns how often each outcome came.
func inParallel(count int, work func(i int) error) map[error]int {
	var mu sync.Mutex
	var workers sync.WaitGroup
	outcomes := map[error]int{}
	for i := range count {
		workers.Go(func() {
			err := work(i)
			mu.Lock()
			defer mu.Unlock()
			outcomes[err]++
		})
	}
	workers.Wait()
	return outcomes
}

func TestAPathCostsOneCallAtAnyDepth(t *testing.T) {
	s, network := newLoneDistantScene(t)
	dir, content := s.here+"/a/b/c/d/e/f", randomBytes(4096)
	s.check(os.MkdirAll(dir, 0o755))
	s.write(dir+"/old", content)
	s.write(s.there+"/a/b/c/d/e/f/unseen", content)
	var stat unix.Stat_t
	s.wantCalls(network, "a create", 2, func() { s.check(create(dir+"/new", 0)) })
	s.wantCalls(network, "a stat of a directory", 1, func() { s.check(unix.Stat(dir, &stat)) })
	s.wantCalls(network, "an unlink", 2, func() { s.check(unix.Unlink(dir + "/new")) })
	s.wantCalls(network, "the unlink of a file that the kernel lacks", 2, func() { s.check(unix.Unlink(dir + "/unseen")) })
	s.awaitCalls(network, "a stat", 2, func() { s.check(unix.Stat(dir+"/old", &stat)) })
	s.awaitCalls(network, "a read", 3, func() { s.wantContent(dir+"/old", content) })
}

func TestACreateThroughALinkIntoTheMountNeedsNoLookup(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.mkdirs(s.here, "/team", "/team/run")
	home := t.TempDir()
	s.check(os.Symlink(s.here+"/team", home+"/shared"))
	s.check(os.Symlink("shared/run", home+"/checkpoints"))
	s.check(create(home+"/checkpoints/first", 0))
	var lookups atomic.Int32
	network.beforeLookup.Store(new(func([]byte) { lookups.Add(1) }))
	made := 0
	s.eventually("a create takes no lookup", func() bool { // The kernel may have dropped the links from its caches.
		lookups.Store(0)
		made++
		s.check(create(fmt.Sprint(home, "/checkpoints/", made), 0))
		return lookups.Load() == 0
	})
	s.wantContent(s.there+"/team/run/1", nil)
}

// Each call of a loop has the same registers and the same path.
func TestEachCallOfALoopSeesWhatWasAckedElsewhere(t *testing.T) {
	s, _ := newDistantScene(t)
	s.check(os.MkdirAll(s.there+"/top/dir", 0o755))
	job := s.startJob(`
here, there = sys.argv[1:]
os.chdir(here + "/top/dir")
libc.open.argtypes = [ctypes.c_char_p, ctypes.c_int, ctypes.c_int]
for path in [here + "/top/dir", "../dir", "."]:
    for flags in [os.O_PATH, os.O_RDONLY, os.O_WRONLY | os.O_CREAT]:
        for mode in [0o700, 0o711, 0o755]:
            libc.open(path.encode(), flags, 0)
            threading.Thread(target=os.chmod, args=(there + "/top/dir", mode)).run()
            assert os.stat(path).st_mode & 0o777 == mode
for size in range(5):
    os.rename(there + "/top", there + "/old%d" % size)
    os.makedirs(there + "/top/dir")
    with open(there + "/top/dir/file", "w") as file:
        file.write("x" * size)
    assert os.stat(here + "/top/dir/file").st_size == size
`, s.here, s.there)
	s.check(job.Wait())
}

func TestCreatesInOneDirectoryDoNotWaitForEachOther(t *testing.T) {
	s, network := newLoneDistantScene(t)
	for _, here := range []string{s.here, s.mountUntracingBehind(network)} {
		arrived, released := make(chan struct{}), make(chan struct{})
		network.afterCreate.Store(new(func() {
			close(arrived)
			<-released
		}))
		slow := make(chan error)
		name := filepath.Base(here)
		go func() { slow <- create(here+"/slow"+name, unix.O_EXCL) }()
		<-arrived
		s.awaitEnd("a create beside a slow one", func() error { return create(here+"/quick"+name, 0) })
		// The file has another name before its maker has heard of it.
		s.check(unix.Rename(s.there+"/slow"+name, s.there+"/moved"+name))
		found := make(chan error)
		go func() { found <- unix.Stat(here+"/moved"+name, new(unix.Stat_t)) }()
		select {
		case err := <-slow:
			t.Fatalf("an open returns %v before the cluster has answered", err)
		default:
		}
		close(released)
		s.check(<-slow)
		s.check(<-found)
	}
}

func (s scene) mountUntracingBehind(n *network) string {
	s.binary = s.binaryUnder("setpriv", "--bounding-set -sys_ptrace")
	s.remount(n)
	return s.here
}

func TestACreateOfANameThatIsTakenOpensWhatHasIt(t *testing.T) {
	s, _ := newDistantScene(t)
	made := 0
	// take has the other machine make something in a directory where this one takes names for free.
	take := func(make func(there string) error) (here, there string) {
		made++
		dir := fmt.Sprint("/", made)
		s.mkdirs(s.here, dir)
		s.check(make(s.there + dir + "/name"))
		return s.here + dir + "/name", s.there + dir + "/name"
	}
	file := func(path string) error { return os.WriteFile(path, []byte("old"), 0o644) }

	here, there := take(file)
	opened := s.open(here, os.O_RDWR|os.O_CREATE|os.O_APPEND)
	must(opened.WriteString("new"))
	s.wantContent(there, []byte("oldnew"))
	if got, want := must(opened.Stat()), must(os.Stat(here)); !os.SameFile(got, want) || got.Size() != 6 {
		t.Errorf("the descriptor has %+v, and the name %+v", got.Sys(), want.Sys())
	}

	here, there = take(file)
	var cached unix.Statx_t
	descriptor := must(unix.Open(here, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o644))
	s.check(unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &cached))
	s.check(unix.Close(descriptor))
	if want := must(os.Stat(there)).Sys().(*syscall.Stat_t); cached.Ino != want.Ino || cached.Size != 3 {
		t.Errorf("the kernel has inode %d with %d bytes, want %d", cached.Ino, cached.Size, want.Ino)
	}

	here, _ = take(file)
	mapped := must(unix.Mmap(int(s.open(here, os.O_RDWR|os.O_CREATE).Fd()), 0, 3, unix.PROT_READ, unix.MAP_PRIVATE))
	if got := s.copyOf(mapped); got != "old" {
		t.Errorf("a mapping shows %q", got)
	}
	s.check(unix.Munmap(mapped))

	here, there = take(file)
	s.check(create(here, unix.O_TRUNC))
	s.wantContent(there, nil)

	here, _ = take(file)
	s.wantError(create(here, unix.O_EXCL|unix.O_TRUNC), unix.EEXIST)
	s.wantContent(here, []byte("old"))

	here, _ = take(func(path string) error { return os.Mkdir(path, 0o755) })
	s.wantError(create(here, 0), unix.EISDIR)

	here, there = take(func(path string) error { return os.Symlink("target", path) })
	s.write(here, []byte("new"))
	s.wantContent(filepath.Dir(there)+"/target", []byte("new"))

	s.write(s.here+"/known", []byte("old"))
	here, _ = take(func(path string) error { return os.Link(s.there+"/known", path) })
	s.write(here, []byte("linked"))
	s.wantContent(s.here+"/known", []byte("linked"))
}

func TestOneOfManyExclusiveCreatesWins(t *testing.T) {
	s, _ := newDistantScene(t)
	for round := range 20 {
		outcomes := inParallel(8, func(i int) error { return create(fmt.Sprint([]string{s.here, s.there}[i%2], "/", round), unix.O_EXCL) })
		if outcomes[nil] != 1 || outcomes[unix.EEXIST] != 7 {
			t.Fatalf("the outcomes are %v", outcomes)
		}
	}
}

// The path that the caller gave ends as if the lookup were of its last name.
func TestALookupInTheMiddleOfAPathIsNotTakenForItsLast(t *testing.T) {
	s, _ := newDistantScene(t)
	s.check(os.MkdirAll(s.there+"/d/n", 0o755))
	outside := t.TempDir()
	s.check(os.Symlink(s.here+"/d/./n", outside+"/d"))
	s.check(create(s.here+"/d/first", 0))
	s.check(create(outside+"/d/n", 0))
	s.wantContent(s.there+"/d/n/n", nil)

	s.check(os.MkdirAll(s.there+"/e/n", 0o755))
	s.check(create(s.there+"/e/n/n", 0))
	s.check(os.Symlink(s.here+"/e/n", outside+"/e"))
	s.check(unix.Unlink(outside + "/e/n"))
	s.wantError(unix.Access(s.there+"/e/n/n", 0), unix.ENOENT)
}

func TestAFileCanBeWrittenInADirectoryThatTakesNoNewNames(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/file", nil)
	s.check(os.Chmod(s.there+"/dir/file", 0o666))
	job := s.startJob(`
os.setuid(1234)
os.close(os.open(sys.argv[1] + "/file", os.O_WRONLY | os.O_CREAT))
for call, name, error in [(os.unlink, "/absent", FileNotFoundError), (os.unlink, "/file", PermissionError)]:
    try:
        call(sys.argv[1] + name)
        sys.exit(1)
    except error:
        pass
`, s.here+"/dir")
	s.check(job.Wait())
}

func TestAReadOnlyExportTellsWhichNamesExist(t *testing.T) {
	s, _ := newDistantScene(t)
	s.fill(s.there+"/kept", 1)
	s.check(os.Chmod(s.there+"/kept", 0o777))
	s.operate("export", "add", "/kept", "--network", "127.0.0.0/8", "--read-only")
	dir := mounttest.Start(t, s.binary, s.source()+"kept").Dir
	s.wantError(unix.Unlink(dir+"/absent"), unix.ENOENT)
	s.wantError(create(dir+"/0", unix.O_EXCL), unix.EEXIST)
	s.wantError(create(dir+"/new", 0), unix.EROFS)
	s.wantError(unix.Unlink(dir+"/0"), unix.EROFS)
}

func TestAProgramThatIsKilledInItsCreateEndsAndTruncatesNothing(t *testing.T) {
	s, network := newLoneDistantScene(t)
	cut := make(chan struct{})
	network.beforeCreate.Store(new(func() {
		network.isCut.Store(true)
		close(cut)
	}))
	job := s.startJob(`open(sys.argv[1], "w")`, s.here+"/file")
	<-cut
	job.kill()
	s.awaitEnd("the killed program", job.Wait)
	s.write(s.there+"/file", []byte("rerun"))
	network.heal()
	s.wantContent(s.here+"/file", []byte("rerun"))
}

func (s scene) fill(dir string, count int) {
	s.check(os.Mkdir(dir, 0o755))
	for i := range count {
		s.check(create(fmt.Sprint(dir, "/", i), 0))
	}
}

func TestUnlinksInOneDirectoryOverlapAndEachTellsItsOutcome(t *testing.T) {
	const files = 16
	s, network := newLoneDistantScene(t)
	var unanswered atomic.Int32
	var haveOverlapped atomic.Bool
	network.afterEachRemove.Store(new(func() {
		if unanswered.Add(1) > 1 {
			haveOverlapped.Store(true)
		}
		time.Sleep(20 * time.Millisecond)
		unanswered.Add(-1)
	}))
	round := 0
	s.eventually("unlinks overlap", func() bool {
		round++
		dir := fmt.Sprint(s.here, "/twice", round)
		s.fill([]string{dir, s.there + "/" + filepath.Base(dir)}[round%2], files)
		s.mkdirs(s.there, fmt.Sprint("/twice", round, "/", files))
		outcomes := inParallel(2*(files+1), func(i int) error { return unix.Unlink(fmt.Sprint(dir, "/", i/2)) })
		if want := (map[error]int{nil: files, unix.ENOENT: files, unix.EISDIR: 2}); !maps.Equal(outcomes, want) {
			t.Fatalf("the outcomes are %v, want %v", outcomes, want)
		}

		// The directory goes as soon as the cluster allows, which is before the last answers have come.
		dir = fmt.Sprint(s.here, "/removed", round)
		s.fill(dir, files)
		outcomes = inParallel(files+1, func(i int) error {
			if i < files {
				return unix.Unlink(fmt.Sprint(dir, "/", i))
			}
			for {
				if err := unix.Rmdir(dir); err != unix.ENOTEMPTY {
					return err
				}
			}
		})
		if outcomes[nil] != files+1 {
			t.Fatalf("beside an rmdir, the outcomes are %v", outcomes)
		}
		return haveOverlapped.Load() && round >= 4
	})
}

func TestNothingIsUnlinkedOrMadeThroughAReadOnlyBindMount(t *testing.T) {
	const files = 8
	s, _ := newDistantScene(t)
	s.fill(s.there+"/dir", files)
	bound := mounttest.Dir(t)
	s.check(unix.Mount(s.here+"/dir", bound, "", unix.MS_BIND, ""))
	s.check(unix.Mount("", bound, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	if outcomes := inParallel(files, func(i int) error { return unix.Unlink(fmt.Sprint(bound, "/", i)) }); outcomes[unix.EROFS] != files {
		t.Errorf("the outcomes are %v", outcomes)
	}
	s.wantError(create(bound+"/new", 0), unix.EROFS)
	s.check(s.open(bound+"/0", os.O_RDONLY|os.O_CREATE).Close())
	if left := s.names(s.there + "/dir"); len(left) != files {
		t.Errorf("the directory has %v", left)
	}
}

// The directory is closed just after a REMOVE has been served, and another thread brings the kernel its new mode.
func TestAnUnlinkThatIsRefusedHasRemovedNothing(t *testing.T) {
	const script = `
os.setuid(1234)
refused = []
def unlink(name):
    try: os.unlink(f"{sys.argv[1]}/{name}")
    except PermissionError: refused.append(name)
threads = [threading.Thread(target=unlink, args=(name,)) for name in range(16)]
for thread in threads: thread.start()
for thread in threads: thread.join()
step()
for name in refused:
    if not os.path.exists(f"{sys.argv[1]}/{name}"): sys.exit(f"{name} has gone, although its unlink was refused")
`
	s, network := newLoneDistantScene(t)
	for round := range 10 {
		dir := fmt.Sprint("/", round)
		s.fill(s.there+dir, 16)
		s.check(os.Chmod(s.there+dir, 0o777))
		var removed atomic.Int32
		network.afterEachRemove.Store(new(func() {
			time.Sleep(20 * time.Millisecond)
			if removed.Add(1) == 4 {
				os.Chmod(s.there+dir, 0o700)
				os.Stat(s.here + dir)
			}
		}))
		job := s.startJob(script, s.here+dir)
		job.awaitStep()
		s.check(os.Chmod(s.there+dir, 0o777))
		job.goOn()
		s.check(job.Wait())
	}
}
