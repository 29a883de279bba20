package mount

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"syscall"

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
		dir := mounttest.Start(s, s.binary, s.source(), "-o", "cache=24h").Dir + "/dir"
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
	dir := mounttest.Start(s, s.binary, s.source(), "--dir-cache", "24h").Dir + "/dir"
	s.names(dir)
	s.check(errors.Join(os.Remove(s.here+"/dir"), os.Mkdir(s.here+"/dir", 0o755)))
	s.write(s.here+"/dir/new", nil)
	if got := s.names(dir); !slices.Equal(got, []string{"new"}) {
		s.Errorf("it lists %q", got)
	}
}
