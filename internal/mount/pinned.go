package mount

import (
	"bytes"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// For a read that goes round its pages, the kernel pins the caller's buffer, and fills it when the mount
// answers. If that buffer is a mapped page of another file, and is dropped meanwhile, the bytes go into
// a page that belongs to no file. The kernel drops such pages by itself, at each mmap for one.
//
// So a program that has a file of this mount, or of another, mapped for writing reads the files that it then opens
// through the kernel's pages. It copies from those, and a page that has been dropped is faulted in again.

// mapsForWriting is false for a process that the mount may not look at. It may wait for the write-back
// of the process's pages.
func (fs *fileSystem) mapsForWriting(thread uint32) bool {
	if fs.mappableFiles.Load() == 0 {
		return false
	}
	device := fs.device.Load()
	ours := fmt.Appendf(nil, " %02x:%02x ", unix.Major(device), unix.Minor(device))
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", thread))
	for line := range bytes.Lines(mappings) {
		if bytes.Contains(line, []byte(" rw-s ")) && bytes.Contains(line, ours) {
			return true
		}
	}
	return false
}

// mapsRemoteFile is mapsForWriting for any mount of FUSE or NFS, which all drop pages. It is false before Linux 6.11.
func mapsRemoteFile(thread uint32) bool {
	maps, err := unix.Open(fmt.Sprintf("/proc/%d/maps", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(maps)
	var lastMinor uint32
	for m, isFound := nextSharedMapping(maps, 0); isFound; m, isFound = nextSharedMapping(maps, m.end) {
		if m.major != 0 || m.minor == lastMinor {
			continue
		}
		// Of the file systems with no device, those that keep their files in memory have no such entry.
		if unix.Access(fmt.Sprintf("/sys/class/bdi/0:%d", m.minor), unix.F_OK) == nil {
			return true
		}
		lastMinor = m.minor
	}
	return false
}

// A mapping is Linux's struct procmap_query.
type mapping struct {
	size, wanted, from uint64

	_, end       uint64
	_            [4]uint64
	major, minor uint32
	_            [3]uint64
}

// nextSharedMapping finds in /proc/PID/maps the first that is of a file, is writable, and ends beyond
// an address. It finds none before Linux 6.11. To read the whole list at each open would be too slow.
func nextSharedMapping(maps int, address uint64) (m mapping, isFound bool) {
	const procmapQuery = 0xc0686611
	const writable, shared, coveringOrNext, ofFile = 0x02, 0x08, 0x10, 0x20
	m = mapping{size: uint64(unsafe.Sizeof(m)), wanted: writable | shared | coveringOrNext | ofFile, from: address}
	for {
		_, _, err := unix.Syscall(unix.SYS_IOCTL, uintptr(maps), procmapQuery, uintptr(unsafe.Pointer(&m)))
		if err != unix.EINTR {
			return m, err == 0
		}
	}
}
