package server

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/crc32"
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
	replySize = wire.MaxSmall
	patience  = 20 * time.Second
)

var key = []byte("key")

// A rig is a server before an enclosure that answers a read with its slot, repeated.
type rig struct {
	*testing.T
	addr     string
	trunks   chan net.Conn
	frozen   sync.RWMutex
	answered [4]atomic.Int64 // by slot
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
		r.answered[request.Slot].Add(1)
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

const maxFlood = 4000

// flood sends writes until the server takes no more, and returns how many.
func (f *frontEnd) flood() (sent int) {
	f.SetWriteDeadline(time.Now().Add(time.Second))
	for patch := (fabric.Patch{Data: make([]byte, wire.MaxSmall)}); sent < maxFlood; sent++ {
		if _, err := f.Write(f.request(sent, 1, patch)); err != nil {
			break
		}
	}
	return sent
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
	if n := r.answered[deaf.slot].Load() + r.answered[healthy.slot].Load(); n > requests/2 {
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
	sent := f.flood()
	if r.frozen.Unlock(); sent == maxFlood {
		t.Error("the server took all that it was sent")
	}
	for tag := range sent {
		f.expect(tag, 1)
	}
}

func TestDamageEndsOnlyItsOwnBranch(t *testing.T) {
	r := newRig(t)
	healthy, patch := r.dial(1), fabric.Patch{Data: []byte("data")}
	healthy.roundTrip()

	const tableAt, lengthAt = 64, 64 + 8
	flipped, overrun := healthy.request(0, 8, patch), healthy.request(0, 8, patch)
	flipped[len(flipped)-1]++
	overrun[lengthAt]++ // and the sums are made to agree
	binary.LittleEndian.PutUint32(overrun[4:], crc32.Checksum(overrun[tableAt:], crc32.MakeTable(crc32.Castagnoli)))
	wire.Frame(overrun).RetagRequest(0)

	for _, request := range [][]byte{flipped, overrun, healthy.request(0, fabric.MaxTransfer)} {
		faulty := r.dial(2)
		faulty.Write(request)
		faulty.expectHangUp()
		healthy.roundTrip()
	}
}

// Front-ends that hear nothing reset their connections, and try again.
func TestAResetDoesNotPassTheBacklog(t *testing.T) {
	r := newRig(t)
	healthy := r.dial(1)
	healthy.roundTrip()
	r.frozen.Lock()
	r.dial(2).flood()
	const leavers = 32
	for range leavers {
		f := r.dial(3)
		f.Write(f.request(0, 1))
		time.Sleep(10 * time.Millisecond) // for it to become a branch
		f.Conn.(*net.TCPConn).SetLinger(0)
		f.Close()
	}
	time.Sleep(100 * time.Millisecond)
	r.frozen.Unlock()
	if healthy.roundTrip(); r.answered[3].Load() > 0 {
		t.Errorf("%d requests joined a full trunk as their senders left", r.answered[3].Load())
	}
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
