package mount

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel makes the writes of an io_submit one after another, before that call returns. Their
// flags are still in the caller's memory, but nothing says which of them a WRITE belongs to.
// So one is taken for an append only if it lies within no write to an offset.

// maxVectors is as many pieces of memory as one system call takes. A larger batch is not looked at.
const maxVectors = 1024

// An aioRequest is Linux's struct iocb, on a little-endian machine.
type aioRequest struct {
	_          uint64
	_, flags   uint32
	command, _ uint16
	descriptor uint32
	// For aioWriteVector, buffer and length are those of an array of spans.
	buffer, length, offset uint64
	_, _                   uint64
}

const aioWrite, aioWriteVector = 1, 8

// A span is a piece of another process's memory, and is laid out as struct iovec.
type span struct{ _, length uint64 }

// flagsOfBatch returns RWF_APPEND or RWF_NOAPPEND if a WRITE has that flag, or else 0.
func (fs *fileSystem) flagsOfBatch(n *node, in *fuse.WriteIn, count, list uint64) (flags uint64, areKnown bool) {
	requests := readBatch(in.Pid, count, list)
	if !slices.ContainsFunc(requests, func(r aioRequest) bool { return r.flags&(unix.RWF_APPEND|unix.RWF_NOAPPEND) != 0 }) {
		return 0, slices.ContainsFunc(requests, func(r aioRequest) bool { return fs.mayComeFrom(n, in, r.descriptor) })
	}
	var hasAppend, isAtOffset bool
	for _, r := range requests {
		if r.command != aioWrite && r.command != aioWriteVector {
			continue
		}
		appends := r.flags&unix.RWF_APPEND != 0
		if (appends && hasAppend) || (!appends && !r.covers(in)) {
			continue
		}
		if !fs.leadsTo(n, fmt.Sprintf("/proc/%d/fd/%d", in.Pid, r.descriptor)) {
			continue
		}
		if r.flags&unix.RWF_NOAPPEND != 0 {
			return unix.RWF_NOAPPEND, true
		}
		hasAppend = hasAppend || appends
		isAtOffset = isAtOffset || !appends
	}
	if hasAppend && !isAtOffset {
		return unix.RWF_APPEND, true
	}
	return 0, !hasAppend
}

// leadsTo has the kernel ask no file system.
func (fs *fileSystem) leadsTo(n *node, path string) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return err == nil && stat.Ino == n.ino && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == fs.device.Load()
}

func (r aioRequest) covers(in *fuse.WriteIn) bool {
	if in.Offset < r.offset {
		return false
	}
	length := r.length
	if r.command == aioWriteVector {
		length = 0
		for _, s := range readArray[span](in.Pid, r.buffer, r.length) {
			length += s.length
		}
	}
	return in.Offset+uint64(in.Size) <= r.offset+length
}

// readBatch returns all the requests of an io_submit, or none.
func readBatch(thread uint32, count, list uint64) []aioRequest {
	var places []unix.RemoteIovec
	for _, address := range readArray[uintptr](thread, list, count) {
		places = append(places, unix.RemoteIovec{Base: address, Len: int(unsafe.Sizeof(aioRequest{}))})
	}
	return readMemory[aioRequest](thread, len(places), places)
}

// readArray returns nil for one that cannot be read, or is longer than maxVectors.
func readArray[T any](thread uint32, address, count uint64) []T {
	if count > maxVectors {
		return nil
	}
	size := int(count) * int(unsafe.Sizeof(*new(T)))
	return readMemory[T](thread, int(count), []unix.RemoteIovec{{Base: uintptr(address), Len: size}})
}

// readMemory returns nil unless it can read all the values, which must hold no pointers.
func readMemory[T any](thread uint32, count int, places []unix.RemoteIovec) []T {
	if count == 0 {
		return nil
	}
	values := make([]T, count)
	size := count * int(unsafe.Sizeof(values[0]))
	into := unix.Iovec{Base: (*byte)(unsafe.Pointer(&values[0]))}
	into.SetLen(size)
	if got, _ := unix.ProcessVMReadv(int(thread), []unix.Iovec{into}, places, 0); got != size {
		return nil
	}
	return values
}
