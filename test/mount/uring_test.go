package mount

import (
	"testing"

	"golang.org/x/sys/unix"

	"shoal/test/openbug"
)

// The append is linked to a read of a pipe. So the program's own thread makes it, on its way out of a plain write to that pipe.
func TestALinkedAppendOfIOUringOverwritesNothing(t *testing.T) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 0, 0, 0); errno != unix.EFAULT {
		t.Skip("needs io_uring")
	}
	openbug.OnRequest(t, "SWELL1", `the file holds b'here`)
	s, _ := newDistantScene(t)
	s.runPython(`
import ctypes, mmap, struct
SETUP, ENTER, READ, WRITE, LINK, ENTRIES = 425, 426, 22, 23, 4, 0x10000000
syscall = ctypes.CDLL(None).syscall
parameters, record, byte = map(ctypes.create_string_buffer, (120, b"here", 1))
ring = syscall(SETUP, 2, parameters)
tail, array = struct.unpack_from("44xI16xI", parameters)
queue, entries = mmap.mmap(ring, array + 8), mmap.mmap(ring, 128, offset=ENTRIES)

write(there, b"")
file = os.open(here, os.O_WRONLY | os.O_DIRECT | os.O_NONBLOCK)
source, sink = os.pipe()
entry = struct.Struct("BBxxi8xQII32x").pack
entries[:] = entry(READ, LINK, source, ctypes.addressof(byte), 1, 0) + entry(WRITE, 0, file, ctypes.addressof(record), 4, os.RWF_APPEND)
struct.pack_into("II", queue, array, 0, 1)
struct.pack_into("I", queue, tail, 2)
assert syscall(ENTER, ring, 2, 0, 0, None, None) == 2
write(there, b"saved")
os.write(sink, b"!")
syscall(ENTER, ring, 0, 2, 1, None, None)
try: os.close(file)
except OSError: pass
assert read(there).startswith(b"saved"), f"the file holds {read(there)}"
`)
}
