package walk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

const root ID = 1

// A machine plays Linux's part for one thread. Every directory has the subdirectories a and b, and the file f.
// The mount is at /mnt.
type machine struct {
	*testing.T
	walk Walk
	cwd  ID
	// covered is a directory on which another file system is mounted, or 0. A walk that finds it sends no more requests.
	covered ID
	// isClosed says that the caller may change no directory.
	isClosed bool
	// isReadOnly says that the kernel will refuse a create without checking the directory for it.
	isReadOnly bool

	call  Call
	began time.Time
	// walks counts those that the call has begun. Each would cost a question to the cluster.
	walks int
	// wasAtLastName says that the call's last lookup could have gone without one.
	wasAtLastName bool
}

const subdirectoryA, subdirectoryB, file = 1, 2, 3

func childOf(dir ID, name string) ID {
	if digit := map[string]ID{"a": subdirectoryA, "b": subdirectoryB, "f": file}[name]; digit != 0 {
		return dir*4 + digit
	}
	return 0
}

func subdirectoryOf(dir ID, name string) ID {
	if name == "f" {
		return 0
	}
	return childOf(dir, name)
}

func (m *machine) check(id ID) {
	time.Sleep(time.Millisecond)
	if !m.walk.Check(id, m.call) {
		m.walks++
	}
	if m.walk.Began.Before(m.began) {
		m.Fatalf("%+v: the check of %d is answered by what was asked for %v before the call", m.call, id, m.began.Sub(m.walk.Began))
	}
	if !m.isClosed && id%4 != file {
		m.walk.NoteMayChange()
	}
}

func (m *machine) lookUp(dir ID, name string, isLast bool) ID {
	prefix, start, isSplit := m.walk.Split(m.walk.Call.Path)
	isProven := m.walk.MayChangeIn(dir, name) && isSplit && ((prefix == "/mnt/" && start == root) || ((prefix == "" || prefix == "./") && start == m.cwd))
	if isProven && (!isLast || (m.isReadOnly && m.call.Purpose == Create)) {
		m.Fatalf("%+v: %s in %d is taken for the last name", m.call, name, dir)
	}
	m.wasAtLastName = isProven
	found := childOf(dir, name)
	m.walk.NoteLookup(dir, name, found)
	return found
}

// run sends the requests of one system call. Equal calls have equal registers, as in a loop.
func (m *machine) run(number int, flags uint32, path string) {
	time.Sleep(time.Millisecond)
	m.call = ParseCall(number, fmt.Sprintf("0xffffff9c 0x1000 %#x 0x0 0x0 0x0 0x7ffc 0x4010", flags), func(uint64) string { return path })
	m.began, m.walks, m.wasAtLastName = time.Now(), 0, false
	dir := m.cwd
	if rest, isAbsolute := strings.CutPrefix(path, "/mnt/"); isAbsolute {
		dir, path = root, rest
	}
	creates := number == unix.SYS_OPENAT && flags&unix.O_CREAT != 0
	names := strings.Split(path, "/")
	for i, name := range names {
		isLast, parent := i == len(names)-1, dir
		m.check(dir)
		switch {
		case name == ".":
		case name == "..":
			dir = max(dir/4, root)
		default:
			if isLast && creates && childOf(dir, name) == 0 && !m.isReadOnly {
				m.check(dir)
			}
			dir = m.lookUp(dir, name, isLast)
		}
		if dir == 0 || (dir == m.covered && dir != parent) || (!isLast && dir%4 == file) {
			return
		}
		if isLast && number == unix.SYS_UNLINKAT && isPlainName(name) {
			m.check(parent)
		}
	}
	isRefusedAtOnce := creates && dir%4 != file
	if number == unix.SYS_NEWFSTATAT || (number == unix.SYS_OPENAT && flags&unix.O_PATH == 0 && !isRefusedAtOnce) {
		m.check(dir)
	}
}

// fstat is a call without a path.
func (m *machine) fstat(id ID) {
	time.Sleep(time.Millisecond)
	m.call, m.began = Call{}, time.Now()
	m.check(id)
}

func TestNoRequestIsAnsweredByWhatWasAskedBeforeItsCall(t *testing.T) {
	calls := []struct {
		number int
		flags  uint32
	}{
		{unix.SYS_NEWFSTATAT, 0}, {unix.SYS_OPENAT, 0}, {unix.SYS_OPENAT, unix.O_PATH}, {unix.SYS_OPENAT, unix.O_CREAT | unix.O_WRONLY},
		{unix.SYS_UNLINKAT, 0}, {unix.SYS_UNLINKAT, unix.AT_REMOVEDIR}, {unix.SYS_MKDIRAT, 0}, {unix.SYS_READLINKAT, 0},
	}
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Log("seed", seed)
				}
			}()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(names ...string) string { return names[random.IntN(len(names))] }
			m := &machine{T: t, cwd: root}
			if random.IntN(2) == 0 {
				m.covered = childOf(childOf(root, "a"), pick("a", "b"))
			}
			for range 100 {
				path := pick("", "", "/mnt/")
				for range random.IntN(4) {
					path += pick("a", "a", "b", ".", "..") + "/"
				}
				path += pick("a", "b", "f", "new", ".")
				call := calls[random.IntN(len(calls))]
				for range 1 + random.IntN(3) {
					m.isClosed = random.IntN(4) == 0
					m.isReadOnly = random.IntN(4) == 0
					m.run(call.number, call.flags, path)
				}
				if random.IntN(2) == 0 {
					m.fstat(max(m.walk.next, root)) // the worst that could follow
				}
				if random.IntN(4) == 0 {
					m.cwd = childOf(childOf(root, pick("a", "b")), pick("a", "b"))
					m.fstat(m.cwd) // as chdir does
				}
			}
		})
	}
}

func TestACallIsOneWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{T: t, cwd: root}
		for _, dir := range []string{"", "a/", "/mnt/", "/mnt/a/b/a/b/"} {
			for _, c := range []struct {
				number       int
				flags        uint32
				name         string
				sparesLookup bool
			}{
				{unix.SYS_NEWFSTATAT, 0, "f", false},
				{unix.SYS_NEWFSTATAT, 0, "a", false},
				{unix.SYS_OPENAT, 0, "f", false},
				{unix.SYS_OPENAT, unix.O_CREAT | unix.O_WRONLY, "new", true},
				{unix.SYS_UNLINKAT, 0, "f", true},
			} {
				m.run(c.number, c.flags, dir+c.name)
				if m.walks != 1 || m.wasAtLastName != c.sparesLookup {
					t.Errorf("%+v takes %d walks, and its last name is told: %v", m.call, m.walks, m.wasAtLastName)
				}
			}
		}
	})
}

func TestACreateOfDotSlashANameIsOneWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &machine{T: t, cwd: root}
		if m.run(unix.SYS_OPENAT, unix.O_CREAT|unix.O_WRONLY, "./new"); m.walks != 1 || !m.wasAtLastName {
			t.Errorf("it takes %d walks, and its last name is told: %v", m.walks, m.wasAtLastName)
		}
	})
}

func TestTheDirectoriesAheadAreThoseOfThePath(t *testing.T) {
	a := childOf(root, "a")
	for path, want := range map[string][]ID{
		"/mnt/a/b/f":     {a, childOf(a, "b")},
		"/b/mnt//a/./b":  {a, childOf(a, "b")},
		"a/unknown/f":    {a},
		"/mnt/unknown/f": nil,
	} {
		var w Walk
		w.Check(root, Call{Purpose: Inspect, Path: path})
		if got := w.Ahead(subdirectoryOf); !slices.Equal(got, want) {
			t.Errorf("%s leads through %v, want %v", path, got, want)
		}
	}
}

func TestAWalkOutlastsThoseOfManyOtherThreads(t *testing.T) {
	var all Threads
	for thread := range uint32(10 * maxThreads) {
		all.Put(thread, &Walk{Call: Call{Purpose: Inspect}})
		if earlier := thread - min(thread, maxThreads/2-1); all.Take(earlier).Call.Purpose != Inspect && earlier != 0 {
			t.Fatalf("the walk of thread %d is forgotten by that of %d", earlier, thread)
		}
	}
	if kept := len(all.recent) + len(all.older); kept > maxThreads {
		t.Errorf("%d walks are kept", kept)
	}
}
