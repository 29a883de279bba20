package tcp_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
)

func smallRig(t *testing.T, useTLS bool) *rig {
	return newRig(t, fabrictest.Drives, fabrictest.DriveSize, useTLS)
}

func TestContract(t *testing.T) {
	fabrictest.Run(t, func(t *testing.T) fabrictest.Rig { return smallRig(t, false) })
}

func TestContractOverTLS(t *testing.T) {
	fabrictest.Run(t, func(t *testing.T) fabrictest.Rig { return smallRig(t, true) })
}

func TestSaysWhyItCannotConnect(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	for want, opts := range map[error]tcp.Options{
		fabric.ErrWrongKey: {Key: []byte("another key")},
		fabric.ErrVersion:  {Key: key, TLS: true},
	} {
		link := r.dial(opts)
		if _, err := link.Probe(); !errors.Is(err, want) || !errors.Is(err, fabric.ErrUnreachable) {
			t.Errorf("got %v, want %v", err, want)
		}
		link.Close()
	}
}

// Large writes alternate between the servers, so one of two meets the frozen one.
func TestMarksResentOps(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	patches := []fabric.Patch{{Data: make([]byte, fabric.BulkBlock)}}
	a := fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: patches}
	b := a
	// They alternate only while neither server has been slow, as one can be on a busy machine.
	const quickTransfer = 50 * time.Millisecond
	var link fabric.Link
	for {
		link = r.Dial()
		link.Probe()
		began := time.Now()
		if fabrictest.Do(link, &a, &b); time.Since(began) < quickTransfer {
			break
		}
		link.Close()
	}
	defer link.Close()
	r.servers[0].Freeze()
	if fabrictest.Do(link, &a, &b); a.Err != nil || b.Err != nil || a.Resent == b.Resent {
		t.Fatalf("got %v and %v, resent %v and %v", a.Err, b.Err, a.Resent, b.Resent)
	}
}

func TestReportsASilenceBeforeTheOpThatItHeldIsDone(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	var reports atomic.Int64
	link := r.dial(tcp.Options{Key: key, OnSilence: func(time.Duration) { reports.Add(1) }})
	defer link.Close()
	var op fabric.Op
	fabrictest.Do(link, &op)
	r.enclosure.Freeze()
	before := reports.Load()
	var done sync.WaitGroup
	done.Add(1)
	link.Start(&op, &done)
	time.Sleep(41 * time.Millisecond)
	r.enclosure.Thaw()
	if done.Wait(); reports.Load() == before {
		t.Error("the silence was not reported")
	}
}

// Neither server is at fault, so nothing is gained by sending anything twice.
func TestWaitsOutAStalledEnclosure(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	var op fabric.Op
	fabrictest.Do(link, &op)
	r.enclosure.Freeze()
	var done sync.WaitGroup
	done.Add(1)
	link.Start(&op, &done)
	time.Sleep(600 * time.Millisecond)
	r.enclosure.Thaw()
	if done.Wait(); op.Err != nil || op.Resent {
		t.Fatalf("got %v, resent %v", op.Err, op.Resent)
	}
}

// The pause is longer than it takes to find an enclosure unreachable, and the
// answer that the front-end is owed comes only after it has woken.
func TestAPausedFrontEndBlamesNobody(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	count := func() uint64 {
		op := fabric.Op{Into: make([]byte, 8)}
		fabrictest.Do(link, &op)
		return binary.BigEndian.Uint64(op.Into)
	}
	frontEnd := startProcess(t, role{FrontEndOf: []string{r.servers[0].role.Address, r.servers[1].role.Address}})
	fabrictest.Eventually(t, "it writes", func() bool { return count() > 0 })

	r.enclosure.Freeze()
	time.Sleep(100 * time.Millisecond)
	frontEnd.Freeze()
	time.Sleep(2 * time.Second)
	frontEnd.Thaw()
	time.Sleep(100 * time.Millisecond)
	r.enclosure.Thaw()

	woken := count()
	fabrictest.Eventually(t, "it carries on", func() bool { return count() > woken+10 })
}

// Bulk reads travel by reference, and more of them than there are pipes.
func TestManyLargeReads(t *testing.T) {
	t.Parallel()
	link := smallRig(t, false).Dial()
	defer link.Close()
	data := noise(fabric.MaxTransfer)
	fabrictest.Do(link, &fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Data: data}}})
	var ops []*fabric.Op
	for blocks := range 200 {
		ops = append(ops, &fabric.Op{
			Space: fabric.Bulk, Offset: int64(blocks%7) * fabric.BulkBlock, Into: make([]byte, blocks*fabric.BulkBlock),
		})
	}
	fabrictest.Do(link, ops...)
	for _, op := range ops {
		if op.Err != nil || !bytes.HasPrefix(data[op.Offset:], op.Into) {
			t.Fatalf("a read of %d bytes went wrong: %v", len(op.Into), op.Err)
		}
	}
}

// loseLargePackets relays to a server. Once isBroken is set, a connection that has carried its
// handshake stalls at the first bytes, in the given direction, that would not fit a small packet.
func loseLargePackets(t *testing.T, server string, ofRequests bool, isBroken *atomic.Bool) string {
	const mtu, handshakeBytes = 1400, 4 << 10
	return relayTo(t, server, func(to, from net.Conn, isRequests bool) {
		loses := isRequests == ofRequests
		for buffer, carried := make([]byte, 64<<10), 0; ; {
			n, err := from.Read(buffer)
			carried += n
			if loses && isBroken.Load() && n > mtu && carried > handshakeBytes {
				io.Copy(io.Discard, from)
				return
			}
			if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
				return
			}
		}
	})
}

// relayTo returns an address whose connections carry takes to a server, in each direction.
func relayTo(t *testing.T, server string, carry func(to, from net.Conn, isRequests bool)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", server)
			if err != nil {
				near.Close()
				continue
			}
			go func() { carry(far, near, true); far.Close() }()
			go func() { carry(near, far, false); near.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestAServerThatLosesLargePacketsIsLeftOutUntilItIsMended(t *testing.T) {
	for name, op := range map[string]fabric.Op{
		"requests": {Verb: fabric.Write, Patches: []fabric.Patch{{Data: make([]byte, 256<<10)}}},
		"replies":  {Into: make([]byte, 256<<10)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := smallRig(t, false)
			var isBroken atomic.Bool
			isBroken.Store(true)
			bad := loseLargePackets(t, r.servers[0].role.Address, name == "requests", &isBroken)
			link := tcp.New(tcp.Options{Key: key}).Dial([]string{bad, r.servers[1].role.Address})
			defer link.Close()
			paths := func() []bool {
				report, _ := link.Probe() // which also keeps small messages coming
				return report.Paths
			}
			var loading sync.WaitGroup
			defer loading.Wait()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			loading.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
					again := op
					fabrictest.Do(link, &again)
				}
			})

			// Without its trial, the server would be back within 10 ms of each failure.
			const leftOutFor = time.Second
			for start, lastIn := time.Now(), time.Now(); time.Since(lastIn) < leftOutFor; time.Sleep(20 * time.Millisecond) {
				if !slices.Equal(paths(), []bool{false, true}) {
					lastIn = time.Now()
				}
				if time.Since(start) > time.Minute {
					link.Close()
					t.Fatal("the server is still in use")
				}
			}
			isBroken.Store(false)
			fabrictest.Eventually(t, "the server is back", func() bool { return slices.Equal(paths(), []bool{true, true}) })
		})
	}
}

func TestProbesLeaveAServerThatIsSlowButAnswers(t *testing.T) {
	const delay, links = 120 * time.Millisecond, 12 // Each link picks its first server by chance.
	r := smallRig(t, false)
	slow := relayTo(t, r.servers[0].role.Address, func(to, from net.Conn, isRequests bool) {
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if !isRequests {
				time.Sleep(delay)
			}
			if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
				return
			}
		}
	})
	var probing sync.WaitGroup
	for range links {
		probing.Go(func() {
			link := tcp.New(tcp.Options{Key: key}).Dial([]string{slow, r.servers[1].role.Address})
			defer link.Close()
			for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(10 * time.Millisecond) {
				asked := time.Now()
				report, _ := link.Probe()
				if time.Since(asked) < delay && slices.Equal(report.Paths, []bool{true, true}) {
					return
				}
			}
			t.Error("a link still probes through the slow server")
		})
	}
	probing.Wait()
}
