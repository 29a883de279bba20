package mount

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

// These tests are of names and rights that a mount has cached, and that another machine has changed.

func TestASaveByACachedNameSparesTheFileThatHadIt(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.write(s.here+"/file", []byte("first"))
	s.check(unix.Rename(s.there+"/file", s.there+"/backup"))
	s.write(s.here+"/file", []byte("second"))
	s.wantContent(s.there+"/backup", []byte("first"))
	s.wantContent(s.there+"/file", []byte("second"))
}

func TestAListingThatGoesOnHidesNoNewFile(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.runPython(`
def list_more(): assert libc.getdents64(listing, ctypes.create_string_buffer(8192), 8192) > 0
os.mkdir(there)
for i in range(300): os.mknod(f"{there}/f{i:03}") # The kernel takes that many in two parts.
first, *_, last = ["/" + name for name in os.listdir(there)]
listing = os.open(here, os.O_RDONLY)
list_more()
os.stat(here + first) # The kernel then asks for attributes with the next part.
os.rename(there + last, there + "/backup")
write(here + last, b"new")
list_more()
assert read(here + last) == b"new", "the name leads to the file that has been renamed"
`)
}

func TestNothingIsChangedThroughTheCachedNameOfARenamedDirectory(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.write(s.here+"/out", []byte("second"))
	for i, change := range []string{
		"echo second >$1/sub/out", "echo second >$1/sub/new", "rm -rf $1", "rm $1/sub/out", "mv $1/sub/out $1/gone",
		"mkdir $1/sub/new", "chmod 0 $1/sub/out", "cp out $1/sub/",
	} {
		name := fmt.Sprint("results", i)
		s.mkdirs(s.here+"/"+name, "", "/sub")
		s.write(s.here+"/"+name+"/sub/out", []byte("first"))
		kept := fmt.Sprint(s.there, "/kept", i)
		s.check(unix.Rename(s.there+"/"+name, kept))
		s.mkdirs(s.there+"/"+name, "", "/sub")
		exec.Command("sh", "-c", `cd "$2" && `+change, "sh", name, s.here).Run() // Some must fail.
		content, _ := os.ReadFile(kept + "/sub/out")
		if names := s.names(kept + "/sub"); len(names) != 1 || string(content) != "first" || must(os.Stat(kept+"/sub/out")).Mode() == 0 {
			t.Errorf("after %q, the renamed directory has %q, and its file holds %q", change, names, content)
		}
	}
	s.wantContent(s.there+"/results0/sub/out", []byte("second\n"))
}

// A cd by a cached name would make no request.
func TestAShellThatEntersADirectoryByItsOldNameChangesNothingInIt(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, option := range []string{"dir-cache", "cache"} {
		here, name := mounttest.Start(t, s.binary, s.source(), "--"+option, "1h").Dir, "/"+option
		s.mkdirs(here, name)
		s.write(here+name+"/out", []byte("first"))
		s.check(unix.Rename(s.there+name, s.there+name+".kept"))
		s.mkdirs(s.there, name)
		s.check(exec.Command("sh", "-c", `cd "$0" && echo second >out`, here+name).Run())
		s.wantContent(s.there+name+".kept/out", []byte("first"))
		s.wantContent(s.there+name+"/out", []byte("second\n"))
	}
}

func TestAMountThatCachesDirectoriesChangesNothingAfterARemount(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.there, "/dir")
	s.write(s.there+"/dir/file", nil)
	here := mounttest.Start(t, s.binary, s.source(), "-o", "ro,dir-cache=1h").Dir
	s.check(unix.Mount("", here, "", unix.MS_REMOUNT, ""))
	s.wantError(unix.Unlink(here+"/dir/file"), unix.EROFS)
	s.wantError(unix.Rename(here+"/dir/file", here+"/moved"), unix.EROFS)
	s.wantError(unix.Mkdir(here+"/dir/new", 0o755), unix.EROFS)
	s.wantError(unix.Setxattr(here+"/dir/file", "user.x", nil, 0), unix.EROFS)
}

func TestAJobGoesOnInItsCachedDirectoryAfterThatIsRenamed(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.mkdirs(s.here, "/0", "/0/job", "/0/job/sub", "/1", "/2", "/3", "/4", "/5", "/6", "/7")
	s.check(s.startJob(`
here, there = sys.argv[1:]
os.chdir(here + "/0/job/sub")
held = os.open(".", os.O_RDONLY)
save = lambda: open("out", "w").close()
changes = [save, save, lambda: os.chmod("out", 0o600), lambda: os.rename("out", "../out"), lambda: os.mkdir("dir"), lambda: os.fchmod(held, 0o700), lambda: os.rmdir("dir", dir_fd=held)]
for i, change in enumerate(changes):
    os.rename(f"{there}/{i}/job", f"{there}/{i + 1}/job")
    change()
assert os.listdir(".") == [] and os.path.exists(there + "/7/job/out")
`, s.here, s.there).Wait())
}

func TestAReaderGoesOnInItsCachedDirectoryAfterThatIsRenamed(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, option := range []string{"dir-cache", "cache"} {
		top := "/" + option
		s.mkdirs(s.there+top, "", "/0", "/0/job", "/1", "/2")
		s.check(s.startJob(`
here, there = sys.argv[1:]
os.chdir(here + "/0/job")
for i in range(2):
    os.rename(f"{there}/{i}/job", f"{there}/{i + 1}/job")
    os.mkdir(f"{there}/{i}/job")
    with open(f"{there}/{i + 1}/job/{i}", "w") as file: file.write("new")
    assert open(str(i)).read() == "new" and len(os.listdir(".")) == i + 1
    assert os.listdir(f"{here}/{i}/job") == []
`, mounttest.Start(t, s.binary, s.source(), "-o", "ro,"+option+"=1h").Dir+top, s.there+top).Wait())
	}
}

func TestCachedRightsShowNothingThatCameAfterADirectoryWasMadePrivate(t *testing.T) {
	const stranger = 1234
	s, _ := newDistantScene(t)
	for _, option := range []string{"dir-cache", "cache"} {
		here := mounttest.Start(t, s.binary, s.source(), "-o", "ro,"+option+"=1h").Dir
		for i, look := range []string{`ls "$0" | grep secret`, `grep secret "$0/notes"`} {
			home := fmt.Sprint("/", option, i)
			s.mkdirs(s.there+home, "", "/sub")
			s.write(s.there+home+"/sub/notes", []byte("public"))
			s.check(runAs(stranger, "stat", here+home+"/sub/notes"))
			s.check(os.Chmod(s.there+home, 0o700))
			s.write(s.there+home+"/sub/notes", []byte("secret"))
			s.write(s.there+home+"/sub/secret", nil)
			if runAs(stranger, "sh", "-c", look, here+home+"/sub") == nil {
				t.Errorf("with %s, %q has succeeded", option, look)
			}
		}
	}
}

func TestACacheLetsNobodyIntoADirectoryThatWasMadePrivate(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	asStranger := func(script string) error {
		cmd := exec.Command("sh", "-c", script, "sh", s.here)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1234, Gid: 1234}}
		return cmd.Run()
	}
	for i, use := range []string{"cat", "echo defaced >"} {
		home := fmt.Sprint("/home", i)
		s.mkdirs(s.there+home, "", "/sub")
		s.write(s.there+home+"/sub/notes", nil)
		s.check(os.Chmod(s.there+home+"/sub/notes", 0o666))
		s.check(asStranger("cat $1" + home + "/sub/notes"))
		s.check(os.Chmod(s.there+home, 0o700))
		s.write(s.there+home+"/sub/notes", []byte("secret"))
		if asStranger(use+" $1"+home+"/sub/notes") == nil {
			t.Errorf("%q has succeeded", use)
		}
	}
}

func TestAnOpenFileIsNotChangedByAPathThatNowLeadsToAnother(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.runPython(`
def make(top):
    os.mkdir(top)
    write(top + "/log", b"saved")
changes = [lambda log: os.truncate(log, 0), lambda log: os.chmod(log, 0o600), lambda log: os.utime(log, (1, 1)),
    lambda log: os.setxattr(log, "user.x", b"1"), lambda log: os.link(log, here + ".link")]
for i, change in enumerate(changes):
    make(f"{here}{i}")
    reader = os.open(f"{here}{i}/log", os.O_RDONLY)
    os.rename(f"{there}{i}", f"{there}{i}.kept")
    make(f"{there}{i}")
    ctimes = lambda: [os.stat(f"{there}{i}{suffix}/log").st_ctime_ns for suffix in (".kept", "")]
    before = ctimes()
    change(f"{here}{i}/log")
    assert [a == b for a, b in zip(before, ctimes())] == [True, False], f"change {i} has gone astray"
    os.fchmod(reader, 0o400)
    os.utime(reader)
`)
}

func TestARenameOfACachedNameShowsTheDirectoryThatItHasMoved(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	for _, flags := range []uint{0, unix.RENAME_NOREPLACE} {
		s.mkdirs(s.here, "/incoming")
		s.check(unix.Rename(s.there+"/incoming", fmt.Sprint(s.there, "/aside", flags)))
		s.mkdirs(s.there, "/incoming")
		s.write(s.there+"/incoming/batch", nil)
		taken := fmt.Sprint(s.here, "/taken", flags)
		s.check(unix.Renameat2(unix.AT_FDCWD, s.here+"/incoming", unix.AT_FDCWD, taken, flags))
		_, err := os.Stat(taken + "/batch")
		s.check(err)
	}
}

// The old file's pages are in the kernel, so its open would fetch nothing.
func TestAProgramThatLoadsAndSavesByACachedPathGetsTheNewFile(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.runPython(`
os.mkdir(here)
write(here + "/state", b"old")
read(here + "/state")
os.rename(there, there + ".kept")
os.mkdir(there)
write(there + "/state", b"new")
write(here + "/state", read(here + "/state") + b" and more")
assert read(there + "/state") == b"new and more", read(there + "/state")
`)
}

func TestNothingIsChangedThroughALinkInARenamedCachedDirectory(t *testing.T) {
	s, _ := newDistantScene(t)
	s.here = mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1h").Dir
	s.mkdirs(s.here, "/run", "/1", "/2")
	s.check(os.Symlink("../1", s.here+"/run/out"))
	s.write(s.here+"/run/out/result", []byte("first"))
	inKept := int(s.open(s.here+"/run", os.O_RDONLY).Fd())
	s.check(unix.Rename(s.there+"/run", s.there+"/kept"))
	s.mkdirs(s.there, "/run")
	s.check(os.Symlink("../2", s.there+"/run/out"))
	s.write(s.here+"/run/out/result", []byte("second"))
	s.wantContent(s.there+"/1/result", []byte("first"))
	s.wantContent(s.there+"/2/result", []byte("second"))
	s.check(unix.Unlinkat(inKept, "out/result", 0))
}

func TestNothingIsListedThroughACachedPathThatCannotBeChecked(t *testing.T) {
	s, network := newDistantScene(t)
	s.mkdirs(s.there, "/results")
	s.here = mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/", "-o", "ro,dir-cache=1h").Dir
	s.names(s.here + "/results")
	s.check(unix.Rename(s.there+"/results", s.there+"/kept"))
	network.failsViews.Store(true)
	_, err := os.ReadDir(s.here + "/results")
	s.wantError(err, unix.EIO)
}

func TestACallerThatTheMountCannotSeeChangesNothingThroughAnOldName(t *testing.T) {
	s, _ := newDistantScene(t)
	for name, here := range map[string]string{
		"/unseen":   mounttest.Start(t, s.binaryUnder("unshare", "--pid --kill-child"), s.source(), "--dir-cache", "1h").Dir,
		"/untraced": s.mountUntracing("--dir-cache", "1h"),
	} {
		s.mkdirs(here, name)
		s.write(here+name+"/out", []byte("first"))
		s.check(unix.Rename(s.there+name, s.there+name+".kept"))
		s.mkdirs(s.there, name)
		s.check(s.startJob(`
target = os.open(sys.argv[1], os.O_PATH) # as cp does
try: os.unlink("out", dir_fd=target)
except OSError: pass
`, here+name).Wait())
		if names := s.names(s.there + name + ".kept"); len(names) != 1 {
			t.Errorf("%s has lost its file after its rename", name)
		}
		s.write(here+name+"/out", []byte("second"))
		s.wantContent(s.there+name+"/out", []byte("second"))
	}
}

func TestAMountOfTheListOfSnapshotsCanBeCached(t *testing.T) {
	s, _ := newDistantScene(t)
	s.snapshotCommand("project", "add", "/p")
	s.snapshotCommand("snapshot", "create", "/p", "v1")
	if names := s.names(mounttest.Start(t, s.binary, s.source()+"p/.snapshot", "-o", "ro,dir-cache=1h").Dir); len(names) != 1 {
		t.Errorf("it lists %q", names)
	}
}
