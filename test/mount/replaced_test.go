package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func readersOutliveRenamesOverTheirFile(s scene) {
	s.write(s.here+"/file", []byte("content"))
	var reads atomic.Int64
	var isStopping atomic.Bool
	var reader sync.WaitGroup
	defer reader.Wait()
	defer isStopping.Store(true)
	reader.Go(func() {
		for ; !isStopping.Load(); reads.Add(1) {
			if got, err := os.ReadFile(s.here + "/file"); string(got) != "content" && !s.Failed() {
				s.Errorf("read %q: %v", got, err)
			}
		}
	})
	for range 50 {
		s.write(s.here+"/draft", []byte("content"))
		s.check(os.Rename(s.here+"/draft", s.here+"/file"))
		before := reads.Load()
		s.eventually("the reader has gone on", func() bool { return reads.Load() > before })
	}
}

func aColleaguesReplacedFileStaysReadable(s scene) {
	const author, colleague, group = 1234, 5678, 100
	s.write(s.here+"/model", []byte("old"))
	s.check(errors.Join(os.Chown(s.here+"/model", author, group), os.Chown(s.here, author, group), os.Chmod(s.here, 0o775)))
	reader := s.open(s.here+"/model", os.O_RDONLY)
	replace := exec.Command("sh", "-c", `echo new >"$0/draft" && mv -f "$0/draft" "$0/model"`, s.here)
	replace.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: colleague, Gid: group}}
	s.check(replace.Run())
	if got, err := io.ReadAll(reader); string(got) != "old" {
		s.Errorf("the open file reads as %q, %v", got, err)
	}
}

// Whoever gets the lock on a lock file checks so that its last holder has not removed it.
func anUnlinkedFileHasNoLinksAnywhere(s scene) {
	for how, remove := range map[string]func() error{
		"unlink": func() error { return os.Remove(s.here + "/lock") },
		"rename": func() error { return os.Rename(s.here+"/other", s.here+"/lock") },
	} {
		s.write(s.here+"/other", nil)
		holder := s.open(s.here+"/lock", os.O_RDWR|os.O_CREATE)
		waiter := s.open(s.there+"/lock", os.O_RDWR)
		s.check(remove())
		for _, file := range []*os.File{holder, waiter} {
			if links := must(file.Stat()).Sys().(*syscall.Stat_t).Nlink; links != 0 {
				s.Errorf("after the %s, %s has %d links", how, file.Name(), links)
			}
		}
	}
}

func TestAnOpenFileThatAnotherMachineSavesFromItsRemovalHasALink(t *testing.T) {
	s, network := newDistantScene(t)
	for _, c := range []struct {
		remove func() error
		save   func(from, to string) error
		before *atomic.Pointer[func()]
	}{
		{func() error { return syscall.Rename(s.here+"/draft", s.here+"/file") }, syscall.Rename, &network.beforeRename},
		{func() error { return syscall.Unlink(s.here + "/file") }, syscall.Link, &network.beforeRemove},
	} {
		s.write(s.there+"/file", nil)
		s.write(s.there+"/draft", nil)
		file := s.open(s.here+"/file", os.O_RDONLY)
		wantLinks := func(want uint64) {
			s.Helper()
			if got := uint64(must(file.Stat()).Sys().(*syscall.Stat_t).Nlink); got != want {
				s.Fatalf("the file has %d links, want %d", got, want)
			}
		}
		saved := make(chan error, 1)
		c.before.Store(new(func() { saved <- c.save(s.there+"/file", s.there+"/saved") }))
		s.check(c.remove())
		s.check(<-saved)
		wantLinks(1)

		s.check(os.Remove(s.here + "/saved"))
		wantLinks(0)
		s.check(file.Close())
		s.eventually("no other name is left", func() bool { return len(s.names(s.there)) == 1 })
	}
}

func TestAnOpenOutlivesManyRenamesInARow(t *testing.T) {
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", nil)
	s.check(os.Mkdir(s.there+"/drafts", 0o755))
	const drafts = 1000
	for i := range drafts {
		s.write(fmt.Sprint(s.there, "/drafts/", i), nil)
	}
	var isStopping atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isStopping.Store(true)
	for range 8 {
		readers.Go(func() {
			for !isStopping.Load() {
				if _, err := os.ReadFile(s.there + "/file"); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for i := 0; i < drafts && !t.Failed(); i++ {
		s.check(os.Rename(fmt.Sprint(s.there, "/drafts/", i), s.there+"/file"))
	}
}

func aDirectoryThatAnotherMachineHasMovedCanBeMovedOn(s scene) {
	for _, dir := range []string{"/todo", "/running", "/done", "/todo/job"} {
		s.check(os.Mkdir(s.here+dir, 0o755))
	}
	s.write(s.here+"/todo/job/input", nil)
	for _, from := range []string{"/todo/job", "/done/job"} {
		s.check(syscall.Rename(s.there+from, s.there+"/running/job"))
		// os.Rename might stat it first. The second time, the rename holds the old parent's
		// lock, and the kernel's one further attempt races with the dropping of the old entry.
		s.eventually("it is renamed", func() bool { return syscall.Rename(s.here+"/running/job", s.here+"/done/job") == nil })
	}
}

func TestALinkThatRacesWithAMountsFirstUnlinkIsCounted(t *testing.T) {
	s, network := newDistantScene(t)
	s.open(s.here+"/file", os.O_RDONLY|os.O_CREATE)
	network.beforeRemove.Store(new(func() { unix.Link(s.there+"/file", s.there+"/saved") }))
	s.check(unix.Unlink(s.here + "/file"))
	var saved unix.Stat_t
	s.check(unix.Stat(s.here+"/saved", &saved))
	if saved.Nlink == 0 {
		t.Error("the living file has no links")
	}
}

func TestAnUnlinkHidesNoDirectoryThatHasJustTakenTheName(t *testing.T) {
	s, network := newDistantScene(t)
	file := s.open(s.here+"/out", os.O_RDONLY|os.O_CREATE)
	s.check(os.Mkdir(s.there+"/draft", 0o755))
	s.write(s.there+"/draft/result", []byte("saved"))
	replaced := make(chan error, 1)
	network.beforeRemove.Store(new(func() {
		replaced <- errors.Join(unix.Unlink(s.there+"/out"), unix.Rename(s.there+"/draft", s.there+"/out"))
	}))
	err := unix.Unlink(s.here + "/out")
	s.check(<-replaced)
	s.check(file.Close())
	if names := s.names(s.there); !slices.Contains(names, "out") {
		t.Errorf("the unlink gives %v, and the directory has lost its name: %q", err, names)
	}
}

// The file is removed before the mount's next check, which comes each second.
func TestSendfileSeesTheLastBytesOfAFileThatHasBeenRemoved(t *testing.T) {
	s, _ := newDistantScene(t)
	when := time.Unix(1_700_000_000, 0)
	for _, isKeptOpen := range []bool{true, false, true, false} {
		s.write(s.there+"/file", []byte("old"))
		s.check(os.Chtimes(s.there+"/file", when, when))
		reader, writer := s.open(s.here+"/file", os.O_RDONLY), s.open(s.there+"/file", os.O_WRONLY|os.O_SYNC)
		sent(reader)
		must(writer.WriteString("new"))
		if isKeptOpen {
			s.check(os.Chtimes(s.there+"/file", when, when))
		} else {
			s.check(writer.Close())
		}
		s.check(os.Remove(s.there + "/file"))
		time.Sleep(3 * time.Second)
		sink := s.open(s.TempDir()+"/sink", os.O_WRONLY|os.O_CREATE)
		unix.Sendfile(int(sink.Fd()), int(reader.Fd()), new(int64(0)), 3) // ESTALE would be a true answer.
		if string(must(os.ReadFile(sink.Name()))) == "old" {
			t.Errorf("sendfile still gives the old bytes (the writer has the file open: %v)", isKeptOpen)
		}
	}
}
