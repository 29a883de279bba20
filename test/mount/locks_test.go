package mount

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/mount/mounttest"
	"shoal/test/testtier"
)

func TestLocks(t *testing.T) {
	mounttest.Require(t)
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	binary := localtest.Binary(t)
	cluster := localtest.Start(t, local.Options{Binary: binary})
	here := mounttest.Start(t, binary, "nfs://"+cluster.File.Frontends[0].NFS+"/").Dir
	there := mounttest.Start(t, binary, "nfs://"+cluster.File.Frontends[1].NFS+"/").Dir

	// A child has copies of this process's descriptors until it has started, and closes
	// them. So these take turns.
	for name, test := range map[string]func(scene){
		"EveryKindExcludesEveryOther":   everyKindExcludesEveryOther,
		"RangesAreSplitAndReported":     rangesAreSplitAndReported,
		"LocksCarryTheFilesContents":    locksCarryTheFilesContents,
		"AKilledProcessLeavesNoLock":    aKilledProcessLeavesNoLock,
		"ManyWaitersAllGetTheirTurn":    manyWaitersAllGetTheirTurn,
		"ChangesUnderABrokenLockFail":   changesUnderABrokenLockFail,
		"AnUnlockFlushesTheFilesBeside": anUnlockFlushesTheFilesBeside,

		"AShellHoldsTheLockThatFlockTakes":        aShellHoldsTheLockThatFlockTakes,
		"AnAppendUnderALockTellsWhereItWent":      anAppendUnderALockTellsWhereItWent,
		"TheLastTwoBytesAreLockedApart":           theLastTwoBytesAreLockedApart,
		"ALockMakesACachedFileCurrent":            aLockMakesACachedFileCurrent,
		"ALateReportOfACloseIsWaitedFor":          aLateReportOfACloseIsWaitedFor,
		"AnOwnersNumberMayPassToAnotherOpenFile":  anOwnersNumberMayPassToAnotherOpenFile,
		"AJobThatInheritedAnFlockIsFenced":        aJobThatInheritedAnFlockIsFenced,
		"AJobThatWasDetachedUnderAnFlockIsFenced": aJobThatWasDetachedUnderAnFlockIsFenced,
		"AChildCannotTruncateUnderALostLock":      aChildCannotTruncateUnderALostLock,
		"AnyDescriptorsUnlockFlushesPages":        anyDescriptorsUnlockFlushesPages,
		"AnyUnlockFlushesACachedFilesPages":       anyUnlockFlushesACachedFilesPages,
	} {
		t.Run(name, func(t *testing.T) {
			s := scene{t, cluster, binary, "/" + name, filepath.Join(here, name), filepath.Join(there, name)}
			s.check(os.Mkdir(s.here, 0o755))
			test(s)
		})
	}
}

func TestALockGoesAlthoughItsReleaseWasRefusedForAWhile(t *testing.T) {
	s, network := newLoneDistantScene(t)
	holder, rival := s.open(s.here+"/file", readWrite), s.open(s.there+"/file", readWrite)
	s.check(flock(holder, unix.F_WRLCK, false))
	network.refusesLocks.Store(true)
	s.check(holder.Close())
	s.eventually("the release is refused", func() bool { return network.refusedLocks.Load() > 0 })
	network.refusesLocks.Store(false)
	s.eventually("the lock is free", func() bool { return flock(rival, unix.F_WRLCK, false) == nil })
}

// A project's limit of rate holds a GETATTR back.
func TestALockDoesNotWaitForAGetAttr(t *testing.T) {
	s, network := newLoneDistantScene(t)
	file := s.open(s.here+"/file", readWrite)
	held, release := context.WithTimeout(t.Context(), time.Minute)
	defer release()
	network.beforeGetAttr.Store(new(func() { <-held.Done() }))
	s.check(flock(file, unix.F_WRLCK, false))
	if held.Err() != nil {
		t.Error("the lock was granted only once GETATTRs were let through")
	}
}

// A locker sets one kind of lock on the whole of a file. how is F_RDLCK, F_WRLCK or F_UNLCK.
type locker func(file *os.File, how int16, wait bool) error

func flock(file *os.File, how int16, wait bool) error {
	operation := map[int16]int{unix.F_RDLCK: unix.LOCK_SH, unix.F_WRLCK: unix.LOCK_EX, unix.F_UNLCK: unix.LOCK_UN}[how]
	if !wait {
		operation |= unix.LOCK_NB
	}
	return unix.Flock(int(file.Fd()), operation)
}

func fcntlWith(try, await int) locker {
	return func(file *os.File, how int16, wait bool) error {
		command := try
		if wait {
			command = await
		}
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: how})
	}
}

var lockers = []locker{flock, fcntlWith(unix.F_SETLK, unix.F_SETLKW), fcntlWith(unix.F_OFD_SETLK, unix.F_OFD_SETLKW)}

const readWrite = os.O_RDWR | os.O_CREATE

func everyKindExcludesEveryOther(s scene) {
	for i, first := range lockers {
		for j, second := range lockers {
			name := fmt.Sprint("/", i, j)
			holder, rival := s.open(s.here+name, readWrite), s.open(s.there+name, readWrite)
			s.check(first(holder, unix.F_RDLCK, false))
			s.check(second(rival, unix.F_RDLCK, false))
			s.wantError(second(rival, unix.F_WRLCK, false), syscall.EAGAIN)
			s.check(second(rival, unix.F_UNLCK, false))
			s.check(first(holder, unix.F_WRLCK, false))
			s.wantError(second(rival, unix.F_RDLCK, false), syscall.EAGAIN)

			granted := make(chan error)
			go func() { granted <- second(rival, unix.F_WRLCK, true) }()
			s.check(holder.Close())
			s.check(<-granted)
		}
	}
}

func rangesAreSplitAndReported(s scene) {
	holder, rival := s.open(s.here+"/file", readWrite), s.open(s.there+"/file", readWrite)
	s.check(unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: 10}))
	s.check(unix.FcntlFlock(holder.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Start: 20, Len: 10}))
	for asked, want := range map[unix.Flock_t]unix.Flock_t{
		{Type: unix.F_RDLCK, Len: 11}:            {Type: unix.F_WRLCK, Start: 10, Len: 10},
		{Type: unix.F_RDLCK, Start: 20}:          {Type: unix.F_WRLCK, Start: 30},
		{Type: unix.F_WRLCK, Start: 20, Len: 10}: {Type: unix.F_UNLCK, Start: 20, Len: 10},
	} {
		got := asked
		s.check(unix.FcntlFlock(rival.Fd(), unix.F_GETLK, &got))
		if got != want {
			s.Errorf("asked about %+v, and got %+v", asked, got)
		}
	}
	// Closing any descriptor of the file releases the process's locks on it.
	s.check(s.open(s.here+"/file", os.O_RDONLY).Close())
	s.check(flock(rival, unix.F_WRLCK, false))
}

// Nothing but the locks makes these writers see each other's bytes, since no file is closed.
func locksCarryTheFilesContents(s scene) {
	const rounds, digits = 25, 8
	increment := func(bytes []byte) { copy(bytes, fmt.Sprintf("%08d", must(strconv.Atoi(string(bytes)))+1)) }
	for name, change := range map[string]func(file *os.File) func(){
		"written": func(file *os.File) func() {
			return func() {
				count := make([]byte, digits)
				must(file.ReadAt(count, 0))
				increment(count)
				must(file.WriteAt(count, 0))
			}
		},
		"mapped": func(file *os.File) func() {
			pages := s.mapFile(file, digits)
			return func() {
				count := pages.load(0, digits)
				increment(count)
				pages.store(0, count)
			}
		},
		"appended": func(file *os.File) func() {
			must(unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_APPEND))
			return func() { must(file.WriteString("+")) }
		},
	} {
		s.write(s.here+"/"+name, []byte("00000000"))
		var writers sync.WaitGroup
		for i, dir := range []string{s.here, s.there} {
			file := s.open(dir+"/"+name, os.O_RDWR)
			step := change(file)
			writers.Go(func() {
				for round := range rounds {
					set := lockers[(round+i)%len(lockers)]
					must(0, set(file, unix.F_WRLCK, true))
					step()
					must(0, set(file, unix.F_UNLCK, false))
				}
			})
		}
		writers.Wait()
		got := string(must(os.ReadFile(s.here + "/" + name)))
		if got != fmt.Sprintf("%08d", 2*rounds) && len(got) != digits+2*rounds {
			s.Errorf("%s: %d changes have left %q", name, 2*rounds, got)
		}
	}
}

// They are more than a connection may have calls in flight.
func manyWaitersAllGetTheirTurn(s scene) {
	holder := s.open(s.here+"/file", readWrite)
	s.check(flock(holder, unix.F_WRLCK, false))
	var waiters sync.WaitGroup
	for range 300 {
		file := s.open(s.here+"/file", os.O_RDONLY)
		waiters.Go(func() { must(0, flock(file, unix.F_RDLCK, true)) })
	}
	s.check(flock(holder, unix.F_UNLCK, false))
	waiters.Wait()
	if locks := s.locksOn("/file"); len(locks) != 300 {
		s.Errorf("%d hold the lock", len(locks))
	}
}

func (s scene) locksOn(name string) (locks []struct{ Mode, Via string }) {
	out, err := exec.Command(s.binary, "locks", "list", s.path+name, "--json", "--cluster", s.Path).Output()
	s.check(err)
	s.check(json.Unmarshal(out, &locks))
	return locks
}

func (s scene) breakLocksOn(name string) {
	s.check(exec.Command(s.binary, "locks", "break", s.path+name, "--cluster", s.Path).Run())
}

func (s scene) requireProgram(name string) {
	if _, err := exec.LookPath(name); err != nil {
		s.Skip(err)
	}
}

func aKilledProcessLeavesNoLock(s scene) {
	s.requireProgram("flock")
	start := func(dir string) *exec.Cmd {
		cmd := exec.Command("flock", "--no-fork", dir+"/file", "sleep", "600")
		s.check(cmd.Start())
		s.Cleanup(func() { cmd.Process.Kill() })
		return cmd
	}
	s.write(s.here+"/file", nil)
	holder := start(s.here)
	s.eventually("the lock is held", func() bool { return len(s.locksOn("/file")) == 1 })
	waiter := start(s.there)
	s.locksOn("/file") // Meanwhile the waiter will usually have begun to wait.
	for _, cmd := range []*exec.Cmd{waiter, holder} {
		s.check(cmd.Process.Kill())
		cmd.Wait()
	}
	s.eventually("no lock is left", func() bool { return len(s.locksOn("/file")) == 0 })
}

func changesUnderABrokenLockFail(s scene) {
	s.write(s.here+"/beside", []byte("old"))
	locked, beside := s.open(s.here+"/locked", readWrite), s.open(s.here+"/beside", readWrite)
	s.check(lockers[2](locked, unix.F_WRLCK, false))
	if locks := s.locksOn("/locked"); len(locks) != 1 || locks[0].Mode != "exclusive" || locks[0].Via != "mount" {
		s.Fatalf("got %+v", locks)
	}
	s.breakLocksOn("/locked")
	rival := s.open(s.there+"/locked", readWrite)
	s.check(flock(rival, unix.F_WRLCK, false))
	s.check(flock(rival, unix.F_UNLCK, false))

	for _, file := range []*os.File{locked, beside} {
		file.WriteString("stale")
		s.wantError(file.Sync(), syscall.EIO)
	}
	s.wantError(beside.Truncate(0), syscall.EIO)
	s.wantError(os.Rename(s.here+"/beside", s.here+"/moved"), syscall.EIO)
	s.wantError(lockers[2](locked, unix.F_RDLCK, false), syscall.EIO)
	s.wantContent(s.there+"/locked", nil)
	s.wantContent(s.there+"/beside", []byte("old"))

	// A process that holds no lock is not affected, and nor is this one once it lets go.
	s.check(exec.Command("mkdir", s.here+"/other").Run())
	s.check(lockers[2](locked, unix.F_UNLCK, false))
	s.check(lockers[2](locked, unix.F_WRLCK, false))
	s.write(s.here+"/beside", []byte("new"))
	s.wantContent(s.there+"/beside", []byte("new"))
}

func anUnlockFlushesTheFilesBeside(s scene) {
	locked, beside := s.open(s.here+"/locked", readWrite), s.open(s.here+"/beside", readWrite)
	s.check(flock(locked, unix.F_WRLCK, false))
	must(beside.WriteString("new"))
	s.check(flock(locked, unix.F_UNLCK, false))
	s.wantContent(s.there+"/beside", []byte("new"))
}

// The program flock locks a descriptor that it has inherited, and ends at once.
func aShellHoldsTheLockThatFlockTakes(s scene) {
	s.requireProgram("flock")
	s.write(s.here+"/beside", []byte("old"))
	const script = `exec 9>"$0/locked" && flock 9 && echo held && read broken && mv "$0/beside" "$0/moved"`
	shell := exec.Command("sh", "-c", script, s.here)
	input, output := must(shell.StdinPipe()), must(shell.StdoutPipe())
	defer input.Close()
	s.check(shell.Start())
	must(output.Read(make([]byte, len("held\n"))))
	s.breakLocksOn("/locked")
	must(fmt.Fprintln(input))
	if shell.Wait() == nil {
		s.Error("the script changed a file after it had lost its lock")
	}
	s.wantContent(s.there+"/beside", []byte("old"))
}

func aChildCannotTruncateUnderALostLock(s scene) {
	s.requireProgram("perl")
	s.write(s.here+"/locked", []byte("old"))
	locked := s.open(s.here+"/locked", readWrite)
	s.check(lockers[2](locked, unix.F_WRLCK, false))
	s.breakLocksOn("/locked")
	child := exec.Command("perl", "-e", "truncate STDOUT, 0 or exit $!")
	child.Stdout = locked
	child.Run()
	s.wantError(syscall.Errno(child.ProcessState.ExitCode()), syscall.EIO)
	s.wantContent(s.there+"/locked", []byte("old"))
	s.check(lockers[2](locked, unix.F_UNLCK, false))
}

func anyDescriptorsUnlockFlushesPages(s scene) {
	s.write(s.here+"/file", []byte("old"))
	locked, mapped := s.open(s.here+"/file", os.O_RDONLY), s.open(s.here+"/file", os.O_RDWR)
	pages := s.mapFile(mapped, len("old"))
	s.check(flock(locked, unix.F_WRLCK, false))
	pages.store(0, []byte("new"))
	s.check(flock(locked, unix.F_UNLCK, false))
	s.wantContent(s.there+"/file", []byte("new"))
}

func anyUnlockFlushesACachedFilesPages(s scene) {
	s.here = mounttest.Start(s, s.binary, s.source(), "--cache", "1h").Dir
	anyDescriptorsUnlockFlushesPages(s)
}

func anAppendUnderALockTellsWhereItWent(s scene) {
	const flags, record = os.O_WRONLY | os.O_CREATE | os.O_APPEND, "0123456789"
	logs := []*os.File{s.open(s.here+"/log", flags), s.open(s.there+"/log", flags)}
	for i := range 4 {
		log := logs[i%2]
		s.check(flock(log, unix.F_WRLCK, true))
		must(log.WriteString(record))
		if got, want := must(log.Seek(0, io.SeekCurrent)), int64((i+1)*len(record)); got != want {
			s.Errorf("a record ends at %d, but its writer is told %d", want, got)
		}
		s.check(flock(log, unix.F_UNLCK, false))
	}
}

func theLastTwoBytesAreLockedApart(s scene) {
	for i, dir := range []string{s.here, s.there} {
		oneByte := unix.Flock_t{Type: unix.F_WRLCK, Start: math.MaxInt64 - int64(i), Len: 1}
		s.check(unix.FcntlFlock(s.open(dir+"/file", readWrite).Fd(), unix.F_SETLK, &oneByte))
	}
}

func aLockMakesACachedFileCurrent(s scene) {
	cached := mounttest.Start(s, s.binary, s.source(), "-o", "ro,cache=1h").Dir + "/file"
	writer := s.open(s.there+"/file", readWrite|os.O_SYNC)
	must(writer.WriteString("first"))
	must(os.Stat(cached))
	must(writer.WriteString(", second"))
	must(os.ReadFile(cached)) // This may be stale.

	file := s.open(cached, os.O_RDONLY)
	s.check(flock(file, unix.F_RDLCK, true))
	if got := string(must(io.ReadAll(file))); got != "first, second" {
		s.Errorf("under a lock the file reads as %q", got)
	}
}

// The shell that took the lock lives on, but the job's own parent has ended.
func aJobThatWasDetachedUnderAnFlockIsFenced(s scene) {
	s.requireProgram("flock")
	const script = `exec 9>"$0/locked" 8<&0 && flock 9 &&
		{ ( (read broken <&8; printf stale >"$0/beside") & ) ; echo; } | cat; true`
	shell := exec.Command("sh", "-c", script, s.here)
	input, output := must(shell.StdinPipe()), must(shell.StdoutPipe())
	s.check(shell.Start())
	must(output.Read(make([]byte, 1)))

	s.breakLocksOn("/locked")
	s.check(flock(s.open(s.there+"/locked", readWrite), unix.F_WRLCK, false))
	s.write(s.there+"/beside", []byte("new"))
	must(fmt.Fprintln(input))
	s.check(shell.Wait()) // Its cat ends with the job.
	s.wantContent(s.there+"/beside", []byte("new"))
}

// The shell that took the lock has ended, and has left it to the job that it started.
func aJobThatInheritedAnFlockIsFenced(s scene) {
	s.requireProgram("flock")
	const script = `exec 9>"$0/locked" 8<&0 && flock 9 && { (read broken <&8; printf stale >"$0/beside") & }`
	jobsInput, input, err := os.Pipe()
	s.check(err)
	defer input.Close()
	output, jobsOutput, err := os.Pipe()
	s.check(err)
	defer output.Close()
	shell := exec.Command("sh", "-c", script, s.here)
	shell.Stdin, shell.Stdout, shell.Stderr = jobsInput, jobsOutput, jobsOutput
	s.check(errors.Join(shell.Run(), jobsInput.Close(), jobsOutput.Close()))

	s.breakLocksOn("/locked")
	s.check(flock(s.open(s.there+"/locked", readWrite), unix.F_WRLCK, false))
	s.write(s.there+"/beside", []byte("new"))
	s.write(s.here+"/unrelated", []byte("is not under the lock"))
	must(fmt.Fprintln(input))
	must(io.ReadAll(output))
	s.wantContent(s.there+"/beside", []byte("new"))
}
