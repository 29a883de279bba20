package nfsclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/failover"
)

// A peer is the server's end of a connection, driven by a test.
type peer struct{ net.Conn }

// serve runs each script for one connection, and refuses any more.
func serve(t *testing.T, scripts ...func(peer)) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for i, script := range scripts {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			if i == len(scripts)-1 {
				listener.Close()
			}
			script(peer{conn})
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func (p peer) receive() []byte {
	var mark uint32
	binary.Read(p, binary.BigEndian, &mark)
	call := make([]byte, mark&^lastFragment)
	io.ReadFull(p, call)
	return call
}

// record frames a reply in fragments of five bytes, which split every field.
func record(call []byte, results encoder) (framed encoder) {
	reply := append(encoder(slices.Clone(call[:4])).u32(1).u32(0).u32(0).u32(0).u32(0), results...)
	for fragment := range slices.Chunk(reply, 5) {
		framed = append(framed.u32(uint32(len(fragment))), fragment...)
	}
	return framed.u32(lastFragment)
}

func (p peer) reply(call []byte, results encoder) { p.Write(record(call, results)) }

func (p peer) awaitHangUp() { io.Copy(io.Discard, p) }

func readResults(data []byte) encoder {
	return encoder{}.u32(0).bool(false).u32(uint32(len(data))).bool(true).opaque(data)
}

func dial(t *testing.T, script func(peer)) Client {
	c, err := Dial(t.Context(), serve(t, script))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestRepliesFindTheirCallsInAnyOrder(t *testing.T) {
	const calls = 50
	c := dial(t, func(p peer) {
		var waiting [][]byte
		for range calls {
			waiting = append(waiting, p.receive())
		}
		for _, call := range slices.Backward(waiting) {
			offset := call[len(call)-5]
			p.reply(call, readResults(bytes.Repeat([]byte{offset}, int(offset))))
		}
	})
	var group sync.WaitGroup
	for i := range calls {
		group.Go(func() {
			p := make([]byte, calls)
			result, err := c.Read(t.Context(), Handle("h"), uint64(i), p)
			if err != nil || !bytes.Equal(p[:result.Count], bytes.Repeat([]byte{byte(i)}, i)) {
				t.Errorf("read %d: %v, %v", i, p[:result.Count], err)
			}
		})
	}
	group.Wait()
}

func TestBadRepliesAreErrors(t *testing.T) {
	for name, c := range map[string]struct {
		results encoder
		want    error
	}{
		"refusal":         {encoder{}.u32(uint32(ErrStale)).bool(false), ErrStale},
		"more than asked": {readResults(make([]byte, 9)), ErrMalformed},
		"cut short":       {readResults(make([]byte, 8))[:22], ErrMalformed},
		"trailing bytes":  {readResults(make([]byte, 8)).u32(0), ErrMalformed},
	} {
		client := dial(t, func(p peer) { p.reply(p.receive(), c.results) })
		if _, err := client.Read(t.Context(), nil, 0, make([]byte, 8)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestAbandonedCallLeavesTheConnectionUsable(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := dial(t, func(p peer) {
		first := p.receive()
		cancel()
		second := p.receive()
		p.reply(first, readResults([]byte("late")))
		p.reply(second, nil)
	})
	p := []byte("mine")
	if _, err := c.Read(ctx, nil, 0, p); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	if err := c.Null(t.Context()); err != nil || string(p) != "mine" {
		t.Errorf("got %v, and the buffer holds %q", err, p)
	}
}

func TestSilenceBreaksAConnectionOnlyWhileAReplyIsOwed(t *testing.T) {
	const timeout = 300 * time.Millisecond
	conn, err := DialConn(t.Context(), serve(t, func(p peer) {
		p.reply(p.receive(), nil)
		p.reply(p.receive(), nil)
		half := record(p.receive(), nil)
		p.Write(half[:len(half)/2])
		p.awaitHangUp()
	}), timeout)
	if err != nil {
		t.Fatal(err)
	}
	c := Client{Transport: conn}
	first := c.Null(t.Context())
	time.Sleep(2 * timeout)
	if err := errors.Join(first, c.Null(t.Context())); err != nil {
		t.Fatal(err)
	}
	if err := c.Null(t.Context()); !errors.Is(err, ErrBroken) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("got %v", err)
	}
}

func TestFailoverRetransmitsTheSameBytes(t *testing.T) {
	seen := make(chan []byte, 4)
	note := func(call []byte) []byte { seen <- call; return call }
	dies := serve(t, func(p peer) { note(p.receive()) })
	freezes := serve(t, func(p peer) { note(p.receive()); p.awaitHangUp() })
	isBusy := serve(t, func(p peer) {
		p.reply(note(p.receive()), encoder{}.u32(uint32(ErrJukebox)).u32(0).u32(0))
		p.reply(note(p.receive()), encoder{}.u32(0).u32(0).u32(0).u32(3).u32(uint32(FileSync)).u64(7))
	})
	const refuses = "127.0.0.1:1"
	c := Client{Transport: NewFailover([]string{dies, refuses, freezes, isBusy}, failover.Policy{Timeout: time.Second, Patience: time.Minute})}
	defer c.Close()

	result, err := c.Write(t.Context(), Handle("h"), 0, []byte("abc"), Unstable)
	if err != nil || result.Count != 3 || result.Verifier != 7 {
		t.Fatalf("got %+v, %v", result, err)
	}
	first := <-seen
	for range 3 {
		if again := <-seen; !bytes.Equal(again, first) || !bytes.HasSuffix(again, []byte("abc\x00")) {
			t.Errorf("sent %x, and then %x", first, again)
		}
	}
}

func TestFailoverStaysWithAServerThatClosesAnIdleConnection(t *testing.T) {
	answerOnce := func(p peer) { p.reply(p.receive(), nil) }
	addr := serve(t, answerOnce, answerOnce)
	transport := NewFailover([]string{addr, serve(t, func(peer) {})}, failover.Policy{})
	defer transport.Close()
	for range 2 {
		if err := (Client{Transport: transport}).Null(t.Context()); err != nil {
			t.Fatal(err)
		}
		for transport.conn.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
}

func TestFailoverGivesUp(t *testing.T) {
	c := Client{Transport: NewFailover([]string{"127.0.0.1:1"}, failover.Policy{Patience: 50 * time.Millisecond})}
	if err := c.Null(t.Context()); !errors.Is(err, ErrBroken) {
		t.Errorf("got %v", err)
	}
}
