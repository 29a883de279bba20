package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

const (
	replySize = 32 << 10
	patience  = 20 * time.Second
)

var key = []byte("key")

// A rig is a server before an enclosure that answers a read with its slot, repeated.
type rig struct {
	*testing.T
	addr     string
	trunks   chan net.Conn
	frozen   sync.RWMutex
	answered atomic.Int64
}

func newRig(t *testing.T) *rig {
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	listen := func(network, address string) net.Listener {
		ln, err := net.Listen(network, address)
		if err != nil {
			t.Fatal(err)
		}
		return ln
	}
	back, front, quiet := listen("unix", "@"+rand.Text()), listen("tcp", "127.0.0.1:0"), slog.New(slog.DiscardHandler)
	r := &rig{T: t, addr: front.Addr().String(), trunks: make(chan net.Conn, 8)}
	serving.Go(func() { wire.NewCredentials(key, false).Serve(t.Context(), back, quiet, r.answer) })
	serving.Go(func() { Serve(t.Context(), front, Options{Enclosure: back.Addr().String(), Key: key, Logger: quiet}) })
	return r
}

func (r *rig) answer(_ context.Context, conn net.Conn, _ wire.Traffic) {
	r.trunks <- conn
	var request wire.Request
	var out wire.Batch
	for in := bufio.NewReader(conn); request.Decode(in, func(n int) []byte { return make([]byte, n) }) == nil; {
		r.frozen.RLock()
		r.answered.Add(1)
		r.frozen.RUnlock()
		out.AddReply(request.Tag, nil, fabric.Fast, bytes.Repeat([]byte{request.Slot}, request.Length))
		out.Flush(conn)
	}
}

type frontEnd struct {
	*testing.T
	net.Conn
	in   *bufio.Reader
	slot uint8
}

func (r *rig) dial(slot uint8) *frontEnd {
	conn, err := net.Dial("tcp", r.addr)
	if err == nil {
		r.Cleanup(func() { conn.Close() })
		_, err = wire.NewCredentials(key, false).Greet(conn, wire.SmallMessages)
	}
	if err != nil {
		r.Fatal(err)
	}
	conn.SetDeadline(time.Now().Add(patience))
	return &frontEnd{r.T, conn, bufio.NewReader(conn), slot}
}

func (f *frontEnd) request(tag, length int, patches ...fabric.Patch) []byte {
	var b wire.Batch
	var out bytes.Buffer
	b.AddRequest(&wire.Request{Tag: uint32(tag), Slot: f.slot, Length: length, Patches: patches})
	b.Flush(&out)
	return out.Bytes()
}

func (f *frontEnd) expect(tag, length int) {
	f.Helper()
	body := make([]byte, length)
	reply, err := wire.DecodeReply(f.in)
	if err == nil {
		err = reply.ReadBody(f.in, fabric.Fast, body)
	}
	if err != nil || reply.Tag != uint32(tag) || bytes.Count(body, []byte{f.slot}) != length {
		f.Fatalf("for tag %d of front-end %d, got %+v and %v", tag, f.slot, reply, err)
	}
}

func (f *frontEnd) roundTrip() {
	f.Helper()
	f.Write(f.request(0, 8))
	f.expect(0, 8)
}

func (f *frontEnd) expectHangUp() {
	f.Helper()
	if _, err := f.in.ReadByte(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		f.Fatalf("front-end %d got %v", f.slot, err)
	}
}

func TestAFrozenFrontEndHoldsUpNobodyAndPinsLittle(t *testing.T) {
	r := newRig(t)
	deaf, halfway, healthy := r.dial(1), r.dial(2), r.dial(3)
	halfway.Write(halfway.request(0, 8)[:20])
	const requests, perLot = 8 * maxBranchDebt / replySize, 16
	for tag := range requests {
		if deaf.Write(deaf.request(tag, replySize)); tag%perLot == 0 {
			healthy.roundTrip()
		}
	}
	if n := r.answered.Load(); n > requests/2 {
		t.Errorf("%d requests were passed on, of %d whose replies are not being read", n, requests)
	}
	for tag := range requests {
		deaf.expect(tag, replySize)
	}
	halfway.Write(halfway.request(0, 8)[20:])
	halfway.expect(0, 8)
	if len(r.trunks) != 1 {
		t.Errorf("%d trunks", len(r.trunks))
	}
}

func TestAFrozenEnclosurePushesBack(t *testing.T) {
	r := newRig(t)
	f := r.dial(1)
	f.roundTrip()
	r.frozen.Lock()
	f.SetWriteDeadline(time.Now().Add(time.Second))
	sent, patch := 0, fabric.Patch{Data: make([]byte, 32<<10)}
	for ; sent < 4000; sent++ {
		if _, err := f.Write(f.request(sent, 1, patch)); err != nil {
			break
		}
	}
	if r.frozen.Unlock(); sent == 4000 {
		t.Error("the server took all that it was sent")
	}
	for tag := range sent {
		f.expect(tag, 1)
	}
}

func TestDamageEndsOnlyItsOwnBranch(t *testing.T) {
	r := newRig(t)
	faulty, healthy := r.dial(1), r.dial(2)
	healthy.roundTrip()
	request := faulty.request(0, 8, fabric.Patch{Data: []byte("data")})
	request[len(request)-1]++
	faulty.Write(request)
	faulty.expectHangUp()
	healthy.roundTrip()
}

func TestAReplyNeverReachesTheSuccessorOfItsBranch(t *testing.T) {
	r := newRig(t)
	gone := r.dial(1)
	gone.roundTrip()
	r.frozen.Lock()
	gone.Write(gone.request(0, 8))
	gone.Conn.(*net.TCPConn).CloseWrite()
	gone.expectHangUp()
	successor := r.dial(2) // which may get the same descriptor
	successor.Write(successor.request(0, 8))
	r.frozen.Unlock()
	successor.expect(0, 8)
}

func TestBranchesBreakWithTheirTrunk(t *testing.T) {
	r := newRig(t)
	a, b := r.dial(1), r.dial(2)
	a.roundTrip()
	b.roundTrip()
	(<-r.trunks).Close()
	a.expectHangUp()
	b.expectHangUp()
	r.dial(3).roundTrip()
}
