package enclosure

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"shoal/internal/bufpool"
)

// A buffer is pooled memory. From blockSize up, it is aligned for direct I/O.
type buffer struct {
	bytes []byte
}

const (
	minBuffer = 256
	maxBuffer = 1 << 30
	// A disk is quicker with a large transfer whose memory is in few pieces.
	minContiguous = 256 << 10
	hugePage      = 2 << 20
)

var buffers = bufpool.New(bufpool.PowersOfTwo(minBuffer, maxBuffer), func(size int) *buffer {
	b := &buffer{bytes: allocateAligned(size)}
	if size >= minContiguous {
		preferHugePages(b.bytes)
	}
	return b
})

// getBuffer returns n > 0 bytes of any content.
func getBuffer(n int) *buffer {
	b := buffers.Get(n)
	b.bytes = b.bytes[:n]
	return b
}

func allocateAligned(n int) []byte {
	misalignment := func(b []byte) int { return int(-uintptr(unsafe.Pointer(&b[0])) % blockSize) }
	// The allocator aligns powers of two, though it does not promise to.
	if b := make([]byte, n); n < blockSize || misalignment(b) == 0 {
		return b
	}
	b := make([]byte, n+blockSize)
	return b[misalignment(b):][:n:n]
}

// preferHugePages asks for them under b and its neighbours in the heap, whether
// or not those have been touched. It is only advice.
func preferHugePages(b []byte) {
	start := uintptr(unsafe.Pointer(&b[0]))
	from, to := start&^(hugePage-1), (start+uintptr(len(b))+hugePage-1)&^(hugePage-1)
	for _, advice := range [...]uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
		unix.Syscall(unix.SYS_MADVISE, from, to-from, advice)
	}
}

// release gives b back. It may be nil.
func (b *buffer) release() {
	if b != nil {
		buffers.Put(cap(b.bytes), b)
	}
}
