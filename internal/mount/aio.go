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
	// For a vector, buffer and length are those of an array of spans.
	buffer, length, offset uint64
	_, _                   uint64
}

const aioRead, aioWrite, aioReadVector, aioWriteVector = 0, 1, 7, 8

// A span is a piece of another process's memory, and is laid out as struct iovec.
type span struct{ address, length uint64 }

func (s span) overlaps(other span) bool {
	return s.address < other.address+other.length && other.address < s.address+s.length
}

func (r aioRequest) buffers(thread uint32) []span {
	if r.command == aioReadVector || r.command == aioWriteVector {
		return readArray[span](thread, r.buffer, r.length)
	}
	return []span{{r.buffer, r.length}}
}

// readBuffersOfBatch returns those that the reads of an io_submit are to fill.
func readBuffersOfBatch(thread uint32, count, list uint64) (buffers []span) {
	for _, r := range readBatch(thread, count, list) {
		if r.command == aioRead || r.command == aioReadVector {
			buffers = append(buffers, r.buffers(thread)...)
		}
	}
	return buffers
}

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

func (fs *fileSystem) leadsTo(n *node, path string) bool {
	ino, isOwn := fs.inodeAt(path)
	return isOwn && ino == n.ino
}

// inodeAt has the kernel ask no file system. isOwn says that the path leads into this mount.
func (fs *fileSystem) inodeAt(path string) (ino uint64, isOwn bool) {
	return fs.inodeOf(unix.AT_FDCWD, path)
}

// inodeOf is inodeAt for a path from a descriptor, which may be empty.
func (fs *fileSystem) inodeOf(descriptor int, path string) (ino uint64, isOwn bool) {
	var stat unix.Statx_t
	err := unix.Statx(descriptor, path, unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return stat.Ino, err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == fs.device.Load()
}

func (r aioRequest) covers(in *fuse.WriteIn) bool {
	if in.Offset < r.offset {
		return false
	}
	var length uint64
	for _, s := range r.buffers(in.Pid) {
		length += s.length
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
