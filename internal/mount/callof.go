package mount

import (
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A callFile is an open /proc/PID/syscall. To open one takes longer than to read it, and each step of a walk needs a look.
type callFile struct {
	mu sync.Mutex
	// thread is anyThread while there is no descriptor.
	thread     uint32
	descriptor int
}

// callFiles are by their threads' numbers, modulo its length.
var callFiles [256]callFile

func (f *callFile) close() {
	if f.thread != anyThread {
		unix.Close(f.descriptor)
		f.thread = anyThread
	}
}

// read opens the file afresh if it fails, as it does once its thread has ended, although another may have that number.
func (f *callFile) read(thread uint32, line []byte) (length int, err error) {
	if f.thread == thread {
		if length, err = unix.Pread(f.descriptor, line, 0); err == nil {
			return length, nil
		}
	}
	f.close()
	if f.descriptor, err = unix.Open("/proc/"+strconv.Itoa(int(thread))+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return 0, err
	}
	f.thread = thread
	return unix.Pread(f.descriptor, line, 0)
}

// callOf returns the system call in which a thread waits, or unseenCall if /proc does not tell.
// Most writes pay for it, so it keeps to few system calls itself.
func callOf(thread uint32) (number int, arguments string) {
	const patience = time.Second // for a thread that has sent its request, and is about to sleep
	const quickTries = 2
	if thread == anyThread {
		return unseenCall, ""
	}
	file := &callFiles[int(thread)%len(callFiles)]
	if file.mu.TryLock() {
		defer file.mu.Unlock()
	} else { // A look can wait for its thread, which must hold up no other.
		file = new(callFile)
		defer file.close()
	}
	var line [256]byte
	for start, tries := time.Now(), 0; time.Since(start) < patience; tries++ {
		length, err := file.read(thread, line[:])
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
		// It is running, or waiting for this very core. Go's sleep takes a millisecond, but lets other requests be served.
		if tries < quickTries {
			unix.Nanosleep(&unix.Timespec{Nsec: 1}, nil)
		} else {
			time.Sleep(time.Microsecond * 100)
		}
	}
	return unseenCall, ""
}
