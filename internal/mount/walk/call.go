package walk

import (
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Purpose is what a system call does with the last name of its path.
type Purpose uint8

const (
	// Unknown is for a call that has no path, or cannot be seen.
	Unknown Purpose = iota
	// Inspect is for a call that asks for the attributes of what it finds, or checks rights by them.
	Inspect
	// Create is for an open with O_CREAT.
	Create
	// Unlink is for the removal of anything but a directory.
	Unlink
	// Pass is for any other call. It may end as soon as it has looked the name up.
	Pass
)

// A Call is a system call by path. Two that differ are not the same call, but two that are equal may be a loop's.
type Call struct {
	Purpose Purpose
	// Base is the descriptor at which a relative Path starts, or AT_FDCWD.
	Base int32
	// SecondPath is the new name of a rename.
	Path, SecondPath string
	// Flags are those of an open or an unlinkat.
	Flags uint32

	number    int
	registers string
}

// A signature says which arguments of a system call are what. They count from 1, and 0 means none.
type signature struct {
	purpose                       Purpose
	base, path, secondPath, flags int
	isOpen                        bool
}

var signatures = func() map[int]signature {
	all := map[int]signature{
		unix.SYS_OPENAT:     {purpose: Inspect, base: 1, path: 2, flags: 3, isOpen: true},
		unix.SYS_NEWFSTATAT: {purpose: Inspect, base: 1, path: 2},
		unix.SYS_STATX:      {purpose: Inspect, base: 1, path: 2},
		unix.SYS_FACCESSAT:  {purpose: Inspect, base: 1, path: 2},
		unix.SYS_FACCESSAT2: {purpose: Inspect, base: 1, path: 2},
		unix.SYS_UNLINKAT:   {purpose: Unlink, base: 1, path: 2, flags: 3},
		unix.SYS_MKDIRAT:    {purpose: Pass, base: 1, path: 2},
		unix.SYS_READLINKAT: {purpose: Pass, base: 1, path: 2},
		unix.SYS_FCHMODAT:   {purpose: Pass, base: 1, path: 2},
		unix.SYS_FCHOWNAT:   {purpose: Pass, base: 1, path: 2},
		unix.SYS_UTIMENSAT:  {purpose: Pass, base: 1, path: 2},
		unix.SYS_GETXATTR:   {purpose: Pass, path: 1},
		unix.SYS_LGETXATTR:  {purpose: Pass, path: 1},
		unix.SYS_RENAMEAT:   {purpose: Pass, base: 1, path: 2, secondPath: 4},
		unix.SYS_RENAMEAT2:  {purpose: Pass, base: 1, path: 2, secondPath: 4},
	}
	if runtime.GOARCH == "amd64" { // Only it has these older forms.
		const open, stat, lstat, access, rename, mkdir, rmdir, unlink, readlink, chmod = 2, 4, 6, 21, 82, 83, 84, 87, 89, 90
		all[open] = signature{purpose: Inspect, path: 1, flags: 2, isOpen: true}
		all[rename] = signature{purpose: Pass, path: 1, secondPath: 2}
		all[unlink] = signature{purpose: Unlink, path: 1}
		for _, number := range []int{stat, lstat, access} {
			all[number] = signature{purpose: Inspect, path: 1}
		}
		for _, number := range []int{mkdir, rmdir, readlink, chmod} {
			all[number] = signature{purpose: Pass, path: 1}
		}
	}
	return all
}()

// ParseCall is given a line of /proc/PID/syscall, as its number and the rest. stringAt reads
// the caller's memory, and returns "" if it cannot. The result is zero unless the call has a path.
func ParseCall(number int, registers string, stringAt func(address uint64) string) Call {
	s, hasPath := signatures[number]
	if !hasPath {
		return Call{}
	}
	arguments, areParsed := ParseArguments(registers)
	if !areParsed {
		return Call{}
	}
	c := Call{Purpose: s.purpose, Base: unix.AT_FDCWD, Path: stringAt(arguments[s.path]), number: number, registers: registers}
	if s.base != 0 {
		c.Base = int32(arguments[s.base])
	}
	if s.secondPath != 0 {
		c.SecondPath = stringAt(arguments[s.secondPath])
	}
	c.Flags = uint32(arguments[s.flags])
	switch {
	case c.Path == "" || (s.isOpen && c.Flags&unix.O_PATH != 0):
		return Call{}
	case !isPlainName(lastNameOf(c.Path)) || (s.purpose == Unlink && c.Flags != 0):
		c.Purpose = Pass
	case s.isOpen && c.Flags&unix.O_CREAT != 0:
		c.Purpose = Create
	}
	return c
}

// ParseArguments is given the rest of a line of /proc/PID/syscall. They count from 1.
func ParseArguments(registers string) (arguments [7]uint64, areParsed bool) {
	for i := 1; i < len(arguments); i++ {
		var field string
		field, registers, _ = strings.Cut(registers, " ")
		value, err := strconv.ParseUint(field, 0, 64)
		if err != nil {
			return [7]uint64{}, false
		}
		arguments[i] = value
	}
	return arguments, true
}

func lastNameOf(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }

func isPlainName(name string) bool { return name != "" && name != "." && name != ".." }

// checksBeforeCreate counts those of the path's last directory: one for each name in it, of which "." is one too, and one under the lock.
func (c Call) checksBeforeCreate() int {
	checks := 2
	names := strings.Split(c.Path, "/")
	for _, name := range slices.Backward(names[:len(names)-1]) {
		if name == "." {
			checks++
		} else if name != "" {
			break
		}
	}
	return checks
}

// mayEndAt reports whether the call may return as soon as it has looked up a name.
func (c Call) mayEndAt(name string) bool {
	if c.Purpose == Inspect {
		return false
	}
	endsWithName := func(path string) bool { return lastNameOf(strings.TrimRight(path, "/")) == name }
	return endsWithName(c.Path) || endsWithName(c.SecondPath)
}
