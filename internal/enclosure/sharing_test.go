package enclosure

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"

	dto "github.com/prometheus/client_model/go"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
	"shoal/internal/fabric/wire"
	"shoal/internal/server"
)

const coldSize = minUncachedRead

// A sharingRig is a rig with a unix socket, and a server on that.
type sharingRig struct {
	*rig
	socket, server string
}

func newSharingRig(t *testing.T) *sharingRig {
	r := &sharingRig{rig: onFakes(t, calm, newFakeDisk(1)), socket: "@shoal-test-" + rand.Text()}
	back, err := net.Listen("unix", r.socket)
	r.must(err)
	front, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.server = front.Addr().String()
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { r.Serve(t.Context(), back) })
	serving.Go(func() {
		server.Serve(t.Context(), front, server.Options{Enclosure: r.socket, Key: testKey, Logger: slog.New(slog.DiscardHandler)})
	})
	return r
}

func (r *sharingRig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *sharingRig) connect(network, address string, traffic wire.Traffic) net.Conn {
	conn, err := net.Dial(network, address)
	r.must(err)
	r.Cleanup(func() { conn.Close() })
	_, err = wire.NewCredentials(testKey, false).Greet(conn, traffic)
	r.must(err)
	return conn
}

// connectAsServer lets a test be a server that does only as it is told.
func (r *sharingRig) connectAsServer(name uint64) (net.Conn, *os.File) {
	conn := r.connect("unix", r.socket, wire.BulkReads)
	memory, err := wire.AskForMemory(conn.(*net.UnixConn), name)
	r.must(err)
	r.Cleanup(func() { memory.Close() })
	return conn, memory
}

// readCold writes a strip of one letter, asks for it on conn, and reads only the header of the reply.
func (r *sharingRig) readCold(conn net.Conn, letter byte) wire.Reply {
	r.expect(nil, write(fabric.Bulk, at(0, fill(letter, coldSize))))
	var b wire.Batch
	b.AddRequest(&wire.Request{Space: fabric.Bulk, Length: coldSize})
	r.must(b.Flush(conn))
	reply, err := wire.DecodeReply(bufio.NewReaderSize(conn, wire.ReplyHeaderSize))
	r.must(err)
	return reply
}

func (r *sharingRig) dialServer() fabric.Link {
	link := tcp.New(tcp.Options{Key: testKey}).Dial([]string{r.server})
	r.Cleanup(link.Close)
	return link
}

// churn makes cold reads of several sizes at once, and returns their bytes.
func (r *sharingRig) churn(link fabric.Link) (total int) {
	var reads []*fabric.Op
	for i := range 8 {
		offset, size := int64(1+i)<<20, coldSize+i*20*blockSize
		r.expect(nil, write(fabric.Bulk, at(offset, fill(byte(i), size))))
		reads = append(reads, &fabric.Op{Space: fabric.Bulk, Offset: offset, Into: make([]byte, size)})
		total += size
	}
	fabrictest.Do(link, reads...)
	for i, op := range reads {
		if op.Err != nil || string(op.Into) != fill(byte(i), len(op.Into)) {
			r.Fatalf("read %d has other bytes, and %v", i, op.Err)
		}
	}
	return total
}

func (r *sharingRig) awaitAllFree() {
	fabrictest.Eventually(r, "the shared memory is free", func() bool {
		r.memories.mu.Lock()
		defer r.memories.mu.Unlock()
		for _, m := range r.memories.byServer {
			if m.Regions() > 0 {
				return false
			}
		}
		return true
	})
}

func bytesShared() int {
	var m dto.Metric
	sharedBytes.Write(&m)
	return int(m.Counter.GetValue())
}

func TestColdReadsAreSharedAndAnIdleLinkHoldsNoMemory(t *testing.T) {
	r := newSharingRig(t)
	link := r.dialServer()
	for range 3 {
		before := bytesShared()
		if read := r.churn(link); bytesShared()-before != read {
			t.Fatalf("%d of %d bytes were shared", bytesShared()-before, read)
		}
		r.awaitAllFree()
	}
}

func TestAPausedFrontEndGetsTheBytesThatWereReadForIt(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		r := newSharingRig(t)
		link := r.dialServer()
		r.churn(link)
		r.awaitAllFree()
		paused := r.connect("tcp", r.server, wire.BulkReads)
		r.readCold(paused, 'p')
		if isDropped {
			paused.Write([]byte(fill('?', 100)))
			r.awaitAllFree()
		}
		r.churn(link)
		got, _ := io.ReadAll(io.LimitReader(paused, coldSize))
		if string(got) != fill('p', len(got)) || !isDropped && len(got) < coldSize {
			t.Errorf("dropped: %v; %d of %d bytes are right", isDropped, bytes.Count(got, []byte("p")), len(got))
		}
	}
}

func TestAFrozenServerKeepsOnlyItsOwnRepliesUntilItHangsUp(t *testing.T) {
	r := newSharingRig(t)
	frozen, memory := r.connectAsServer(1)
	offset, _ := r.readCold(frozen, 'f').SharedAt()
	frozen.Write([]byte(fill('?', 100)))
	io.Copy(io.Discard, frozen) // The enclosure has dropped it.

	sameServer, _ := r.connectAsServer(1)
	r.readCold(sameServer, 's')
	otherServer, _ := r.connectAsServer(2)
	if otherOffset, isShared := r.readCold(otherServer, 'o').SharedAt(); !isShared || otherOffset != 0 {
		t.Error("the other server has not all of a memory to itself")
	}
	got := make([]byte, coldSize)
	if memory.ReadAt(got, offset); string(got) != fill('f', coldSize) {
		t.Errorf("the server would wake and send %.8q", got)
	}
	for _, conn := range []net.Conn{frozen, sameServer, otherServer} {
		conn.Close()
	}
	fabrictest.Eventually(r, "the memories are given up", func() bool {
		r.memories.mu.Lock()
		defer r.memories.mu.Unlock()
		return len(r.memories.byServer) == 0
	})
}

func TestAFrontEndThatSendsNoReceiptsGetsNoSharedReply(t *testing.T) {
	r := newSharingRig(t)
	if _, isShared := r.readCold(r.connect("tcp", r.server, wire.AnyTraffic), 'a').SharedAt(); isShared {
		t.Error("the reply is shared")
	}
}
