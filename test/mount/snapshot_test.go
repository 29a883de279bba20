package mount

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

func (s scene) snapshotCommand(words ...string) {
	s.Helper()
	if out, err := exec.Command(s.binary, append(words, "--cluster", s.Path)...).CombinedOutput(); err != nil {
		s.Fatalf("shoal %q: %v\n%s", words, err, out)
	}
}

func TestASnapshotIsReadAgainWithoutTheClusterButItsNameIsCurrent(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	s.snapshotCommand("project", "add", "/p")
	s.mkdirs(s.there, "/p/d")
	content := randomBytes(300 << 10)
	for i := range 3 {
		s.write(fmt.Sprint(s.there, "/p/d/", i), content)
	}
	s.snapshotCommand("snapshot", "create", "/p", "v1")
	top := s.there + "/p/.snapshot/v1"
	epoch := func(top string) {
		for _, name := range s.names(top + "/d") {
			s.wantContent(top+"/d/"+name, content)
		}
		_, err := os.Stat(top + "/d/missing")
		s.wantError(err, syscall.ENOENT)
		s.wantError(os.WriteFile(top+"/d/0", nil, 0), syscall.EROFS)
	}
	inside := fmt.Sprint("/proc/self/fd/", s.open(top, os.O_RDONLY).Fd())
	epoch(inside)
	const aboutNames = "lookup|getattr|access|readdirplus" // The kernel may drop pages whenever it likes.
	before := s.served(aboutNames)
	epoch(inside)
	if calls := s.served(aboutNames) - before; calls > 0 {
		t.Errorf("the second epoch has made %d calls about names and attributes", calls)
	}

	content = randomBytes(100)
	for i := range 3 {
		s.write(fmt.Sprint(s.there, "/p/d/", i), content)
	}
	s.names(top)
	s.snapshotCommand("snapshot", "delete", "/p", "v1")
	s.snapshotCommand("snapshot", "create", "/p", "v1")
	epoch(top)
}

// served counts the calls of the procedures that match a pattern.
func (s scene) served(procedures string) (sum int) {
	counts := regexp.MustCompile(`(?m)^shoal_nfs_request_seconds_count\{op="(?:` + procedures + `)"\} (\d+)$`)
	for _, frontend := range s.File.Frontends {
		reply := must(http.Get(frontend.Admin + "/metrics"))
		defer reply.Body.Close()
		for _, match := range counts.FindAllSubmatch(must(io.ReadAll(reply.Body)), -1) {
			sum += must(strconv.Atoi(string(match[1])))
		}
	}
	if sum == 0 {
		s.Fatal("the front-ends count no calls")
	}
	return sum
}

func TestCpOfALargeFileWritesNoBytes(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	const size = 5 << 30 // It takes the kernel several calls.
	end := randomBytes(1 << 20)
	source := s.open(s.there+"/source", os.O_CREATE|os.O_WRONLY)
	must(source.WriteAt(end, size-int64(len(end))))
	s.check(source.Close())

	before := s.served("write")
	target := s.open(s.there+"/target", os.O_CREATE|os.O_WRONLY)
	must(io.Copy(target, s.open(s.there+"/source", os.O_RDONLY)))
	if writes := s.served("write") - before; writes > 0 {
		t.Errorf("the copy has made %d writes", writes)
	}
	must(target.WriteString("more"))
	s.check(target.Close())
	s.check(os.Truncate(s.there+"/source", 0))
	for _, mount := range []string{s.here, s.there} {
		tail := io.NewSectionReader(s.open(mount+"/target", os.O_RDONLY), size-int64(len(end)), size)
		if got := must(io.ReadAll(tail)); string(got) != string(end)+"more" {
			t.Errorf("the copy ends in %d wrong bytes", len(got))
		}
	}
}

// A clone would keep all of the source's space, long after that had been deleted.
func TestTheHeadOfALargeFileIsNotCloned(t *testing.T) {
	s, _ := newLoneDistantScene(t)
	head := randomBytes(8 << 10)
	s.write(s.there+"/source", head)
	s.check(os.Truncate(s.there+"/source", 1<<30))

	before := s.served("write")
	target := s.open(s.there+"/target", os.O_CREATE|os.O_WRONLY)
	must(io.CopyN(target, s.open(s.there+"/source", os.O_RDONLY), int64(len(head))))
	s.check(target.Close())
	if s.served("write") == before {
		t.Error("the copy has made no writes")
	}
	s.wantContent(s.here+"/target", head)
}

func TestACopyWritesNoBytesIfTheAnswerToItsCloneIsLost(t *testing.T) {
	s, network := newLoneDistantScene(t)
	const size = 256 << 20
	end := randomBytes(1 << 10)
	source := s.open(s.there+"/source", os.O_CREATE|os.O_WRONLY)
	must(source.WriteAt(end, size))
	s.check(source.Close())

	network.afterClone.Store(new(network.hangUp))
	before := s.served("write")
	target := s.open(s.here+"/target", os.O_CREATE|os.O_WRONLY)
	_, err := io.Copy(target, s.open(s.here+"/source", os.O_RDONLY))
	s.check(err)
	s.check(target.Close())
	if writes := s.served("write") - before; writes > 0 || network.afterClone.Load() != nil {
		t.Errorf("the copy has made %d writes, or no clone", writes)
	}
	tail := io.NewSectionReader(s.open(s.there+"/target", os.O_RDONLY), size, size)
	if got := must(io.ReadAll(tail)); string(got) != string(end) {
		t.Errorf("the copy ends in %d wrong bytes", len(got))
	}
}

func TestTheMountOfASnapshotDoesNotClaimToBeWritable(t *testing.T) {
	s, network := newLoneDistantScene(t)
	s.snapshotCommand("project", "add", "/p")
	s.snapshotCommand("snapshot", "create", "/p", "v1")
	top := mounttest.Start(t, s.binary, "nfs://"+network.listener.Addr().String()+"/p/.snapshot/v1").Dir
	s.wantError(unix.Access(top, unix.W_OK), syscall.EROFS)
}
