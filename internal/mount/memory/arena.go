package memory

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// skew is where in a page each buffer starts. On some AMD processors the kernel's copy takes twice as long if
	// its target lies a few bytes further into its page than its source does. malloc puts large blocks at byte 16.
	skew = 2048
	// idleLimit is how long an arena that is out of use keeps its memory. The kernel then takes that when it has another use for it.
	// To clear it again for the next checkpoint would cost more than the copies of the bytes do.
	idleLimit = 5 * time.Second
)

// An arena holds a budget's largest buffers in huge pages, from which the kernel copies faster.
// It lies outside Go's heap, and its addresses are never given back.
type arena struct {
	mu    sync.Mutex
	bytes []byte
	// free has the buffers that are not out. The last was used last, so as few as possible are ever touched.
	free      []*Buffer
	idleTimer *time.Timer
}

// newArena returns an empty one if the addresses cannot be had.
func newArena(buffers int) *arena {
	bytes, err := unix.Mmap(-1, 0, skew+buffers*MaxBuffer, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return new(arena)
	}
	_ = unix.Madvise(bytes, unix.MADV_HUGEPAGE) // Small pages are only slower.
	a := &arena{bytes: bytes, free: make([]*Buffer, buffers)}
	for i := range a.free {
		a.free[i] = &Buffer{Bytes: bytes[skew+i*MaxBuffer:][:MaxBuffer:MaxBuffer], arena: a}
	}
	return a
}

// take returns nil if no buffer is free.
func (a *arena) take() *Buffer {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.free) == 0 {
		return nil
	}
	last := len(a.free) - 1
	buffer := a.free[last]
	a.free = a.free[:last]
	return buffer
}

func (a *arena) put(buffer *Buffer) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.free = append(a.free, buffer)
	switch {
	case !a.isIdle():
	case a.idleTimer == nil:
		a.idleTimer = time.AfterFunc(idleLimit, a.dropIfIdle)
	default:
		a.idleTimer.Reset(idleLimit)
	}
}

func (a *arena) isIdle() bool { return len(a.free) == cap(a.free) }

func (a *arena) dropIfIdle() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.isIdle() {
		_ = unix.Madvise(a.bytes, unix.MADV_FREE) // Otherwise the memory stays, within its bound.
	}
}
