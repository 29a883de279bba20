// Package shared is the memory that an enclosure shares with one of its servers.
//
// A drive reads straight into it, and the server gives the very same pages to its network
// card. Neither copies the bytes, so they must stay as they are until the front-end has them:
//
//   - Only the enclosure can write. The server gets a descriptor that can only read.
//   - A region is freed only if nobody has been told of it, or its front-end has confirmed it.
//   - Any other region is abandoned, once its server has let go of the connection. Sockets may
//     still hold its pages. So the file gives those up, and gets new ones when it needs them.
//
// Each server has its own, so one that freezes holds none of the other's. Nobody ever waits for
// a region: when there is none, the bytes are copied through the socket.
package shared

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric"
)

const (
	// Size is what a server sends in 60 ms at the planned rate. Pages are taken only as they are first used.
	Size = 512 << 20
	// A region is a run of units.
	unitSize = 128 << 10
	// The kernel zeroes a part of a huge page in place, if it cannot split that. So only whole ones are given up.
	hugePageSize = 2 << 20
	unitsInPage  = hugePageSize / unitSize
)

// The states of a unit.
const (
	free byte = iota
	taken
	abandoned
)

// A Memory is a file in memory, and the enclosure's mapping of it.
type Memory struct {
	file     *os.File
	readOnly *os.File
	mapping  []byte

	mu       sync.Mutex
	units    [Size / unitSize]byte
	isBacked [Size / hugePageSize]bool
	regions  int // that are taken
	isClosed bool
}

// New returns a memory that is all free.
func New() (*Memory, error) {
	fd, err := unix.MemfdCreate("shoal-replies", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	m := &Memory{file: os.NewFile(uintptr(fd), "shared memory")}
	if err := m.open(fd); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Memory) open(fd int) (err error) {
	// The mode keeps the holder of a descriptor from opening the file again, for writing.
	if err := errors.Join(m.file.Truncate(Size), m.file.Chmod(0o400)); err != nil {
		return err
	}
	if m.readOnly, err = os.Open(fmt.Sprint("/proc/self/fd/", fd)); err != nil {
		return err
	}
	m.mapping, err = unix.Mmap(fd, 0, Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return os.NewSyscallError("mmap", err)
}

// File returns the descriptor to give to the server. It lasts until Close.
func (m *Memory) File() *os.File { return m.readOnly }

// Regions returns how many are taken.
func (m *Memory) Regions() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.regions
}

// Close gives the memory up as soon as none of it is taken. A hung drive may yet write there.
func (m *Memory) Close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isClosed = true
	m.unmapIfUnused()
}

func (m *Memory) unmapIfUnused() {
	if m.isClosed && m.regions == 0 {
		unix.Munmap(m.mapping)
		m.mapping = nil
		m.readOnly.Close()
		m.file.Close()
	}
}

// A Region is a part of a memory, aligned for direct I/O. Its taker must Free or Abandon it.
type Region struct {
	Bytes  []byte
	Offset int // in the file
	memory *Memory
}

// Take returns a region of 0 < n <= fabric.MaxTransfer bytes, or nil if there is no room.
// It prefers the start of the file, so that few pages are ever used.
func (m *Memory) Take(n int) *Region {
	r, newPages := m.reserve(n)
	for _, page := range newPages {
		// Disks and sockets handle a huge page much more cheaply. This is only advice.
		unix.Madvise(page[:1], unix.MADV_POPULATE_WRITE)
		unix.Madvise(page, unix.MADV_COLLAPSE)
	}
	return r
}

var freeRun [fabric.MaxTransfer / unitSize]byte

// reserve also returns the huge pages that the region is the first to use.
func (m *Memory) reserve(n int) (_ *Region, newPages [][]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	first := bytes.Index(m.units[:], freeRun[:unitsFor(n)])
	if first < 0 || m.isClosed {
		return nil, nil
	}
	for unit := first; unit < first+unitsFor(n); unit++ {
		m.units[unit] = taken
		if page := unit / unitsInPage; !m.isBacked[page] {
			m.isBacked[page] = true
			newPages = append(newPages, m.mapping[page*hugePageSize:][:hugePageSize])
		}
	}
	m.regions++
	return &Region{Bytes: m.mapping[first*unitSize:][:n:n], Offset: first * unitSize, memory: m}, newPages
}

func unitsFor(n int) int { return (n + unitSize - 1) / unitSize }

// Free lets the region's pages be written again. It does nothing if r is nil.
func (r *Region) Free() {
	if r != nil {
		r.end(free)
	}
}

// Abandon is Free for a region whose pages may be in a socket. Nobody may be about to send them.
func (r *Region) Abandon() { r.end(abandoned) }

func (r *Region) end(state byte) {
	m := r.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	first := r.Offset / unitSize
	last := first + unitsFor(len(r.Bytes)) - 1
	setAll(m.units[first:last+1], state)
	for page := first / unitsInPage; page <= last/unitsInPage; page++ {
		m.replaceIfAbandoned(page)
	}
	m.regions--
	m.unmapIfUnused()
}

// replaceIfAbandoned closes a huge page that has an abandoned unit, and gives it up once its last region has ended.
func (m *Memory) replaceIfAbandoned(page int) {
	units := m.units[page*unitsInPage:][:unitsInPage]
	if !slices.Contains(units, abandoned) {
		return
	}
	for i, state := range units {
		if state == free {
			units[i] = abandoned
		}
	}
	if slices.Contains(units, taken) {
		return
	}
	if unix.Madvise(m.mapping[page*hugePageSize:][:hugePageSize], unix.MADV_REMOVE) == nil {
		m.isBacked[page] = false
		setAll(units, free)
	}
}

func setAll(units []byte, state byte) {
	for i := range units {
		units[i] = state
	}
}
