package socket

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Forwarder passes a stream of frames on, and lets its caller see their headers.
// It gathers all that has arrived in one pipe, and so sends as few packets as Relay does.
// It holds no pipe while it waits for its source.
type Forwarder struct {
	dst, src *Socket
	pipe     *pipe // nil unless it has bytes to send, or is about to
}

// NewForwarder returns a forwarder, which the caller must release.
func NewForwarder(dst, src *Socket) *Forwarder { return &Forwarder{dst: dst, src: src} }

// Release drops whatever has not been sent.
func (f *Forwarder) Release() {
	if f.pipe != nil {
		f.pipe.release()
		f.pipe = nil
	}
}

func (f *Forwarder) flush() error {
	if f.pipe == nil {
		return nil
	}
	defer f.Release()
	return f.dst.drain(f.pipe)
}

// Read takes bytes out of the stream. Before it waits for any, it sends all that has been gathered.
func (f *Forwarder) Read(p []byte) (n int, _ error) {
	if f.pipe != nil {
		f.src.raw.Control(func(fd uintptr) { n, _ = raw(unix.SYS_READ, fd, unsafe.Pointer(&p[0]), len(p)) })
		if n > 0 {
			return n, nil
		}
	}
	if err := f.flush(); err != nil {
		return 0, err
	}
	return f.src.Read(p)
}

// Forward passes on a short header, and then the next length bytes of the stream.
func (f *Forwarder) Forward(header []byte, length int) error {
	if !f.gatherHeader(header) {
		if err := f.flush(); err != nil {
			return err
		}
		if _, err := f.dst.Write(header); err != nil {
			return err
		}
	}
	for length > 0 {
		n := f.gather(length)
		if n == 0 {
			var err error
			if n, err = f.awaitMore(length); err != nil {
				return err
			}
		}
		length -= n
	}
	return nil
}

// gatherHeader reports whether there was room. A pipe takes all of a short write, or none.
func (f *Forwarder) gatherHeader(header []byte) bool {
	if f.pipe == nil {
		f.pipe = getPipe()
	}
	if f.pipe == nil {
		return false
	}
	if _, errno := raw(unix.SYS_WRITE, uintptr(f.pipe.w), unsafe.Pointer(&header[0]), len(header)); errno != 0 {
		return false
	}
	f.pipe.filled += len(header)
	return true
}

// gather takes as many bytes as it can without waiting. Errors are left for awaitMore to find.
func (f *Forwarder) gather(limit int) (n int) {
	if f.pipe == nil {
		return 0
	}
	f.src.raw.Control(func(fd uintptr) { n, _ = splice(fd, uintptr(f.pipe.w), limit) })
	n = max(n, 0)
	f.pipe.filled += n
	return n
}

// awaitMore sends what has been gathered, and then takes at least a byte. With no pipe, it copies.
func (f *Forwarder) awaitMore(limit int) (int, error) {
	if err := f.flush(); err != nil {
		return 0, err
	}
	lot := &relay{splicing: true, limit: limit}
	defer lot.release()
	n, err := f.src.receive(lot.take)
	if err != nil {
		return 0, err
	}
	if lot.pipe == nil {
		return n, lot.pass(f.dst, n)
	}
	f.pipe, lot.pipe = lot.pipe, nil
	return n, nil
}

// ForwardFile passes on a header, and then a range of a file that is in memory, without copying it.
// The destination, and its peer, refer to the file's pages until the peer has read them.
func (f *Forwarder) ForwardFile(header []byte, file *os.File, offset int64, length int) error {
	if err := f.flush(); err != nil {
		return err
	}
	if err := f.dst.writeHeader(header); err != nil {
		return err
	}
	return f.dst.writeFile(file, offset, length)
}
