// Package device takes the kernel's requests from /dev/fuse, and has a file system answer them.
//
// Invariant: some worker is always waiting for the next request. So a request may wait for any other.
//
// go-fuse's own loop keeps up to 16 threads asleep in a read. Each request then wakes another thread, and Go's
// monitor has to take a processor from each. Here the workers wait in Go's poller, beside the connections to the
// cluster. A thread that is awake takes the next request itself, and a busy mount seldom switches threads.
// go-fuse still mounts, agrees on the protocol, and sends the notices. See journal/design/cost-of-a-request.md.
package device

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// maxIdleWorkers bounds those that are kept. A new one has to grow its stack.
	maxIdleWorkers = 64
	// pauseAfterError keeps a read that always fails from taking a whole core.
	pauseAfterError = 10 * time.Millisecond
)

// Options say who answers the requests.
type Options struct {
	FileSystem fuse.RawFileSystem
	// MaxWrite is the most bytes that a request carries.
	MaxWrite int
	// NoteRequest is called for each, and must not wait.
	NoteRequest func()
	Logger      *slog.Logger
}

// A Device is one connection to the kernel.
type Device struct {
	Options
	file       *os.File
	raw        syscall.RawConn
	descriptor int

	inboxes sync.Pool // of *inbox
	workers sync.WaitGroup
	// idle counts the workers that have no request.
	idle atomic.Int32

	poller poller

	mu sync.Mutex
	// running has the requests that may yet be interrupted, by their numbers.
	running  map[uint64]*request
	hasEnded bool
}

// Descriptors returns those of this process that are of /dev/fuse.
func Descriptors() (found []int) {
	// A mount opens the device before it has many files, and so gets a low number.
	const searched, major, minor = 4096, 10, 229
	for descriptor := range searched {
		var stat unix.Statx_t
		err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &stat)
		if err == nil && stat.Mode&unix.S_IFMT == unix.S_IFCHR && stat.Rdev_major == major && stat.Rdev_minor == minor {
			found = append(found, descriptor)
		}
	}
	return found
}

// OpenedSince returns the one descriptor of /dev/fuse that is not among those given. go-fuse does not tell its own.
func OpenedSince(before []int) (descriptor int, _ error) {
	opened := slices.DeleteFunc(Descriptors(), func(d int) bool { return slices.Contains(before, d) })
	if len(opened) != 1 {
		return 0, fmt.Errorf("found %d new descriptors of /dev/fuse, and not one", len(opened))
	}
	return opened[0], nil
}

// New makes a copy of the descriptor. Nobody else may read from it until Serve has returned.
func New(descriptor int, o Options) (*Device, error) {
	own, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(own, true); err != nil {
		unix.Close(own)
		return nil, err
	}
	d := &Device{Options: o, file: os.NewFile(uintptr(own), "/dev/fuse"), descriptor: own, running: map[uint64]*request{}}
	d.raw, _ = d.file.SyscallConn() // It fails only for nil.
	d.inboxes.New = func() any { return newInbox(o.MaxWrite) }
	return d, nil
}

// Serve returns when the file system has been unmounted, and every request has ended.
func (d *Device) Serve() {
	d.addWorker()
	d.workers.Wait()
	d.file.Close()
}

func (d *Device) addWorker() {
	d.idle.Add(1)
	d.workers.Go(d.work)
}

// work serves each request that it takes itself, while the bytes are still in its processor's cache.
func (d *Device) work() {
	r := newRequest(d)
	for {
		if err := d.receive(r); hasEnded(err) {
			d.end()
			return
		} else if err != nil {
			d.Logger.Error("a request of the kernel's could not be read", "error", err)
			time.Sleep(pauseAfterError)
			continue
		}
		if d.idle.Add(-1) == 0 {
			d.addWorker()
		}
		d.NoteRequest()
		r.serve()
		if d.idle.Load() >= maxIdleWorkers {
			return
		}
		d.idle.Add(1)
	}
}

// receive waits for a request. The workers take turns at that.
func (d *Device) receive(r *request) error {
	// The kernel copies a WRITE's bytes as it is read. So streams that took turns would all share one core.
	if r.wasLarge && r.tryToRead(0) {
		return r.readError
	}
	if d.pollIfLone(r) {
		return r.readError
	}
	if err := d.raw.Read(r.read); err != nil {
		if r.tryToRead(0) { // The poller only knows that the connection has failed, and a read tells how.
			return r.readError
		}
		return err
	}
	return r.readError
}

func hasEnded(err error) bool { return err == unix.ENODEV || err == unix.ECONNABORTED || err == io.EOF }

// end interrupts the requests that are running, since nobody is left to wait for them.
func (d *Device) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hasEnded = true
	for number := range d.running {
		d.interruptLocked(number)
	}
}

func (d *Device) noteRunning(r *request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.running[r.header().Unique] = r
	if d.hasEnded {
		d.interruptLocked(r.header().Unique)
	}
}

func (d *Device) noteAnswered(r *request) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.running, r.header().Unique)
	if r.isInterrupted {
		r.interrupted = make(chan struct{})
		r.isInterrupted = false
	}
}

// interrupt reports whether the request is running.
func (d *Device) interrupt(number uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.interruptLocked(number)
}

func (d *Device) interruptLocked(number uint64) bool {
	r := d.running[number]
	if r != nil && !r.isInterrupted {
		r.isInterrupted = true
		close(r.interrupted)
	}
	return r != nil
}
