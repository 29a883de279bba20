package enclosure

import (
	"math/bits"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A buffer is pooled memory. From blockSize up, it is aligned for direct I/O.
type buffer struct {
	bytes []byte
	class int // log2 of its capacity
}

const (
	minBufferClass = 8
	// A disk is quicker with a large transfer whose memory is in few pieces.
	minContiguous = 256 << 10
	hugePage      = 2 << 20
)

var bufferPools [32]sync.Pool

// getBuffer returns n > 0 bytes of any content.
func getBuffer(n int) *buffer {
	class := max(bits.Len(uint(n-1)), minBufferClass)
	b, _ := bufferPools[class].Get().(*buffer)
	if b == nil {
		b = &buffer{bytes: allocateAligned(1 << class), class: class}
		if len(b.bytes) >= minContiguous {
			preferHugePages(b.bytes)
		}
	}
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
	return b[misalignment(b):][:n]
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
		bufferPools[b.class].Put(b)
	}
}
