package mount

import "testing"

func TestSeeksFindTheDataAndTheHolesOfASparseFile(t *testing.T) {
	s, _ := newDistantScene(t)
	s.runPython(`
import errno
def runs(path):
    file, found, at = os.open(path, os.O_RDONLY), [], 0
    try:
        while True:
            start = os.lseek(file, at, os.SEEK_DATA)
            at = os.lseek(file, start, os.SEEK_HOLE)
            found.append((start, at))
    except OSError as error: assert error.errno == errno.ENXIO
    return found
written = [(0, 3), (5000, 5001), (3 << 20, 9 << 20), (1 << 39, (1 << 39) + 7)]
file = os.open(here, os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 1 << 40)
for start, end in written: os.pwrite(file, b"x" * (end - start), start)
assert runs(here) == written, runs(here)

mapped(file, 1 << 20)[500000] = b"s"
assert any(start <= 500000 < end for start, end in runs(here)), "a store is taken for a hole"
`)
}
