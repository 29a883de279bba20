package mount

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

func runAs(user uint32, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user}}
	return cmd.Run()
}

// The owner's read leaves the name in the kernel. The export squashes root.
func aCachedNameOpensNoPrivateDirectory(s scene) {
	const owner, stranger = 1234, 1235
	s.check(errors.Join(os.Mkdir(s.here+"/dir", 0o755), os.Chown(s.here+"/dir", owner, owner)))
	squashing := exec.Command(s.binary, "export", "add", s.path, "--network", "127.0.0.0/8", "--cluster", s.Path)
	s.check(squashing.Run())
	// The front-ends take a moment to hear of it.
	s.eventually("root is squashed", func() bool {
		os.Remove(s.here + "/probe")
		probe := mounttest.Start(s, s.binary, s.source()).Dir + "/probe"
		return errors.Is(os.Mkdir(probe, 0o755), syscall.EACCES)
	})
	for _, reader := range []uint32{stranger, 0} {
		s.check(runAs(owner, "chmod", "755", s.here+"/dir"))
		dir := mounttest.Start(s, s.binary, s.source(), "-o", "ro,cache=24h").Dir + "/dir"
		s.check(runAs(stranger, "stat", dir))

		s.check(runAs(owner, "sh", "-c", `chmod 700 "$0" && echo secret >"$0/file" && chmod 644 "$0/file"`, s.here+"/dir"))
		s.check(runAs(owner, "cat", dir+"/file"))
		if runAs(reader, "cat", dir+"/file") == nil {
			s.Errorf("user %d reads a file in another's private directory", reader)
		}
	}
}

// S3 removes a directory with its last key, and the next PUT makes it again.
func aCachedDirectoryThatWasMadeAgainIsListed(s scene) {
	s.check(os.Mkdir(s.here+"/dir", 0o755))
	dir := mounttest.Start(s, s.binary, s.source(), "-o", "ro,dir-cache=24h").Dir + "/dir"
	s.names(dir)
	s.check(errors.Join(os.Remove(s.here+"/dir"), os.Mkdir(s.here+"/dir", 0o755)))
	s.write(s.here+"/dir/new", nil)
	if got := s.names(dir); !slices.Equal(got, []string{"new"}) {
		s.Errorf("it lists %q", got)
	}
}

// remakeCachedDirectory has /top/dir cached in s.here, and then replaces both directories elsewhere.
func (s scene) remakeCachedDirectory() {
	s.check(os.MkdirAll(s.there+"/top/dir", 0o755))
	must(os.Stat(s.here + "/top/dir"))
	s.check(errors.Join(os.RemoveAll(s.there+"/top"), os.MkdirAll(s.there+"/top/dir/old", 0o755)))
}

func filesAreFoundInACachedDirectoryThatWasMadeAgain(s scene) {
	for _, option := range []string{"dir-cache", "cache"} {
		s.here = mounttest.Start(s, s.binary, s.source(), "-o", "ro,"+option+"=24h").Dir
		s.remakeCachedDirectory()
		s.write(s.there+"/top/dir/old/file", []byte("new"))
		s.wantContent(s.here+"/top/dir/old/file", []byte("new"))
		s.remakeCachedDirectory()
		s.wantError(unix.Stat(s.here+"/top/dir/absent", new(unix.Stat_t)), syscall.ENOENT)
	}
}

func namesCanBeMadeInACachedDirectoryThatWasMadeAgain(s scene) {
	s.here = mounttest.Start(s, s.binary, s.source(), "--dir-cache", "24h").Dir
	s.write(s.here+"/file", nil)
	mkdir := func(path string) error { return os.Mkdir(path, 0o755) }
	for _, c := range []struct {
		name string
		make func(path string) error
	}{
		{"/top/dir/new", mkdir},
		{"/top/dir/new", func(path string) error { return os.Symlink("target", path) }},
		{"/top/dir/new", func(path string) error { return os.Link(s.here+"/file", path) }},
		{"/top/dir/new", func(path string) error { return syscall.Mkfifo(path, 0o644) }},
		{"/top/dir/new", func(path string) error { return os.WriteFile(path, nil, 0o644) }},
		{"/top/dir/old/old", mkdir}, // ENOENT for the first "old" would be final.
	} {
		s.remakeCachedDirectory()
		s.check(c.make(s.here + c.name))
		must(os.Lstat(s.there + c.name))
		s.check(os.RemoveAll(s.here + "/top"))
	}

	s.remakeCachedDirectory()
	s.wantError(mkdir(s.here+"/top/dir/old"), syscall.EEXIST)

	// Nor is the name absent for a program whose own directory has been moved.
	top := s.open(s.here+"/top", os.O_RDONLY)
	s.check(errors.Join(os.RemoveAll(s.there+"/top/dir"), os.MkdirAll(s.there+"/top/dir/new", 0o755), os.Rename(s.there+"/top", s.there+"/moved")))
	s.check(unix.Fstatat(int(top.Fd()), "dir/new", new(unix.Stat_t), 0))
}

func aCachedFileThatWasReplacedIsOpenedAfresh(s scene) {
	s.write(s.there+"/listed", []byte("old"))
	s.write(s.there+"/read", []byte("old"))
	dir := mounttest.Start(s, s.binary, s.source(), "-o", "ro,cache=24h").Dir
	s.names(dir)
	s.wantContent(dir+"/read", []byte("old"))
	old := s.open(dir+"/read", os.O_RDONLY)
	for _, name := range []string{"/listed", "/read"} {
		s.write(s.there+"/draft", []byte("new"))
		s.check(os.Rename(s.there+"/draft", s.there+name))
	}
	time.Sleep(200 * time.Millisecond) // An open trusts what the mount has only just heard.
	// os.ReadFile would stat the file, which hides the bug.
	wantNew := func(name string) {
		s.Helper()
		file := must(unix.Open(dir+name, unix.O_RDONLY|unix.O_CLOEXEC, 0))
		defer unix.Close(file)
		got := make([]byte, len("new"))
		if _, err := unix.Read(file, got); string(got) != "new" {
			s.Errorf("%s holds %q: %v", name, got, err)
		}
	}
	wantNew("/listed")

	s.check(unix.Fadvise(int(old.Fd()), 0, 0, unix.FADV_DONTNEED))
	if _, err := old.Read(make([]byte, 1)); err != nil { // The kernel may have kept the page.
		wantNew("/read")
	}
}

func aCachedLinkLeadsToItsNewTargetOnceTheOldHasGone(s scene) {
	s.mkdirs(s.there, "/old", "/new")
	s.write(s.there+"/old/first", []byte("old"))
	s.write(s.there+"/old/second", []byte("old"))
	s.write(s.there+"/new/second", []byte("new"))
	s.check(errors.Join(os.Symlink("old", s.there+"/current"), os.Symlink("new", s.there+"/next")))
	dir := mounttest.Start(s, s.binary, s.source(), "-o", "ro,cache=24h").Dir
	s.wantContent(dir+"/current/first", []byte("old"))

	s.check(errors.Join(os.Rename(s.there+"/next", s.there+"/current"), os.RemoveAll(s.there+"/old")))
	s.wantContent(dir+"/current/second", []byte("new"))
}
