package mount

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestALinkedAppendOfIOUringOverwritesNothing(t *testing.T) {
	s, _ := newDistantScene(t)
	for _, call := range []string{
		`os.write(sink, bytes(16))`,
		`os.pwritev(sink, [bytes(16)], -1, os.RWF_SYNC)`,
		`os.sendfile(sink, os.open("/proc/self/exe", os.O_RDONLY), 0, 16)`,
	} {
		s.appendOnTheWayOutOf(call, `source, sink = os.pipe()`)
	}
}

func TestALinkedAppendOfIOUringOverwritesNothingAfterAWriteToItsOwnFile(t *testing.T) {
	s, _ := newDistantScene(t)
	s.appendOnTheWayOutOf(`os.write(file, b"s")`, `
libc, IN_MODIFY = ctypes.CDLL(None), 2
source = libc.inotify_init1(os.O_NONBLOCK)
assert libc.inotify_add_watch(source, here.encode(), IN_MODIFY) > 0`)
}

// appendOnTheWayOutOf links an append to a read of 16 bytes from the descriptor source, which openSource sets.
// The call makes that readable. So the program's own thread makes the append, before the call returns.
func (s scene) appendOnTheWayOutOf(call, openSource string) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 0, 0, 0); errno != unix.EFAULT {
		s.Skip("needs io_uring")
	}
	s.runPython(`
import ctypes, mmap, struct
SETUP, ENTER, READ, WRITE, LINK, ENTRIES = 425, 426, 22, 23, 4, 0x10000000
syscall = ctypes.CDLL(None).syscall
parameters, record, event = map(ctypes.create_string_buffer, (120, b"here", 16))
ring = syscall(SETUP, 2, parameters)
tail, array = struct.unpack_from("44xI16xI", parameters)
queue, entries = mmap.mmap(ring, array + 8), mmap.mmap(ring, 128, offset=ENTRIES)

write(there, b"")
file = os.open(here, os.O_WRONLY | os.O_DIRECT | os.O_NONBLOCK)
` + openSource + `
entry = struct.Struct("BBxxi8xQII32x").pack
entries[:] = entry(READ, LINK, source, ctypes.addressof(event), 16, 0) + entry(WRITE, 0, file, ctypes.addressof(record), 4, os.RWF_APPEND)
struct.pack_into("II", queue, array, 0, 1)
struct.pack_into("I", queue, tail, 2)
assert syscall(ENTER, ring, 2, 0, 0, None, None) == 2
write(there, b"saved")
` + call + `
syscall(ENTER, ring, 0, 2, 1, None, None)
try: os.close(file)
except OSError: pass
assert read(there).startswith(b"saved"), f"the file holds {read(there)}"
`)
}
