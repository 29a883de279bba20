// Package mount tests "shoal mount" from outside: by its command line, and by system
// calls on mounts of a cluster of real processes.
package mount

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/test/testtier"
)

// patience is how long anything may take before it counts as never.
const patience = 2 * time.Minute

// A scene is a cluster, and one directory of it as two machines would see it.
type scene struct {
	*testing.T
	*local.Cluster
	binary      string
	path        string // in the cluster
	here, there string
}

func TestMain(m *testing.M) { localtest.Main(m) }

func TestMount(t *testing.T) {
	mounttest.Require(t)
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	binary := localtest.Binary(t)
	cluster := localtest.Start(t, local.Options{Binary: binary})
	// The least memory makes small files meet its bound.
	here := mounttest.Start(t, binary, "nfs://"+cluster.File.Frontends[0].NFS+"/", "--memory", "8MiB").Dir
	there := mounttest.Start(t, binary, "nfs://"+cluster.File.Frontends[1].NFS+"/").Dir

	for name, test := range map[string]func(scene){
		"OpenAndStatSeeWhatWasAckedElsewhere":      openAndStatSeeWhatWasAckedElsewhere,
		"PathsFollowDirectoriesThatMove":           pathsFollowDirectoriesThatMove,
		"FilesAreCurrentUnderCachedDirectories":    filesAreCurrentUnderCachedDirectories,
		"ReadAheadEndsWhenTheFileChanges":          readAheadEndsWhenTheFileChanges,
		"RandomOperationsMatchALocalFile":          randomOperationsMatchALocalFile,
		"AppendsSurviveLookups":                    appendsSurviveLookups,
		"MachinesThatAppendInTurnLoseNothing":      machinesThatAppendInTurnLoseNothing,
		"AppendsThatOverlapAreAllKept":             appendsThatOverlapAreAllKept,
		"AReaderOfAGrowingLogSeesNoZeros":          aReaderOfAGrowingLogSeesNoZeros,
		"AnUnlinkedFileStaysBehindItsDirectory":    anUnlinkedFileStaysBehindItsDirectory,
		"AListingBringsNoOldNameIntoTheCache":      aListingBringsNoOldNameIntoTheCache,
		"AMappingIsCurrentAfterAStat":              aMappingIsCurrentAfterAStat,
		"AMovedDirectoryCanBeMovedOn":              aDirectoryThatAnotherMachineHasMovedCanBeMovedOn,
		"ManyWritersShareLittleMemory":             manyWritersShareLittleMemory,
		"CloseReportsALostWrite":                   closeReportsALostWrite,
		"UnlinkedFilesStayReadable":                unlinkedFilesStayReadable,
		"WritesSurviveAMappingOfTheirPage":         writesSurviveAMappingOfTheirPage,
		"SendfileSeesWhatWasAckedElsewhere":        sendfileSeesWhatWasAckedElsewhere,
		"ReadersOutliveRenamesOverTheirFile":       readersOutliveRenamesOverTheirFile,
		"AColleaguesReplacedFileStaysReadable":     aColleaguesReplacedFileStaysReadable,
		"AnUnlinkedFileHasNoLinksAnywhere":         anUnlinkedFileHasNoLinksAnywhere,
		"SIGTERMUnmountsOnlyItsOwnMount":           sigtermUnmountsOnlyItsOwnMount,
		"AMountIsNamedAsItWasGiven":                aMountIsNamedAsItWasGiven,
		"ListingsAreComplete":                      listingsAreComplete,
		"PermissionsApply":                         permissionsApply,
		"ExportsApply":                             exportsApply,
		"ACachedNameOpensNoPrivateDirectory":       aCachedNameOpensNoPrivateDirectory,
		"ACachedDirectoryThatWasMadeAgainIsListed": aCachedDirectoryThatWasMadeAgainIsListed,
		"FilesAreFoundInARemadeCachedDirectory":    filesAreFoundInACachedDirectoryThatWasMadeAgain,
		"NamesCanBeMadeInARemadeCachedDirectory":   namesCanBeMadeInACachedDirectoryThatWasMadeAgain,
		"AReplacedCachedFileIsOpenedAfresh":        aCachedFileThatWasReplacedIsOpenedAfresh,
		"ACachedLinkLeadsToItsNewTarget":           aCachedLinkLeadsToItsNewTargetOnceTheOldHasGone,
		"ACacheServesWhatItHas":                    aCacheServesWhatItHas,
		"TheHelperMountsInTheBackground":           theHelperMountsInTheBackground,
		"FailuresAreExplained":                     failuresAreExplained,
	} {
		t.Run(name, func(t *testing.T) {
			s := scene{t, cluster, binary, "/" + name, filepath.Join(here, name), filepath.Join(there, name)}
			s.check(os.Mkdir(s.here, 0o755))
			test(s)
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s scene) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s scene) open(path string, flags int) *os.File {
	s.Helper()
	file, err := os.OpenFile(path, flags, 0o644)
	s.check(err)
	s.Cleanup(func() { file.Close() })
	return file
}

func (s scene) write(path string, content []byte) {
	s.Helper()
	s.check(os.WriteFile(path, content, 0o644))
}

func (s scene) wantContent(path string, want []byte) {
	s.Helper()
	got, err := os.ReadFile(path)
	s.check(err)
	if !bytes.Equal(got, want) {
		s.Fatalf("%s holds %d bytes that are not the %d written", path, len(got), len(want))
	}
}

func (s scene) wantError(err, want error) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("got %v, want %v", err, want)
	}
}

func (s scene) eventually(what string, holds func() bool) {
	s.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > patience {
			s.Fatalf("waited %v until %s", patience, what)
		}
	}
}

func (s scene) names(dir string) (names []string) {
	s.Helper()
	entries, err := os.ReadDir(dir)
	s.check(err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func (s scene) source() string { return "nfs://" + s.File.Frontends[0].NFS + s.path }

func randomBytes(size int) []byte {
	content := make([]byte, size)
	var seed [32]byte
	copy(seed[:], fmt.Sprint(rand.Uint64()))
	rand.NewChaCha8(seed).Read(content)
	return content
}

func openAndStatSeeWhatWasAckedElsewhere(s scene) {
	for round := range 10 {
		_, err := os.Stat(s.there + "/manifest")
		s.wantError(err, fs.ErrNotExist)
		first, second := randomBytes(100+round), randomBytes(100+round)
		s.write(s.here+"/manifest", first)
		s.wantContent(s.there+"/manifest", first)

		s.write(s.here+"/draft", second)
		s.check(os.Rename(s.here+"/draft", s.here+"/manifest"))
		s.wantContent(s.there+"/manifest", second)

		watched, writer := s.open(s.there+"/manifest", os.O_RDONLY), s.open(s.here+"/manifest", os.O_WRONLY|os.O_APPEND)
		must(writer.Write(first))
		s.check(writer.Sync())
		if size := must(watched.Stat()).Size(); size != int64(2*len(first)) {
			s.Fatalf("fstat gives %d bytes after an fsync elsewhere, want %d", size, 2*len(first))
		}
		s.check(errors.Join(watched.Close(), writer.Close(), os.Remove(s.here+"/manifest")))
	}
}

// A stat of a directory makes the mount look up its likely subdirectory early. That
// answer must not outlive the stat.
func pathsFollowDirectoriesThatMove(s scene) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	parent := s.open(s.there, os.O_RDONLY)
	for round := range 10 {
		s.check(os.Mkdir(s.here+"/latest", 0o755))
		var want, got unix.Stat_t
		s.check(unix.Stat(s.here+"/latest", &want))
		s.check(unix.Stat(s.there+"/latest", &got))
		must(parent.Stat())
		s.check(os.Rename(s.here+"/latest", fmt.Sprint(s.here, "/", round)))
		s.wantError(unix.Fstatat(int(parent.Fd()), "latest", &got, 0), syscall.ENOENT)

		s.check(unix.Stat(fmt.Sprint(s.there, "/", round), &got))
		s.check(errors.Join(os.Chmod(s.here, 0o750+fs.FileMode(round%8)), unix.Stat(s.here, &want)))
		s.check(unix.Fstat(int(parent.Fd()), &got))
		if got.Mode != want.Mode || got.Nlink != want.Nlink {
			s.Fatalf("a directory has mode %o and %d links, want %o and %d", got.Mode, got.Nlink, want.Mode, want.Nlink)
		}
	}
}

func filesAreCurrentUnderCachedDirectories(s scene) {
	s.check(os.Mkdir(s.here+"/dir", 0o755))
	s.here += "/dir"
	s.there = mounttest.Start(s, s.binary, s.source(), "-o", "ro,dir-cache=24h").Dir + "/dir"
	openAndStatSeeWhatWasAckedElsewhere(s)
}

func readAheadEndsWhenTheFileChanges(s scene) {
	const step = 64 << 10
	s.write(s.here+"/file", randomBytes(2<<20))
	reader, got := s.open(s.there+"/file", os.O_RDONLY), make([]byte, step)
	for range 4 {
		must(reader.Read(got))
	}
	newer := randomBytes(2 << 20)
	writer := s.open(s.here+"/file", os.O_WRONLY)
	must(writer.Write(newer))
	s.check(writer.Close())

	must(reader.Stat())
	must(reader.Read(got))
	if !bytes.Equal(got, newer[4*step:5*step]) {
		s.Fatal("a read after a stat returns bytes that had been overwritten before it")
	}
}

// randomOperationsMatchALocalFile makes the same calls on a mounted file and on a slice.
func randomOperationsMatchALocalFile(s scene) {
	const operations, maxSize = 400, 5 << 20
	seed := rand.Uint64()
	s.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	file := s.open(s.here+"/file", os.O_RDWR|os.O_CREATE)
	var model []byte
	resize := func(size int) {
		model = append(model, make([]byte, max(0, size-len(model)))...)[:size]
	}
	mapper := s.startMapper(file)
	for operation, end := 0, 0; operation < operations; operation++ {
		offset, size := random.IntN(maxSize), 1+random.IntN(1<<random.IntN(21))
		if random.IntN(2) == 0 && end < maxSize {
			offset = end // Runs are what both caches act on.
		}
		end = offset + size
		got := make([]byte, size)
		want := model[min(offset, len(model)):min(end, len(model))]
		switch kind := random.IntN(20); {
		case kind < 9:
			resize(max(end, len(model)))
			copy(model[offset:], randomBytes(size))
			must(file.WriteAt(model[offset:end], int64(offset)))
		case kind < 16:
			n, _ := file.ReadAt(got, int64(offset))
			if !bytes.Equal(got[:n], want) {
				s.Fatalf("operation %d: a read of %d bytes at %d is wrong", operation, size, offset)
			}
		case kind < 17:
			resize(offset)
			s.check(file.Truncate(int64(offset)))
		case len(want) > 0:
			mapper.mapFirst(len(model))
			matches := bytes.Equal(mapper.load(offset, len(want)), want)
			copy(want, randomBytes(len(want)))
			mapper.store(offset, want)
			mapper.unmap()
			if !matches {
				s.Fatalf("operation %d: a mapping of %d bytes at %d is wrong", operation, len(want), offset)
			}
		}
	}
	s.check(file.Close())
	s.wantContent(s.there+"/file", model)
}

// The kernel appends at the last size that it was told, and each lookup tells it one.
func appendsSurviveLookups(s scene) {
	log := s.open(s.here+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	var want []byte
	for line := range 50 {
		text := fmt.Appendln(nil, "line", line)
		must(log.Write(text))
		want = append(want, text...)
		unix.Access(s.here+"/log", unix.F_OK)
	}
	s.check(log.Close())
	s.wantContent(s.there+"/log", want)
}

func manyWritersShareLittleMemory(s scene) {
	contents := make([][]byte, 12)
	errs := make(chan error)
	for i := range contents {
		contents[i] = randomBytes(2<<20 + i)
		go func() {
			file, err := os.Create(fmt.Sprint(s.here, "/", i))
			for piece := range slices.Chunk(contents[i], 300_000) {
				if err == nil {
					_, err = file.Write(piece)
				}
			}
			errs <- errors.Join(err, file.Close())
		}()
	}
	for range contents {
		s.check(<-errs)
	}
	for i, content := range contents {
		s.wantContent(fmt.Sprint(s.here, "/", i), content)
	}
}

func closeReportsALostWrite(s scene) {
	file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE)
	s.check(os.Remove(s.there + "/file"))
	must(file.Write([]byte("lost")))
	s.wantError(file.Sync(), syscall.ESTALE)
	s.wantError(file.Close(), syscall.ESTALE)
}

func unlinkedFilesStayReadable(s scene) {
	content := randomBytes(100 << 10)
	s.check(os.Mkdir(s.here+"/dir", 0o755))
	for _, name := range []string{"unlinked", "replaced", "replacement"} {
		s.write(s.here+"/dir/"+name, content)
	}
	files := []*os.File{s.open(s.here+"/dir/unlinked", os.O_RDONLY), s.open(s.here+"/dir/replaced", os.O_RDONLY)}
	s.check(os.Remove(s.here + "/dir/unlinked"))
	s.check(os.Rename(s.here+"/dir/replacement", s.here+"/dir/replaced"))
	s.check(os.RemoveAll(s.here + "/dir"))
	if names := s.names(s.here); len(names) > 0 {
		s.Errorf("the mount lists %q", names)
	}
	for _, file := range files {
		got := make([]byte, len(content))
		_, err := file.ReadAt(got, 0)
		s.check(err)
		if links := must(file.Stat()).Sys().(*syscall.Stat_t).Nlink; links != 0 || !bytes.Equal(got, content) {
			s.Errorf("%s has %d links, or the wrong bytes", file.Name(), links)
		}
		s.check(file.Close())
	}
	s.eventually("the closed files are gone", func() bool { return len(s.names(s.there)) == 0 })
}

// Long names make a few hundred entries fill several pages.
func listingsAreComplete(s scene) {
	var want []string
	for i := range 400 {
		want = append(want, fmt.Sprintf("%0250d", i))
		s.check(unix.Mkfifo(filepath.Join(s.here, want[i]), 0o644))
	}
	if got := s.names(s.there); !slices.Equal(got, want) {
		s.Fatalf("listed %d names, which are not the %d that were made", len(got), len(want))
	}
}

func permissionsApply(s scene) {
	const user, group = 1234, 5678
	s.write(s.here+"/file", []byte("secret"))
	s.check(errors.Join(os.Chown(s.here+"/file", 0, group), os.Chmod(s.here+"/file", 0o660)))
	asUser := func(groups ...uint32) error {
		cmd := exec.Command("sh", "-c", `cat "$0" && echo more >>"$0"`, s.there+"/file")
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user, Groups: groups}}
		return cmd.Run()
	}
	if asUser() == nil {
		s.Error("a stranger reads and writes a group's file")
	}
	s.check(asUser(group))
	s.wantContent(s.here+"/file", []byte("secretmore\n"))
}

func exportsApply(s scene) {
	s.write(s.here+"/public", []byte("public"))
	s.check(os.WriteFile(s.here+"/private", nil, 0o600))
	s.check(os.Chmod(s.here, 0o777))
	// By default an export squashes root, and demands a privileged port.
	export := exec.Command(s.binary, "export", "add", s.path, "--network", "127.0.0.0/8", "--read-only", "--cluster", s.Path)
	if out, err := export.CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	dir := mounttest.Start(s, s.binary, s.source()).Dir
	s.wantContent(dir+"/public", []byte("public"))
	_, err := os.Open(dir + "/private")
	s.wantError(err, syscall.EACCES)
	s.wantError(os.Mkdir(dir+"/new", 0o755), syscall.EROFS)
}

func aCacheServesWhatItHas(s scene) {
	content := randomBytes(3 << 20)
	s.write(s.here+"/sample", content)
	dir := mounttest.Start(s, s.binary, s.source(), "-o", "cache=24h").Dir
	s.names(dir)
	s.wantContent(dir+"/sample", content)
	s.check(os.Remove(s.here + "/sample"))
	// Held open or not, the kernel may drop what it has. But it never gives other bytes.
	if got, err := os.ReadFile(dir + "/sample"); err == nil && !bytes.Equal(got, content) {
		s.Error("the cache gives the wrong bytes")
	}
	// What the mount writes itself, it sees.
	for range 3 {
		content = randomBytes(200 << 10)
		s.write(dir+"/own", content)
		s.wantContent(dir+"/own", content)
	}
}

// mount(8) runs a helper by its name, with the options from fstab.
func theHelperMountsInTheBackground(s scene) {
	s.write(s.here+"/file", []byte("content"))
	helper, log, dir := filepath.Join(s.TempDir(), "mount.shoal"), filepath.Join(s.TempDir(), "log"), mounttest.Dir(s)
	s.check(os.Symlink(s.binary, helper))
	options := "ro,_netdev,nofail,x-systemd.automount,wait=2m,log-file=" + log
	if out, err := exec.Command(helper, s.source(), dir, "-n", "-o", options).CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	s.wantContent(dir+"/file", []byte("content"))
	s.wantError(os.Remove(dir+"/file"), syscall.EROFS)
	mounttest.Unmount(dir)
	s.eventually("the mount's process ends", func() bool { return bytes.Contains(must(os.ReadFile(log)), []byte("unmounted")) })
}

func failuresAreExplained(s scene) {
	dir := mounttest.Dir(s)
	for want, args := range map[string][]string{
		"want nfs://HOST:PORT/PATH":    {"host:/path", dir},
		"unknown mount option":         {s.source(), dir, "-o", "vers=4"},
		"mkdir -p":                     {s.source(), dir + "/missing"},
		"the cluster has no directory": {s.source() + "/missing", dir, "--wait", "2m"},
		"no front-end answers":         {"nfs://127.0.0.1:1/", dir, "--wait", "10ms"},
	} {
		out, err := exec.Command(s.binary, append([]string{"mount"}, args...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) {
			s.Errorf("shoal mount %q: %v, %q; want %q", args, err, out, want)
		}
	}
}

func machinesThatAppendInTurnLoseNothing(s scene) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	logs := []*os.File{s.open(s.here+"/log", flags), s.open(s.there+"/log", flags)}
	var want []byte
	for line := range 10 {
		text := fmt.Appendln(nil, "line", line)
		must(logs[line%2].Write(text))
		want = append(want, text...)
	}
	s.check(errors.Join(logs[0].Close(), logs[1].Close()))
	s.wantContent(s.there+"/log", want)
}

func anUnlinkedFileStaysBehindItsDirectory(s scene) {
	s.check(os.Mkdir(s.here+"/private", 0o700))
	s.check(os.Mkdir(s.here+"/private/inner", 0o755))
	s.write(s.here+"/private/inner/token", []byte("secret"))
	file := s.open(s.here+"/private/inner/token", os.O_RDONLY)
	s.check(os.Remove(file.Name()))
	s.write(s.there+"/private/inner/another", nil)
	s.wantError(syscall.Rmdir(s.here+"/private/inner"), syscall.ENOTEMPTY)

	s.check(os.RemoveAll(s.here + "/private"))
	if names := s.names(s.here); len(names) > 0 {
		s.Errorf("the mount lists %q", names)
	}
	for _, name := range s.names(s.there) {
		if mode := must(os.Stat(s.there + "/" + name)).Mode(); mode != fs.ModeDir|0o700 {
			s.Errorf("other machines find %s, with the mode %v", name, mode)
		}
	}
	must(file.Read(make([]byte, len("secret"))))
	s.check(file.Close())
	s.eventually("the directories are gone", func() bool { return len(s.names(s.there)) == 0 })
}

func aListingBringsNoOldNameIntoTheCache(s scene) {
	for i := range 300 {
		s.write(fmt.Sprintf("%s/%03d", s.there, i), nil)
	}
	order := must(s.open(s.there, os.O_RDONLY).Readdirnames(0))
	dir := mounttest.Start(s, s.binary, s.source(), "-o", "cache=1h").Dir
	listing := s.open(dir, os.O_RDONLY)
	must(listing.Readdirnames(1))

	// These are on the page that the mount has read, but the kernel has not been given them.
	replaced, removed := dir+"/"+order[250], dir+"/"+order[251]
	s.write(dir+"/draft", []byte("newer"))
	s.check(errors.Join(os.Rename(dir+"/draft", replaced), os.Remove(removed)))
	time.Sleep(200 * time.Millisecond) // The bug shows only once the kernel has forgotten the old inodes.
	must(listing.Readdirnames(0))

	_, err := os.Stat(removed)
	s.wantError(err, syscall.ENOENT)
	s.wantContent(replaced, []byte("newer"))
}

// cp -p and rsync -t --inplace can leave a file's size and mtime as they were.
func aMappingIsCurrentAfterAStat(s scene) {
	put := func(content string) {
		when := time.Unix(1_700_000_000, 0)
		s.write(s.there+"/file", []byte(content))
		s.check(os.Chtimes(s.there+"/file", when, when))
	}
	put("old")
	file := s.open(s.here+"/file", os.O_RDONLY)
	pages := s.mapFile(file, len("old"))
	want := func(content string) {
		s.Helper()
		if got := pages.load(0, len(content)); string(got) != content {
			s.Errorf("the mapping holds %q, and the file %q", got, content)
		}
	}
	want("old")
	put("new")
	must(os.Stat(s.here + "/file"))
	want("new")
	put("3rd")
	must(file.Stat())
	want("3rd")
}
