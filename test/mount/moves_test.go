package mount

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests are of directories that another machine moves, while the kernel still has them in their old place.

// cp takes an error for the absence of its target, and then copies onto that in place of into it.
func TestAMovedDirectoryIsFoundWhileItsOldParentIsLocked(t *testing.T) {
	s, network := newDistantScene(t)
	s.mkdirs(s.here, "/old", "/old/dir", "/new")
	held := int(s.open(s.here+"/old/dir", unix.O_PATH).Fd())
	s.check(unix.Rename(s.there+"/old/dir", s.there+"/new/dir"))

	isLocked, mayGoOn := make(chan struct{}), make(chan struct{})
	goOn := sync.OnceFunc(func() { close(mayGoOn) })
	defer goOn()
	s.write(s.there+"/old/log", nil)
	network.afterRemove.Store(new(func() {
		close(isLocked)
		<-mayGoOn
	}))
	removed := make(chan error, 1)
	go func() { removed <- unix.Unlink(s.here + "/old/log") }()
	<-isLocked
	found := int(s.open(s.here+"/new/dir", unix.O_PATH|unix.O_DIRECTORY).Fd())
	s.check(unix.Mkdirat(found, "by new path", 0o755))
	goOn()
	s.check(<-removed)

	s.check(unix.Mkdirat(held, "by old descriptor", 0o755))
	s.eventually("the move is followed", func() bool { return unix.Mkdirat(held, "../sibling", 0o755) == nil })
	must(os.Stat(s.there + "/new/sibling"))
	if names := s.names(s.here + "/new/dir"); len(names) != 2 {
		t.Errorf("the directory lists %q", names)
	}
}

func TestAProgramKeepsItsPlaceInADirectoryThatIsMovedBetweenParents(t *testing.T) {
	const script = `
import fcntl
here, there = sys.argv[1:]
os.chdir(here + "/0/job")
fcntl.flock(os.open(".", os.O_RDONLY), fcntl.LOCK_EX)
first_uses = [os.stat, os.listdir, lambda path: os.makedirs(path, exist_ok=True), lambda path: open(path + "/log", "a").close()]
for i, use in enumerate(first_uses, 1):
    os.rename(f"{there}/{i - 1}/job", f"{there}/{i}/job")
    path = f"{here}/{i}/job"
    use(path)
    assert os.listdir(".") == os.listdir(path)
    assert os.getcwd() == path, (i, os.getcwd())
    assert os.stat("..").st_ino == os.stat(f"{there}/{i}").st_ino
    try: fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError: continue
    sys.exit("the directory has been locked twice")
`
	s, _ := newDistantScene(t)
	s.withAndWithoutCache(func(s scene) {
		s.mkdirs(s.there, "/0", "/0/job", "/1", "/2", "/3", "/4")
		s.check(s.startJob(script, s.here, s.there).Wait())
	})
}

func TestCopiesGoIntoAMovedDirectoryWhileRenamesGoOn(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/old", "/new", "/results", "/x", "/x/0", "/x/1", "/y")
	s.write(s.here+"/results/file", nil)
	stop := s.repeatInBackground(2, func(worker int) {
		x, y := fmt.Sprint(s.here, "/x/", worker), fmt.Sprint(s.here, "/y/", worker)
		must(0, unix.Rename(x, y))
		must(0, unix.Rename(y, x))
	})
	defer stop()
	for i := range 5 {
		old, moved := fmt.Sprint("/old/", i), fmt.Sprint("/new/", i)
		s.mkdirs(s.here, old)
		s.check(unix.Rename(s.there+old, s.there+moved))
		s.check(exec.Command("cp", "-r", s.here+"/results", s.here+moved).Run())
		must(os.Stat(s.there + moved + "/results/file"))
	}
}

func TestARenameOntoItsOldNameDoesNotEmptyAMovedDirectory(t *testing.T) {
	s, network := newDistantScene(t)
	s.mkdirs(s.here, "/run", "/next")
	s.write(s.here+"/run/result", nil)
	held := s.open(s.here+"/run", os.O_RDONLY)
	network.beforeRename.Store(new(func() { must(0, unix.Rename(s.there+"/run", s.there+"/run.1")) }))
	s.check(unix.Rename(s.here+"/next", s.here+"/run"))
	s.wantResultIn(held, s.here+"/run.1")
}

func TestAnRmdirOfItsCachedNameDoesNotEmptyAMovedDirectory(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.mkdirs(s.here, "/run")
	s.write(s.here+"/run/result", nil)
	held := s.open(s.here+"/run", os.O_RDONLY)
	s.check(unix.Rename(s.there+"/run", s.there+"/run.1"))
	s.mkdirs(s.there, "/run")
	s.check(unix.Rmdir(s.here + "/run"))
	s.wantResultIn(held, s.here+"/run.1")
}

func (s scene) wantResultIn(held *os.File, path string) {
	s.Helper()
	if byPath, byDescriptor := s.names(path), must(held.Readdirnames(0)); len(byPath) != 1 || len(byDescriptor) != 1 {
		s.Errorf("the directory lists %q by its path, and %q by its descriptor", byPath, byDescriptor)
	}
}

func TestGetcwdGivesOnlyPathsThatAMovedDirectoryHasHad(t *testing.T) {
	const script = `
here, there = sys.argv[1:]
names = ["/a/run0", "/a/run1", "/b/run2", "/b/run3", "/a/run4"]
os.chdir(here + names[0])
seen, is_done = set(), False
def watch():
    while not is_done: seen.add(os.getcwd())
watcher = threading.Thread(target=watch)
watcher.start()
try:
    for old, new in zip(names, names[1:]):
        os.rename(there + old, there + new)
        deadline = time.time() + 60
        while os.getcwd() != here + new:
            assert time.time() < deadline, os.getcwd()
            os.stat(".")
finally: is_done = True
watcher.join()
assert seen <= {here + name for name in names}, seen
`
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/a", "/a/run0", "/b")
	s.check(s.startJob(script, s.here, s.there).Wait())
}
