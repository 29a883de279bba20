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
	before := s.nameCalls()
	epoch(inside)
	if calls := s.nameCalls() - before; calls > 0 {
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

// nameCalls leaves out the reads, since the kernel may drop pages whenever it likes.
func (s scene) nameCalls() (sum int) {
	counts := regexp.MustCompile(`(?m)^shoal_nfs_request_seconds_count\{op="(?:lookup|getattr|access|readdirplus)"\} (\d+)$`)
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

func TestTheRecipeForBackingUpOnlyWhatHasChanged(t *testing.T) {
	s, _ := newDistantScene(t)
	s.snapshotCommand("project", "add", "/p")
	const script = `
ln -s "$BINARY" "$BACKUP/shoal"
PATH=$BACKUP:$PATH
(cd "$PROJECT" && mkdir d kind && touch same gone d/f kind/f ./-odd && echo 1 >written)
shoal snapshot create /p "$LAST" --cluster "$CLUSTER"
cp -a "$PROJECT/.snapshot/$LAST/." "$RESTORED"
(cd "$PROJECT" && rm -r gone kind ./-odd && mv d e && touch -- kind $'--new\nline' && echo 2 >written && ln -s e link)
shoal snapshot create /p "$NEXT" --cluster "$CLUSTER"
../clients/follow ../../docs/backup.md changes
diff -r --no-dereference "$PROJECT" "$RESTORED"
! tar --list --file "$BACKUP/$NEXT.tar" | grep same`
	recipe := exec.Command("bash", "-euc", script)
	recipe.Env = append(os.Environ(), "BINARY="+s.binary, "CLUSTER="+s.Path, "TOP=/p", "PROJECT="+s.there+"/p",
		"LAST=v1", "NEXT=v2", "BACKUP="+t.TempDir(), "RESTORED="+t.TempDir())
	if out, err := recipe.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
