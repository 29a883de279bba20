package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests are of cases in which a shortcut of the walk, of a create or of an unlink must not be taken.

// Another thread asks about the tree while it is still being prepared, but after the stat has begun.
func TestATreeThatIsPublishedShowsNothingThatWasRemovedFromItBefore(t *testing.T) {
	s, network := newDistantScene(t)
	s.mkdirs(s.there, "/staged", "/staged/draft")
	s.check(unix.Stat(s.here+"/staged/draft", new(unix.Stat_t)))
	published := make(chan error, 1)
	network.duringLookup.Store(new(func() {
		published <- errors.Join(
			unix.Stat(s.here+"/staged/draft", new(unix.Stat_t)),
			unix.Rename(s.there+"/staged/draft", s.there+"/staged/final"),
			unix.Rename(s.there+"/staged", s.there+"/published"),
		)
	}))
	s.wantError(unix.Stat(s.here+"/published/draft", new(unix.Stat_t)), unix.ENOENT)
	s.check(<-published)
}

// The kernel checks the directory once for the dot, and not at all for a create that it is going to refuse.
func TestANameAfterADotIsFoundOnAReadOnlyBindMount(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/file", nil)
	s.check(unix.Mkfifo(s.there+"/dir/fifo", 0o644))
	bound := mounttest.Dir(t)
	s.check(unix.Mount(s.here+"/dir", bound, "", unix.MS_BIND, ""))
	s.check(unix.Mount("", bound, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	dir := int(s.open(bound, os.O_RDONLY).Fd())
	const creates = unix.O_RDWR | unix.O_CREAT | unix.O_CLOEXEC
	_, err := unix.Openat(dir, "./file", creates|unix.O_EXCL, 0o644)
	s.wantError(err, unix.EEXIST)
	fifo, err := unix.Openat(dir, "./fifo", creates, 0o644)
	s.check(err)
	s.check(unix.Close(fifo))
}

// The cluster would allow each of these opens.
func TestTheKernelJudgesACreateThatFindsItsFile(t *testing.T) {
	const script = `
import struct
def wants_refusal(name, flags):
    try: os.open(f"{sys.argv[1]}/{name}/file", os.O_RDWR | os.O_CREAT | flags)
    except PermissionError: return
    sys.exit(f"{name} has been opened")
version_3, no_capabilities = 0x20080522, bytes(24)
assert libc.capset(struct.pack("Ii", version_3, 0), no_capabilities) == 0
wants_refusal("private", 0)
wants_refusal("protected", 0)
wants_refusal("shared", os.O_TRUNC | os.O_NOATIME)
landlock_create_ruleset, landlock_restrict_self, truncation, no_new_privs = 444, 446, 1 << 14, 38
rules = libc.syscall(landlock_create_ruleset, struct.pack("Q", truncation), ctypes.c_size_t(8), 0)
if rules >= 0:
    assert libc.prctl(no_new_privs, 1, 0, 0, 0) == 0 and libc.syscall(landlock_restrict_self, rules, 0) == 0
    wants_refusal("own", os.O_TRUNC)
`
	s, _ := newDistantScene(t)
	files := map[string]struct {
		owner int
		mode  os.FileMode
	}{"/private": {1234, 0o600}, "/protected": {0, 0o444}, "/shared": {1234, 0o666}, "/own": {0, 0o644}}
	for dir, file := range files {
		s.mkdirs(s.there, dir)
		path := s.there + dir + "/file"
		s.write(path, []byte("kept"))
		s.check(errors.Join(os.Chown(path, file.owner, file.owner), os.Chmod(path, file.mode)))
	}
	s.check(s.startJob(script, s.here).Wait())
	for dir := range files {
		s.wantContent(s.there+dir+"/file", []byte("kept"))
	}
}

// The mount tells by that number which files a process has open or mapped, and so which of them a lock covers.
func TestTheKernelLearnsTheInodeNumberOfAFileThatIsMadeForReadingAndWriting(t *testing.T) {
	s, network := newDistantScene(t)
	network.afterCreate.Store(new(func() { time.Sleep(50 * time.Millisecond) })) // The kernel asks for the attributes meanwhile.
	file := must(unix.Open(s.here+"/file", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o644))
	defer unix.Close(file)
	var cached unix.Statx_t
	var want unix.Stat_t
	s.check(unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &cached))
	s.check(unix.Stat(s.there+"/file", &want))
	if cached.Ino != want.Ino {
		t.Errorf("the kernel has inode %d, want %d", cached.Ino, want.Ino)
	}
}

// The first ESTALE has been spent on a directory that was replaced, as a crowd spends it on its second walk.
func TestAnUnlinkWhoseDirectoryGoesElsewhereFindsNothing(t *testing.T) {
	s, network := newDistantScene(t)
	s.mkdirs(s.there, "/dir")
	remake := func() {
		if err := errors.Join(unix.Rmdir(s.there+"/dir"), unix.Mkdir(s.there+"/dir", 0o755)); err != nil {
			t.Error(err)
		}
	}
	network.beforeLookup.Store(new(func(call []byte) {
		if bytes.Contains(call, []byte("absent")) {
			remake()
		}
	}))
	network.beforeRemove.Store(&remake)
	s.wantError(unix.Unlink(s.here+"/dir/absent"), unix.ENOENT)
}

// The kernel has the directory under its old name, so each walk of an unlink is lent another id for it.
func TestUnlinksInADirectoryThatAnotherMachineHasMovedTellOfTheirSuccess(t *testing.T) {
	const files = 16
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/finished")
	for round := range 5 {
		from, to := fmt.Sprint("/", round), fmt.Sprint("/finished/", round)
		s.fill(s.here+from, files)
		s.check(unix.Rename(s.there+from, s.there+to))
		if outcomes := inParallel(files, func(i int) error { return unix.Unlink(fmt.Sprint(s.here, to, "/", i)) }); outcomes[nil] != files {
			t.Fatalf("the outcomes are %v, and the directory has %v", outcomes, s.names(s.there+to))
		}
	}
}

// The kernel checks the directory once more for each dot.
func TestUnlinksByRelativePathsTellOfTheirSuccess(t *testing.T) {
	const files = 16
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/top")
	for i, prefix := range []string{"", "./", "././", "../3/", "../../top/./4/"} {
		name := fmt.Sprint("/top/", i)
		s.fill(s.here+name, files)
		dir := int(s.open(s.here+name, os.O_RDONLY).Fd())
		if outcomes := inParallel(files, func(i int) error { return unix.Unlinkat(dir, fmt.Sprint(prefix, i), 0) }); outcomes[nil] != files {
			t.Errorf("after %q the outcomes are %v, and the directory has %v", prefix, outcomes, s.names(s.there+name))
		}
	}
}
