package mount

import (
	"bytes"
	"os"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A worker can be made during any call, such as a pread. The thread that polls is always made by io_uring_setup.
func TestAThreadOfIOUringIsNotTakenToBeInTheCallThatMadeIt(t *testing.T) {
	const polls = 2
	parameters := [30]uint32{2: polls} // struct io_uring_params
	ring, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		t.Skipf("this kernel offers no io_uring: %v", errno)
	}
	defer unix.Close(int(ring))
	for range 6000 { // It gets its name when it first runs, and shows a call once it is idle.
		threads, _ := os.ReadDir("/proc/self/task")
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			if !bytes.HasPrefix(threadStatus(uint32(thread)), []byte("Name:\tiou-")) {
				continue
			}
			if number, _ := callOf(uint32(thread)); number == unix.SYS_IO_URING_ENTER {
				return
			} else if number != -1 {
				t.Fatalf("it is taken to be in call %d", number)
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Skip("/proc does not show the thread")
}
