package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/mounttest"
)

const aioRead, aioWrite, aioWriteVector = 0, 1, 8

// An aioRequest is Linux's struct iocb.
type aioRequest struct {
	_                    uint64
	_, flags             uint32
	command, _           uint16
	descriptor           uint32
	data                 unsafe.Pointer
	length, offset, _, _ uint64
}

func newAIORequest(command uint16, file *os.File, data []byte, offset uint64, flags uint32) *aioRequest {
	r := &aioRequest{flags: flags, command: command, descriptor: uint32(file.Fd()), data: unsafe.Pointer(&data[0]), length: uint64(len(data)), offset: offset}
	if command == aioWriteVector {
		r.data = unsafe.Pointer(&[]unix.Iovec{{Base: &data[0], Len: 1}, {Base: &data[1], Len: r.length - 1}}[0])
		r.length = 2
	}
	return r
}

// asynchronously makes a transfer as libaio does, and returns its count, or its errno negated.
func (s scene) asynchronously(command uint16, file *os.File, data []byte, offset uint64, flags uint32) int64 {
	s.Helper()
	return s.submit(newAIORequest(command, file, data, offset, flags))
}

// submit makes a batch of transfers, and returns the result of the first.
func (s scene) submit(batch ...*aioRequest) int64 {
	s.Helper()
	var pins runtime.Pinner
	defer pins.Unpin()
	for _, request := range batch {
		pins.Pin(request)
	}
	var queue uintptr
	if _, _, err := unix.Syscall(unix.SYS_IO_SETUP, uintptr(len(batch)), uintptr(unsafe.Pointer(&queue)), 0); err != 0 {
		s.Skipf("this kernel offers no AIO: %v", err)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, queue, 0, 0) // It waits for the others.
	if _, _, err := unix.Syscall(unix.SYS_IO_SUBMIT, queue, uintptr(len(batch)), uintptr(unsafe.Pointer(&batch[0]))); err != 0 {
		s.Fatal(err)
	}
	var event struct{ _, _, result, _ int64 } // struct io_event
	for {
		if _, _, err := unix.Syscall6(unix.SYS_IO_GETEVENTS, queue, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0); err != unix.EINTR {
			return event.result
		}
	}
}

// mountUntracing makes a mount that cannot see in which system call this process is.
func (s scene) mountUntracing(flags ...string) string {
	return s.mountWithout("-sys_ptrace", flags...)
}

// The kernel follows the failure with a truncation to the size that it knows.
func TestAFailedAsynchronousWriteCutsNothingOff(t *testing.T) {
	s, _ := newDistantScene(t)
	untracing := s.mountUntracing()
	unreadable := must(unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	defer unix.Munmap(unreadable)
	for _, here := range []string{s.here, untracing} {
		for offset, data := range map[uint64][]byte{1 << 60: []byte("too far"), 0: unreadable} {
			file := s.open(here+"/file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			s.write(s.there+"/file", []byte("saved"))
			if result := s.asynchronously(aioWrite, file, data, offset, 0); result >= 0 {
				t.Fatalf("the write gives %d", result)
			}
			s.wantContent(s.there+"/file", []byte("saved"))
			s.check(file.Close())
		}

		// A program may ask for just the same. Where it cannot be seen to, it may have to ask twice.
		file := s.open(here+"/file", os.O_WRONLY|os.O_TRUNC)
		s.write(s.there+"/file", []byte("saved"))
		err := file.Truncate(0)
		if err != nil && here == untracing {
			err = file.Truncate(0)
		}
		s.check(errors.Join(err, file.Close()))
		s.wantContent(s.there+"/file", nil)
	}
}

// A mount that may not trace sees AIO as any mount sees io_uring.
func TestAFailedAsynchronousWriteUndoesNoTruncation(t *testing.T) {
	s, _ := newDistantScene(t)
	s.failAfterTruncation([]byte("too far"), 1<<60)
}

func (s scene) failAfterTruncation(data []byte, offset uint64) {
	s.write(s.there+"/file", []byte("saved"))
	file := s.open(s.mountUntracing()+"/file", os.O_WRONLY)
	s.check(os.Truncate(s.there+"/file", 0))
	s.asynchronously(aioWrite, file, data, offset, 0)
	s.wantContent(s.there+"/file", nil)

	must(file.Stat())
	s.check(file.Truncate(5)) // A program may ask for the same, once the kernel has another size.
	s.wantContent(s.there+"/file", make([]byte, 5))
}

func TestEachAsynchronousWriteGoesWhereItsFlagsSay(t *testing.T) {
	s, _ := newDistantScene(t)
	if os.Geteuid() != 0 {
		t.Skip("the mount must be allowed to trace its caller")
	}
	for _, command := range []uint16{aioWrite, aioWriteVector} {
		// These are not watched, so the kernel takes them for empty.
		file := s.open(s.here+"/file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		other := s.open(s.here+"/other", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		s.write(s.there+"/file", []byte("saved there,"))
		s.write(s.there+"/other", []byte("saved there,"))
		s.submit(
			newAIORequest(command, file, []byte("here,"), 0, unix.RWF_APPEND),
			newAIORequest(command, other, []byte("SAVED"), 0, 0),
			newAIORequest(command, file, []byte("SA"), 0, 0),
			newAIORequest(command, file, []byte("again"), 0, unix.RWF_APPEND))
		s.check(errors.Join(file.Close(), other.Close()))
		s.wantContent(s.there+"/file", []byte("SAved there,here,again"))
		s.wantContent(s.there+"/other", []byte("SAVED there,"))

		log := s.open(s.here+"/other", appending)
		if _, err := unix.Pwritev2(int(log.Fd()), [][]byte{[]byte("S")}, 0, unix.RWF_NOAPPEND); err == unix.EOPNOTSUPP {
			continue // Linux has had it since 6.9.
		}
		s.submit(newAIORequest(command, log, []byte("here"), 0, 0), newAIORequest(command, log, []byte("sa"), 0, unix.RWF_NOAPPEND))
		s.check(log.Close())
		s.wantContent(s.there+"/other", []byte("saVED there,here"))
	}
}

func TestAnAsynchronousDirectReadSeesTheGrowthOfItsFile(t *testing.T) {
	s, _ := newDistantScene(t)
	s.followAsynchronously(os.O_RDONLY | unix.O_DIRECT)
}

func (s scene) followAsynchronously(flags int) {
	const block = 4096
	writer := s.open(s.there+"/file", os.O_WRONLY|os.O_CREATE|os.O_SYNC)
	reader := s.open(s.here+"/file", flags)
	must(unix.FcntlInt(reader.Fd(), unix.F_SETFL, unix.O_DIRECT))
	for i := range uint64(10) {
		saved, got := randomBytes(block), make([]byte, block)
		must(writer.Write(saved))
		if result := s.asynchronously(aioRead, reader, got, i*block, 0); !bytes.Equal(got, saved) {
			s.Fatalf("a read of what was just saved gives %d", result)
		}
	}
}

func (s scene) mountWithout(capabilities string, flags ...string) string {
	return mounttest.Start(s, s.binaryUnder("setpriv", "--bounding-set "+capabilities), s.source(), flags...).Dir
}

// binaryUnder returns a script that has another program run shoal.
func (s scene) binaryUnder(program, options string) string {
	s.requireProgram(program)
	wrapper := s.TempDir() + "/shoal"
	// A program that is being written by this process may be busy, since its forks share the descriptor.
	script := "#!/bin/sh\nexec " + program + " " + options + " " + s.binary + ` "$@"`
	s.check(exec.Command("sh", "-c", `echo "$1" >"$0" && chmod +x "$0"`, wrapper, script).Run())
	return wrapper
}

func TestAnAsynchronousDirectReadOfAWritableFileSeesItsGrowth(t *testing.T) {
	s, _ := newDistantScene(t)
	s.followAsynchronously(os.O_RDWR | unix.O_DIRECT)
}

// Such a write fails before it reaches the mount.
func TestAnUntracedWriteFromABadAddressUndoesNoTruncation(t *testing.T) {
	s, _ := newDistantScene(t)
	unreadable := must(unix.Mmap(-1, 0, 4096, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	s.failAfterTruncation(unreadable, 0)
}

// A mount that may not trace sees AIO as any mount sees io_uring. A whole MiB is sent as an unstable write.
func TestAnUntracedWriteWithRWFAppendGoesToTheEndOrFails(t *testing.T) {
	s, _ := newDistantScene(t)
	here := s.mountUntracing()
	for _, record := range [][]byte{[]byte("here"), randomBytes(mib)} {
		for _, size := range []int{mib, mib + 5, 5} {
			name, saved := fmt.Sprint("/", len(record), "-", size), randomBytes(size)
			s.write(s.there+name, make([]byte, mib))
			file := s.open(here+name, os.O_WRONLY)
			s.write(s.there+name, saved)
			count := s.asynchronously(aioWrite, file, record, 0, unix.RWF_APPEND)
			if err := file.Close(); err == nil && count > 0 {
				saved = append(saved, record...)
			} else if size == mib {
				t.Errorf("the end has not moved, but the append gives %d, and close %v", count, err)
			}
			s.wantContent(s.there+name, saved)
		}
	}
}

func TestAnUntracedWriteWithRWFNoAppendGoesToItsOffset(t *testing.T) {
	s, _ := newDistantScene(t)
	s.write(s.there+"/file", []byte("saved"))
	file := s.open(s.mountUntracing()+"/file", appending)
	if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("S")}, 0, unix.RWF_NOAPPEND); err == unix.EOPNOTSUPP {
		t.Skip("needs Linux 6.9")
	}
	s.check(file.Close())
	s.wantContent(s.there+"/file", []byte("Saved"))
}

// A program that saves the file sends the same, and so is refused too.
func TestAnUntracedWriteWithRWFAppendOverwritesNothingAfterOTrunc(t *testing.T) {
	s, _ := newDistantScene(t)
	file := s.open(s.mountUntracing("--cache", "1h")+"/file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	saved := []byte("there")
	s.write(s.there+"/file", saved)
	count := s.asynchronously(aioWrite, file, []byte("here"), 0, unix.RWF_APPEND)
	if file.Close() == nil && count > 0 {
		saved = append(saved, "here"...)
	}
	s.wantContent(s.there+"/file", saved)
}

func TestAnUntracedSaveThatMeetsAnotherIsRefusedAndCanBeRepeated(t *testing.T) {
	s, _ := newDistantScene(t)
	here := s.mountUntracing()
	file := s.open(here+"/config", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	s.write(s.there+"/config", []byte("rank 0"))
	_, err := file.WriteString("RANK 1")
	s.wantError(errors.Join(err, file.Close()), unix.EIO)
	s.wantContent(s.there+"/config", []byte("rank 0"))
	s.write(here+"/config", []byte("RANK 1"))
	s.wantContent(s.there+"/config", []byte("RANK 1"))
}
