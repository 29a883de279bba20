package mount

import (
	"io"
	"os"
	"slices"
	"testing"

	"shoal/internal/mount/mounttest"

	"golang.org/x/sys/unix"
)

// One machine clears a directory whose log is still open there. Another has the directory cached.
func TestAFileMadeAfterItsDirectoryWasRecreatedIsInTheNewOne(t *testing.T) {
	s, _ := newDistantScene(t)
	worker := mounttest.Start(t, s.binary, s.source(), "--dir-cache", "1m").Dir
	s.check(os.Mkdir(s.there+"/out", 0o755))
	s.write(worker+"/out/log", []byte("first run"))
	log := s.open(s.there+"/out/log", os.O_RDONLY)
	s.check(os.RemoveAll(s.there + "/out"))
	s.check(os.Mkdir(s.there+"/out", 0o755))

	s.write(worker+"/out/result", []byte("second run"))
	s.check(log.Close())
	s.wantContent(s.there+"/out/result", []byte("second run"))
}

func TestADirectoryWhoseOnlyFileIsUnlinkedCanBeReplaced(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/old", "/new")
	s.write(s.here+"/old/file", []byte("still open"))
	s.write(s.here+"/old/other", nil)
	file := s.open(s.here+"/old/file", os.O_RDONLY)
	s.check(os.Remove(s.here + "/old/file"))
	s.wantError(unix.Rename(s.here+"/new", s.here+"/old"), unix.ENOTEMPTY)
	s.check(os.Remove(s.here + "/old/other"))
	s.check(unix.Rename(s.here+"/new", s.here+"/old"))
	if got := string(must(io.ReadAll(file))); got != "still open" {
		t.Errorf("the open file holds %q", got)
	}
	if names := s.names(s.here); !slices.Equal(names, []string{"old"}) {
		t.Errorf("the parent lists %q", names)
	}
	s.check(file.Close())
	s.eventually("nothing is left of the file", func() bool { return len(s.names(s.there)) == 1 })
}

func TestADirectoryWhoseOnlySubdirectoryIsRemovedCanBeReplaced(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/old", "/old/logs", "/new")
	s.open(s.here+"/old/logs/file", os.O_WRONLY|os.O_CREATE)
	s.check(os.RemoveAll(s.here + "/old/logs"))
	s.check(unix.Rename(s.here+"/new", s.here+"/old"))
}

func TestADirectoryWhoseOnlyFileIsUnlinkedCanBeReplacedOverTheQuota(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	s.enterProject("--quota", "1MiB")
	s.mkdirs(s.here, "/old", "/new")
	s.open(s.here+"/old/file", readWrite)
	s.check(unix.Unlink(s.here + "/old/file"))
	os.WriteFile(s.here+"/large", make([]byte, 2<<20), 0o644) // Its end may be refused.
	s.eventually("the quota holds", func() bool {
		unix.Rmdir(s.here + "/probe")
		return unix.Mkdir(s.here+"/probe", 0o755) == unix.EDQUOT
	})
	s.check(unix.Rename(s.here+"/new", s.here+"/old"))
}

func TestADirectoryThatThisMountHasRemovedCanBeExaminedAndLeft(t *testing.T) {
	s, _ := newDistantScene(t)
	s.mkdirs(s.here, "/dir", "/sibling")
	dir := int(s.open(s.here+"/dir", os.O_RDONLY).Fd())
	s.check(unix.Rmdir(s.here + "/dir"))
	var removed unix.Stat_t
	s.check(unix.Fstat(dir, &removed))
	if removed.Nlink != 0 {
		t.Errorf("the removed directory has %d links", removed.Nlink)
	}
	s.check(unix.Fstatfs(dir, new(unix.Statfs_t)))
	s.check(unix.Fstatat(dir, "../sibling", new(unix.Stat_t), 0))
	s.wantError(unix.Mkdirat(dir, "child", 0o755), unix.ENOENT)
}
