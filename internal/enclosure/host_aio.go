package enclosure

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A directRead is one of several that go to the disk together. Its memory, offset and length are aligned.
type directRead struct {
	into   []byte
	offset int64
	isDone bool
}

// An aioContext is Linux's asynchronous I/O, for one batch at a time. io_uring would
// do as well, but containers usually forbid it.
type aioContext struct {
	mu       sync.Mutex
	id       uintptr // 0 until it is first needed
	blocks   [maxBatch]aioBlock
	pointers [maxBatch]*aioBlock
	events   [maxBatch]aioEvent
}

// An aioBlock is Linux's struct iocb. Its opcode of 0 is a read.
type aioBlock struct {
	index          uint64
	_              [3]uint32
	fd             uint32
	buffer, length uint64
	offset         int64
	_              [2]uint64
}

// An aioEvent is Linux's struct io_event.
type aioEvent struct {
	index, _  uint64
	result, _ int64
}

func (f *hostFile) ReadAllDirect(reads []directRead) {
	c := &f.aio
	if f.direct == f.File || !c.mu.TryLock() {
		return
	}
	defer c.mu.Unlock()
	if c.id == 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, maxBatch, uintptr(unsafe.Pointer(&c.id)), 0); errno != 0 {
			return
		}
	}
	defer runtime.KeepAlive(reads)
	fd := uint32(f.direct.Fd())
	for i, r := range reads {
		address := uintptr(unsafe.Pointer(&r.into[0]))
		c.blocks[i] = aioBlock{index: uint64(i), fd: fd, buffer: uint64(address), length: uint64(len(r.into)), offset: r.offset}
		c.pointers[i] = &c.blocks[i]
	}
	left, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.id, uintptr(len(reads)), uintptr(unsafe.Pointer(&c.pointers)))
	if errno != 0 {
		return
	}
	for left > 0 {
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, c.id, left, left, uintptr(unsafe.Pointer(&c.events)), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			c.destroy()
			return
		}
		for _, event := range c.events[:n] {
			r := &reads[event.index]
			r.isDone = event.result == int64(len(r.into))
		}
		left -= n
	}
}

// destroy returns once the kernel has done with the memory of every read.
func (c *aioContext) destroy() {
	if c.id != 0 {
		unix.Syscall(unix.SYS_IO_DESTROY, c.id, 0, 0)
		c.id = 0
	}
}

func (c *aioContext) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.destroy()
}
