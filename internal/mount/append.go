package mount

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/mount/writebehind"
	"shoal/internal/nfsclient"
)

// The kernel appends at the size that it last heard of, however long ago that was. So the mount
// ignores that offset, and has the cluster put the bytes at the end. They are durable before the
// call returns: if they waited in write-behind, a later append on another machine could go first.

// isAppend goes by the flags of the call where it can. FUSE passes only those of the open file.
func (fs *fileSystem) isAppend(n *node, in *fuse.WriteIn) bool {
	flags := fs.flagsOfCall(n, in)
	return flags&unix.RWF_APPEND != 0 || (in.Flags&syscall.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0)
}

// append sends bytes that the kernel believes to go at the WRITE's offset. To the kernel's pages they are like another machine's.
func (fs *fileSystem) append(ctx context.Context, n *node, cred *nfsclient.Cred, origin writebehind.Origin, in *fuse.WriteIn, data []byte) error {
	// A program that holds a lock may rely on its position, which the kernel takes from that offset.
	if cred.Lease != (nfsclient.Lease{}) && n.hasMissedTruncation(in.Offset) {
		return errKernelIsLong
	}
	if isThroughPages(in) {
		n.twins.NoteWritten(int64(in.Offset), data) // so that no write-back puts them there
	}
	err := n.writes.Append(ctx, cred, origin, data)
	n.dropReadAhead()
	// It has come through the pages only if it got its flag after the open, and may hold the lock of one.
	if err != nil || isThroughPages(in) || !n.hasPages.Load() {
		return err
	}
	return fs.dropRange(ctx, n, int64(in.Offset), 0)
}

// flagsOfCall returns those of the pwritev2 or io_submit that a WRITE comes from, or 0 for any other call.
func (fs *fileSystem) flagsOfCall(n *node, in *fuse.WriteIn) (flags uint64) {
	var other, count, list uint64
	switch number, arguments := callOf(in.Pid); number {
	case unix.SYS_PWRITEV2:
		_, _ = fmt.Sscan(arguments, &other, &other, &other, &other, &other, &flags)
	case unix.SYS_IO_SUBMIT:
		_, _ = fmt.Sscan(arguments, &other, &count, &list)
		flags = fs.flagsOfBatch(n, in, count, list)
	}
	return flags
}

// callOf returns the system call in which a thread waits, or -1 if /proc does not tell.
// Every write pays for it, so it keeps to few system calls itself.
func callOf(thread uint32) (number int, arguments string) {
	const patience = time.Second // for a thread that has sent its request, and is about to sleep
	file, err := unix.Open("/proc/"+strconv.Itoa(int(thread))+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, ""
	}
	defer unix.Close(file)
	var line [256]byte
	for start := time.Now(); time.Since(start) < patience; {
		length, err := unix.Pread(file, line[:], 0)
		if err != nil {
			break
		}
		first, arguments, _ := strings.Cut(string(line[:length]), " ")
		// A thread of io_uring shows, all its life, the call in which it was made. But it has no stack pointer or program counter.
		if strings.HasSuffix(arguments, " 0x0 0x0\n") && first != "-1" {
			return unix.SYS_IO_URING_ENTER, ""
		}
		if number, err := strconv.Atoi(first); err == nil {
			return number, arguments
		}
		unix.Nanosleep(&unix.Timespec{Nsec: 1}, nil) // It is running, or waiting for this very core.
	}
	return -1, ""
}
