package mount

import (
	"bytes"
	"io"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

func TestReadersGetTheWholeVersionThatAnotherMachineReplaces(t *testing.T) {
	s, _ := newDistantScene(t)
	old := bytes.Repeat([]byte("old "), 2<<20)
	for how, replace := range map[string]func() error{
		"unlink": func() error { return os.Remove(s.there + "/model") },
		"rename": func() error { return os.Rename(s.there+"/draft", s.there+"/model") },
	} {
		s.write(s.there+"/model", old)
		s.write(s.there+"/draft", []byte("new"))
		reader := s.open(s.here+"/model", os.O_RDONLY)
		s.check(replace())
		if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, old) {
			t.Errorf("after the %s, the reader gets %d bytes of %d, and %v", how, len(got), len(old), err)
		}
	}
}

func TestAnUnlinkedFileIsWritableOnlyWhereItWasUnlinked(t *testing.T) {
	s, _ := newDistantScene(t)
	own, appender := s.open(s.here+"/scratch", readWrite), s.open(s.here+"/scratch", os.O_WRONLY|os.O_APPEND)
	other := s.open(s.there+"/scratch", os.O_WRONLY|os.O_SYNC)
	half := bytes.Repeat([]byte("data"), 1<<20)
	must(own.Write(half)) // These bytes are still on their way at the unlink.
	s.check(os.Remove(s.here + "/scratch"))
	if names := s.names(s.there); len(names) > 0 {
		t.Errorf("another machine lists %q", names)
	}

	must(own.Write(half))
	s.check(own.Sync())
	s.check(own.Truncate(int64(len(half)) + 4))
	must(appender.WriteString("end"))
	s.check(own.Chmod(0o600))
	s.check(flock(own, unix.F_WRLCK, false))
	s.check(unix.Fstatfs(int(own.Fd()), new(unix.Statfs_t)))
	_, err := other.WriteString("lost")
	s.wantError(err, unix.ESTALE)

	must(own.Seek(0, io.SeekStart))
	if got := must(io.ReadAll(own)); string(got) != string(half)+"dataend" {
		t.Errorf("the file holds %d bytes, which end with %q", len(got), got[max(len(got)-16, 0):])
	}
}

func TestACachedNameDoesNotOpenAFileThatOnlyLingers(t *testing.T) {
	s, _ := newDistantScene(t)
	cached := mounttest.Start(t, s.binary, s.source(), "--cache", "1h").Dir
	s.write(s.there+"/file", []byte("old"))
	s.write(s.there+"/draft", []byte("new"))
	must(os.Stat(cached + "/file"))
	s.check(os.Rename(s.there+"/draft", s.there+"/file"))
	time.Sleep(200 * time.Millisecond) // The mount trusts a lookup that has only just been made.
	s.wantContent(cached+"/file", []byte("new"))
}
