package device

import (
	"io"
	"runtime/debug"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/bufpool"
)

const (
	// dataOffset is where in its page the data of a WRITE is put. See skew in package memory.
	dataOffset = 2048
	// A message of up to maxShort bytes is copied out of its inbox, so that requests which wait hold little memory.
	maxShort = 32 << 10
	// maxOwn is the longest that a worker has room for by itself.
	maxOwn = 1 << 10
)

// An inbox has room for any message. The kernel refuses to fill a smaller buffer.
type inbox struct{ bytes []byte }

func newInbox(maxWrite int) *inbox {
	const start, slack = dataOffset - unsafe.Sizeof(fuse.WriteIn{}), 8 << 10
	return &inbox{make([]byte, slack+maxWrite+dataOffset)[start:]}
}

// A request is a worker's state. It serves for one of the kernel's requests after another.
type request struct {
	device *Device
	read   func(uintptr) bool // tryToRead
	// readError is nil if the last read has brought a message.
	readError error

	// message lies in own, in short or in large.
	message []byte
	own     [maxOwn / 8]uint64
	short   *[]byte
	large   *inbox
	// wasLarge says that the last one lay in large.
	wasLarge bool

	// These are under the device's lock, which is not needed to read interrupted while the request is running.
	interrupted   chan struct{}
	isInterrupted bool

	// The answer is answerHeader and then parts. A structure among those lies in fixed.
	answerHeader fuse.OutHeader
	parts        [][]byte
	fixed        [32]uint64
	room         *[]byte         // or nil
	result       fuse.ReadResult // or nil
}

func newRequest(d *Device) *request {
	r := &request{device: d, interrupted: make(chan struct{})}
	r.read = r.tryToRead
	return r
}

// tryToRead returns false if the kernel has no request.
func (r *request) tryToRead(uintptr) (isDone bool) {
	d := r.device
	in := d.inboxes.Get().(*inbox)
	length, err := unix.Read(d.descriptor, in.bytes)
	for err == unix.EINTR || err == unix.ENOENT { // The latter is for a request that was withdrawn.
		length, err = unix.Read(d.descriptor, in.bytes)
	}
	if err == nil && length == 0 {
		err = io.EOF
	}
	r.readError = err
	r.wasLarge = length > maxShort
	switch {
	case err != nil:
	case r.wasLarge:
		r.large = in
		r.message = in.bytes[:length]
		return true
	case length > maxOwn:
		r.short = bufpool.Borrow(length)
		r.message = append((*r.short)[:0], in.bytes[:length]...)
	default:
		r.message = append(bytesOf(&r.own)[:0], in.bytes[:length]...)
	}
	d.inboxes.Put(in)
	return err != unix.EAGAIN
}

func bytesOf[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

func (r *request) header() *fuse.InHeader { return input[fuse.InHeader](r) }

// input returns the structure with which the message begins.
func input[T any](r *request) *T {
	return (*T)(unsafe.Pointer(unsafe.SliceData(r.message[:unsafe.Sizeof(*new(T))])))
}

// rest returns what follows that.
func rest[T any](r *request) []byte { return r.message[unsafe.Sizeof(*new(T)):] }

// output returns an empty structure, which will be the answer.
func output[T any](r *request) *T {
	bytes := bytesOf(&r.fixed)[:unsafe.Sizeof(*new(T))]
	clear(bytes)
	r.parts = append(r.parts, bytes)
	return (*T)(unsafe.Pointer(&r.fixed))
}

// borrow returns room for an answer, which lasts until that has been sent.
func (r *request) borrow(size uint32) []byte {
	r.room = bufpool.Borrow(int(size))
	return *r.room
}

func (r *request) serve() {
	defer r.release()
	r.answerHeader = fuse.OutHeader{}
	r.parts = append(r.parts, bytesOf(&r.answerHeader))
	switch r.header().Opcode {
	case opForget, opBatchForget:
		r.forget()
	case opInterrupt:
		if !r.device.interrupt(input[fuse.InterruptIn](r).Unique) {
			r.answer(fuse.EAGAIN) // Another worker may just have taken it. The kernel then asks again.
		}
	default:
		r.answer(r.run())
	}
}

// run keeps the mount alive after a panic. Its end would fail every open file, and lose what write-behind holds.
func (r *request) run() (status fuse.Status) {
	r.device.noteRunning(r)
	defer r.device.noteAnswered(r)
	defer func() {
		if cause := recover(); cause != nil {
			r.device.Logger.Error("a call fails with EIO", "panic", cause, "stack", string(debug.Stack()))
			status = fuse.EIO
		}
	}()
	return r.dispatch()
}

func (r *request) answer(status fuse.Status) {
	if !status.Ok() {
		r.parts = r.parts[:1]
	}
	r.answerHeader = fuse.OutHeader{Unique: r.header().Unique, Status: -int32(status)}
	for _, part := range r.parts {
		r.answerHeader.Length += uint32(len(part))
	}
	_, err := unix.Writev(r.device.descriptor, r.parts)
	for err == unix.EINTR {
		_, err = unix.Writev(r.device.descriptor, r.parts)
	}
	if hasGone := err == unix.ENOENT || err == unix.ENODEV; err != nil && !hasGone {
		r.device.Logger.Warn("the kernel has refused an answer", "operation", r.header().Opcode, "error", err)
	}
}

func (r *request) release() {
	clear(r.parts[:cap(r.parts)])
	r.parts = r.parts[:0]
	if r.large != nil {
		r.device.inboxes.Put(r.large)
	}
	for _, borrowed := range []*[]byte{r.short, r.room} {
		if borrowed != nil {
			bufpool.Recycle(borrowed)
		}
	}
	if r.result != nil {
		r.result.Done()
	}
	r.message, r.large, r.short, r.room, r.result = nil, nil, nil, nil, nil
}
