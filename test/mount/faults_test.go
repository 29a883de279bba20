package mount

import "testing"

// mincore counts only the pages that the mount has filled. The scans and the stores then meet those that it has refused.
func TestRandomFaultsReadFewPagesAndLeaveTheRestReadable(t *testing.T) {
	onOldAndNewLinux(t, `
import random
random.seed(1)
size, page = 64 << 20, 4096
marks = random.sample(range(0, size, page), 40)
with open(there, "wb") as file:
    file.truncate(size)
    for at in marks: os.pwrite(file.fileno(), b"x", at)
file = os.open(here, os.O_RDWR)
pages = mapped(file, size)
assert all(pages[at] == b"x" for at in marks)
are_filled = ctypes.create_string_buffer(size // page)
assert libc.mincore(pages, ctypes.c_size_t(size), are_filled) == 0
filled = sum(are_filled.raw) * page
assert filled < size // 16, f"{filled} bytes have been read"
for at in marks[-3:]:
    assert os.pread(file, 20 * page, at).rstrip(b"\0") == b"x"
    pages[at - page] = b"y"
msync(pages)
with open(there, "rb") as saved:
    assert all(os.pread(saved.fileno(), 1, at - page) == b"y" for at in marks[-3:])
`)
}
