package mount

import (
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// FUSE does not say where in its caller's memory a READ's bytes will go. /proc does, for pinned.go.

// bufferOf returns the places of a READ's first bytes, in order. It returns none if it cannot tell.
func bufferOf(n *node, in *fuse.ReadIn, length int) (places []span) {
	const atPosition = ^uint64(0)
	var descriptor, address, count, start uint64
	number, arguments := callOf(in.Pid)
	_, _ = fmt.Sscan(arguments, &descriptor, &address, &count, &start)
	var whole []span
	switch number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		whole = []span{{address, count}}
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		whole = readArray[span](in.Pid, address, count)
	default:
		return nil
	}
	position, isOfNode := positionOf(n, in.Pid, uint32(descriptor))
	if number == unix.SYS_READ || number == unix.SYS_READV || start == atPosition {
		start = position
	}
	if !isOfNode || in.Offset < start {
		return nil
	}
	// The kernel divides a large call into several READs.
	skip, left := in.Offset-start, uint64(length)
	for _, s := range whole {
		skipped := min(skip, s.length)
		taken := min(left, s.length-skipped)
		if taken > 0 {
			places = append(places, span{s.address + skipped, taken})
		}
		skip -= skipped
		left -= taken
	}
	return places
}

// positionOf returns a descriptor's file position, which stays as it is until a call ends.
func positionOf(n *node, thread, descriptor uint32) (position uint64, isOfNode bool) {
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", thread, descriptor))
	_, err := fmt.Sscanf(string(info), "pos: %d", &position)
	return position, err == nil && string(statusField(info, "ino")) == strconv.FormatUint(n.ino, 10)
}

// A mapping is Linux's struct procmap_query.
type mapping struct {
	size, wanted, from uint64

	start, end, _, _ uint64
	offset, ino      uint64
	major, minor     uint32
	_                [3]uint64
}

// nextSharedMapping finds in /proc/PID/maps the first that is of a file, is writable, and ends beyond
// an address. It finds none before Linux 6.11. To read the whole list for each READ would be too slow.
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
