package device

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// A kernel is the other end of a socket that keeps the bounds of messages, as /dev/fuse does.
type kernel struct {
	*testing.T
	socket int
}

const maxWrite = 2 * maxShort

func serve(t *testing.T, fs fuse.RawFileSystem) kernel {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	d, err := New(sockets[1], Options{FileSystem: fs, MaxWrite: maxWrite, NoteRequest: func() {}, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(d.Serve)
	t.Cleanup(func() {
		unix.Close(sockets[0])
		serving.Wait()
		unix.Close(sockets[1])
	})
	return kernel{t, sockets[0]}
}

func (k kernel) send(parts ...[]byte) {
	if _, err := unix.Write(k.socket, bytes.Join(parts, nil)); err != nil {
		k.Fatal(err)
	}
}

func (k kernel) receive() (number uint64, status fuse.Status, body []byte) {
	answer := make([]byte, 4096)
	length, err := unix.Read(k.socket, answer)
	header := (*fuse.OutHeader)(unsafe.Pointer(&answer[0]))
	if err != nil || int(header.Length) != length {
		k.Fatalf("an answer of %d bytes claims %d: %v", length, header.Length, err)
	}
	return header.Unique, fuse.Status(-header.Status), answer[unsafe.Sizeof(*header):length]
}

func (k kernel) expect(number uint64, status fuse.Status) {
	k.Helper()
	if gotNumber, gotStatus, _ := k.receive(); gotNumber != number || gotStatus != status {
		k.Fatalf("request %d has got %v, want %d and %v", gotNumber, gotStatus, number, status)
	}
}

// A waiter's writes wait for their interrupts, and then count their bytes that equal their number.
type waiter struct {
	fuse.RawFileSystem
	waiting chan struct{}
}

func newWaiter() waiter { return waiter{fuse.NewDefaultRawFileSystem(), make(chan struct{})} }

func (w waiter) Write(interrupted <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	select {
	case <-interrupted:
		panic("it has got another's interrupt")
	case w.waiting <- struct{}{}:
	}
	<-interrupted
	return uint32(bytes.Count(data, []byte{byte(in.Unique)})), fuse.OK
}

func (waiter) StatFs(<-chan struct{}, *fuse.InHeader, *fuse.StatfsOut) fuse.Status { panic("planted") }

func (k kernel) write(number uint64, size int) {
	k.send(bytesOf(&fuse.WriteIn{InHeader: fuse.InHeader{Opcode: opWrite, Unique: number}}), bytes.Repeat([]byte{byte(number)}, size))
}

func (k kernel) interrupt(number uint64) {
	k.send(bytesOf(&fuse.InterruptIn{InHeader: fuse.InHeader{Opcode: opInterrupt, Unique: number + 1<<32}, Unique: number}))
}

func TestRequestsThatWaitKeepTheirBytesAndHoldUpNoOther(t *testing.T) {
	const requests, headerSize = 3 * maxIdleWorkers, int(unsafe.Sizeof(fuse.WriteIn{}))
	sizes := []int{0, 1, maxOwn - headerSize, maxOwn - headerSize + 1, maxShort - headerSize, maxShort - headerSize + 1, maxWrite}
	fs := newWaiter()
	k := serve(t, fs)
	for range 2 { // The second time, the workers have been interrupted before.
		for number := range uint64(requests) {
			k.write(number, sizes[int(number)%len(sizes)])
			<-fs.waiting
		}
		for number := range uint64(requests) {
			k.interrupt(number)
			answered, status, body := k.receive()
			if want := sizes[int(number)%len(sizes)]; answered != number || !status.Ok() || !bytes.Equal(body, bytesOf(&fuse.WriteOut{Size: uint32(want)})) {
				t.Fatalf("request %d has got %v and %x, want %d and %d bytes", answered, status, body, number, want)
			}
		}
	}
}

func TestTheDeviceGoesOnAfterWhatItCannotServe(t *testing.T) {
	k := serve(t, newWaiter())
	k.send(bytesOf(&fuse.InHeader{Opcode: opStatFs, Unique: 1}))
	k.expect(1, fuse.EIO)
	k.send(bytesOf(&fuse.InHeader{Opcode: 1000, Unique: 2}))
	k.expect(2, fuse.ENOSYS)
	k.interrupt(2)
	k.expect(2+1<<32, fuse.EAGAIN)
}

func TestTheEndOfTheConnectionInterruptsEveryRequest(t *testing.T) {
	fs := newWaiter()
	serve(t, fs).write(1, 1)
	<-fs.waiting // The cleanup waits for it.
}
