package rpc

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/arrival"
	"shoal/internal/flow"
	"shoal/internal/nfs/xdr"
)

// The program under test.
const (
	testProgram, testVersion = 400000, 3

	procEcho    = 1 // returns its opaque argument
	procFetch   = 2 // returns as many bytes as it is asked for
	procWait    = 3 // returns when the gate opens
	procUnknown = 4 // fails with no sure answer
	procPanic   = 5
	procLinger  = 6 // returns when the second gate opens, even if it is cancelled
)

// smallBudget admits one large call of each kind at a time.
const smallBudget = 12 << 20

type fixture struct {
	*Server
	ctx              context.Context
	end              context.CancelFunc
	gate, secondGate chan struct{}
	served           atomic.Int64
	// refusing makes every call that is read from now on show no rights.
	refusing atomic.Bool
}

func newFixture(t testing.TB, budget int64) *fixture {
	f := &fixture{gate: make(chan struct{}), secondGate: make(chan struct{})}
	f.ctx, f.end = context.WithCancel(t.Context())
	f.Server = NewServer(slog.New(slog.DiscardHandler), flow.NewBudget(budget),
		Program{Number: testProgram, Version: testVersion, Serve: f.serve, Payload: payload, ShowsRights: f.showsRights})
	t.Cleanup(func() { f.end(); f.Drain() })
	return f
}

func (f *fixture) showsRights(context.Context, netip.AddrPort, xdr.Decoder) bool {
	return !f.refusing.Load()
}

func payload(procedure uint32, args xdr.Decoder) int {
	if procedure == procEcho || procedure == procFetch || procedure == procLinger {
		return int(args.UpTo(MaxPayload))
	}
	return 0
}

func (f *fixture) serve(ctx context.Context, c *Call) error {
	f.served.Add(1)
	switch c.Procedure {
	case procEcho:
		c.Reply.Opaque(c.Args.Opaque(MaxPayload))
	case procFetch:
		c.Reply.OpaqueInPlace(int(c.Args.UpTo(MaxPayload)))
	case procWait:
		select {
		case <-f.gate:
		case <-ctx.Done():
			return ctx.Err()
		}
	case procLinger:
		<-f.secondGate
	case procPanic:
		panic("a bug")
	case procUnknown:
		return errors.New("session has ended")
	default:
		return ErrNoProcedure
	}
	return c.Args.Err()
}

type client struct {
	net.Conn
	in *bufio.Reader
}

// connect returns a connection without buffers, for use in virtual time.
func (f *fixture) connect() client {
	near, far := net.Pipe()
	go f.ServeConn(f.ctx, far)
	return client{near, bufio.NewReader(near)}
}

func words(values ...uint32) []byte {
	var e xdr.Encoder
	e.Uint32(values...)
	return e
}

func message(xid, procedure uint32, args ...uint32) []byte {
	return words(append([]uint32{xid, typeCall, rpcVersion, testProgram, testVersion, procedure, authNone, 0, authNone, 0}, args...)...)
}

func record(message []byte) []byte {
	return append(words(lastFragment|uint32(len(message))), message...)
}

func echo(xid uint32, data []byte) []byte {
	e := xdr.Encoder(message(xid, procEcho))
	e.Opaque(data)
	return e
}

// receive returns the next reply, or nil if the connection has ended.
func (c client) receive() []byte {
	var mark uint32
	if binary.Read(c.in, binary.BigEndian, &mark) != nil {
		return nil
	}
	reply := make([]byte, mark&^lastFragment)
	if _, err := io.ReadFull(c.in, reply); err != nil {
		return nil
	}
	return reply
}

const resultsAt = 24

func inBubble(t *testing.T, budget int64, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, budget)
		test(t, f)
		f.end()
		time.Sleep(time.Second) // for the budget to stop looking for stalled clients
	})
}

func TestRefusals(t *testing.T) {
	f := newFixture(t, smallBudget)
	for name, c := range map[string]struct{ call, reply []uint32 }{
		"RPC version": {[]uint32{9, testProgram, testVersion, 0, 0, 0, 0, 0}, []uint32{denied, rpcMismatch, 2, 2}},
		"program":     {[]uint32{2, 1, testVersion, 0, 0, 0, 0, 0}, []uint32{accepted, 0, 0, programUnavailable}},
		"version":     {[]uint32{2, testProgram, 4, 0, 0, 0, 0, 0}, []uint32{accepted, 0, 0, programMismatch, 3, 3}},
		"procedure":   {[]uint32{2, testProgram, testVersion, 99, 0, 0, 0, 0}, []uint32{accepted, 0, 0, procedureUnavailable}},
		"arguments":   {[]uint32{2, testProgram, testVersion, procEcho, 0, 0, 0, 0, 8}, []uint32{accepted, 0, 0, garbageArguments}},
		"flavour":     {[]uint32{2, testProgram, testVersion, 0, 6, 0, 0, 0}, []uint32{denied, authError, badCredential}},
		"credential":  {[]uint32{2, testProgram, testVersion, 0, AuthSys, 4, 0, 0, 0}, []uint32{denied, authError, badCredential}},
	} {
		got, err := f.Answer(f.ctx, netip.AddrPort{}, append(words(7, typeCall), words(c.call...)...))
		if want := append(words(7, typeReply), words(c.reply...)...); err != nil || !bytes.Equal(got, want) {
			t.Errorf("wrong %s: got %x, %v; want %x", name, got, err, want)
		}
	}
}

func TestPipelinedCallsOfEverySize(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		c := f.connect()
		var sent [][]byte
		for size := 0; size <= MaxPayload; size += 1 + size/4 {
			sent = append(sent, bytes.Repeat([]byte{byte(len(sent))}, size))
		}
		sent = append(sent, make([]byte, MaxPayload))
		go func() {
			for xid, data := range sent {
				c.Write(record(echo(uint32(xid), data)))
			}
		}()
		for range sent {
			reply := c.receive()
			d := xdr.NewDecoder(reply[resultsAt:])
			if xid := binary.BigEndian.Uint32(reply); !bytes.Equal(d.Opaque(MaxPayload), sent[xid]) {
				t.Errorf("call %d got another's data", xid)
			}
		}
	})
}

func TestFragments(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		c := f.connect()
		for piece := range slices.Chunk(echo(1, []byte("in pieces...")), 5) {
			c.Write(append(words(uint32(len(piece))), piece...))
		}
		c.Write(words(lastFragment))
		if reply := c.receive(); !bytes.HasSuffix(reply, []byte("in pieces...")) {
			t.Errorf("got %q", reply)
		}
	})
}

func TestWhatDropsAConnection(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		for name, stream := range map[string][]byte{
			"a huge record":      words(lastFragment | (maxRecord + 1)),
			"huge fragments":     bytes.Repeat(append(words(MaxPayload), make([]byte, MaxPayload)...), 2),
			"endless fragments":  make([]byte, markSize*(maxFragments+1)),
			"a reply":            record(words(1, typeReply, 0, 0, 0, 0, 0, 0, 0, 0)),
			"a panic":            record(message(1, procPanic)),
			"an unknown outcome": record(message(1, procUnknown)),
		} {
			c := f.connect()
			c.Write(stream)
			if reply := c.receive(); reply != nil {
				t.Errorf("%s was answered: %x", name, reply)
			}
		}
	})
}

func TestEndOfSessionAnswersNothing(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		c := f.connect()
		c.Write(record(message(1, procWait)))
		synctest.Wait()
		f.end()
		if reply := c.receive(); reply != nil {
			t.Errorf("got %x", reply)
		}
	})
}

func TestCallsInFlightAreBounded(t *testing.T) {
	for budget, want := range map[int64]int64{1 << 30: connCalls, smallBudget: 1 + flow.NewBudget(smallBudget).ClientLimit(flow.Short)/cost(bufferSizes[0])} {
		inBubble(t, budget, func(t *testing.T, f *fixture) {
			const calls = 1000
			c := f.connect()
			go c.Write(bytes.Repeat(record(message(1, procWait)), calls))
			time.Sleep(time.Minute)
			if got := f.served.Load(); got != want {
				t.Errorf("%d calls are in flight, want %d", got, want)
			}
			close(f.gate)
			for range calls {
				if c.receive() == nil {
					t.Fatal("a client that only waited was dropped")
				}
			}
		})
	}
}

func TestStalledClientsDoNotStarveOthers(t *testing.T) {
	for name, stall := range map[string][]byte{
		"not reading":     record(message(1, procFetch, MaxPayload)),
		"half of a write": record(echo(1, make([]byte, MaxPayload)))[:MaxPayload/2],
	} {
		inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
			for range 10 {
				go f.connect().Write(stall)
			}
			synctest.Wait()
			c, start := f.connect(), time.Now()
			c.Write(record(echo(1, nil)))
			if c.receive() == nil || time.Since(start) > 0 {
				t.Errorf("%s: a small call had to wait", name)
			}
			c.Write(record(message(2, procFetch, MaxPayload)))
			if len(c.receive()) < MaxPayload {
				t.Errorf("%s: a large call failed", name)
			}
		})
	}
}

// A slowConn moves 16 KiB in each 80 ms, so a call takes it five seconds.
type slowConn struct{ net.Conn }

const slowPiece, slowPause = 16 << 10, 80 * time.Millisecond

func (c slowConn) Read(p []byte) (int, error) {
	time.Sleep(slowPause)
	return c.Conn.Read(p[:min(len(p), slowPiece)])
}

func (c slowConn) send(message []byte) {
	for piece := range slices.Chunk(message, slowPiece) {
		time.Sleep(slowPause)
		c.Write(piece)
	}
}

func TestAClientThatIsOnlySlowIsNotTakenForStalled(t *testing.T) {
	for name, call := range map[string][]byte{
		"reading": record(message(1, procFetch, MaxPayload)),
		"writing": record(append(message(1, procFetch, 0), make([]byte, MaxPayload)...)),
	} {
		inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
			var clients sync.WaitGroup
			for range 4 {
				slow := slowConn{f.connect().Conn}
				clients.Go(func() {
					slow.send(call)
					if (client{slow, bufio.NewReaderSize(slow, slowPiece)}).receive() == nil {
						t.Errorf("one that was %s was dropped", name)
					}
				})
			}
			clients.Wait()
		})
	}
}

func TestStrangersGetNothingFromTheBudget(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		f.refusing.Store(true)
		write := record(echo(1, make([]byte, MaxPayload)))
		for _, stream := range [][]byte{
			words(4), // the mark of a first fragment
			write[:MaxPayload/2],
			bytes.Repeat(record(message(1, procWait)), 100),
		} {
			go f.connect().Write(stream)
		}
		synctest.Wait()
		if used, calls := f.budget.Used(), f.served.Load(); used != 0 || calls != 1 {
			t.Errorf("strangers hold %d bytes, and have %d calls in flight", used, calls)
		}

		// A long call is still answered, and its connection can yet gain rights.
		c := f.connect()
		c.Write(write)
		if reply := c.receive(); !bytes.HasSuffix(reply, words(garbageArguments)) {
			t.Errorf("a stranger's long call got %.40x", reply)
		}
		f.refusing.Store(false)
		c.Write(write)
		if len(c.receive()) < MaxPayload {
			t.Error("the same call failed once it showed rights")
		}
	})
}

func TestShortReadsPassLargeCalls(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		for range 10 {
			go f.connect().Write(record(append(message(1, procWait), make([]byte, MaxPayload)...)))
		}
		synctest.Wait()
		const sample = 150_000
		c := f.connect()
		c.Write(record(message(1, procFetch, sample)))
		if len(c.receive()) < sample {
			t.Error("the read failed")
		}
	})
}

func TestSlowClientIsKeptWhileMemoryIsPlentiful(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		c := f.connect()
		c.Write(record(message(1, procFetch, MaxPayload)))
		time.Sleep(time.Hour)
		if len(c.receive()) < MaxPayload {
			t.Error("it was dropped")
		}
	})
}

func TestDrainAnswersWhatItHasRead(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		busy, idle := f.connect(), f.connect()
		busy.Write(record(message(1, procWait)))
		synctest.Wait()
		go f.Drain()
		if idle.receive() != nil || f.connect().receive() != nil {
			t.Error("an idle connection got a reply")
		}
		close(f.gate)
		if busy.receive() == nil || busy.receive() != nil {
			t.Error("want one reply, and then the end")
		}
	})
}

func listen(t testing.TB) net.Listener {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return arrival.Listen(l, nil)
}

func dial(t testing.TB, l net.Listener) client {
	conn, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return client{conn, bufio.NewReaderSize(conn, 64<<10)}
}

func TestOldCallIsServedOnlyIfItsClientWaits(t *testing.T) {
	f, l := newFixture(t, smallBudget), listen(t)
	gone, patient := dial(t, l), dial(t, l)
	gone.Write(record(echo(1, nil)))
	gone.Close()
	patient.Write(record(echo(2, nil)))
	time.Sleep(2 * arrival.AbandonedAfter)

	conn, _ := l.Accept()
	f.ServeConn(f.ctx, conn)
	if f.served.Load() != 0 {
		t.Error("a call was served long after its client had hung up")
	}
	conn, _ = l.Accept()
	go f.ServeConn(f.ctx, conn)
	if patient.receive() == nil {
		t.Error("a client that waited got no reply")
	}
}

func TestACallThatLayUnreadIsKnownToHaveComeLongBefore(t *testing.T) {
	const unreadFor = 100 * time.Millisecond
	l, waited := listen(t), make(chan time.Duration, 1)
	server := NewServer(slog.New(slog.DiscardHandler), flow.NewBudget(smallBudget), Program{
		Number: testProgram, Version: testVersion, Payload: payload, ShowsRights: new(fixture).showsRights,
		Serve: func(_ context.Context, c *Call) error {
			waited <- c.Received.Sub(c.ArrivedBy)
			return nil
		},
	})
	for range 50 { // The kernel takes a moment to begin dating packets.
		dial(t, l).Write(record(echo(1, nil)))
		time.Sleep(unreadFor)
		conn, _ := l.Accept()
		go server.ServeConn(t.Context(), conn)
		if <-waited > unreadFor/2 {
			return
		}
	}
	t.Error("it is dated by when it was read")
}

// A doubtedConn dates everything from a fault.
type doubtedConn struct {
	net.Conn
	fault time.Time
}

func (c doubtedConn) Arrived() time.Time { return c.fault }
func (doubtedConn) PeerClosed() bool     { return false }
func (doubtedConn) IsInDoubt() bool      { return true }

func TestAConnectionThatStaysInDoubtIsClosed(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		near, far := net.Pipe()
		go f.ServeConn(f.ctx, doubtedConn{far, time.Now()})
		c := client{near, bufio.NewReader(near)}
		c.Write(record(echo(1, nil)))
		if c.receive() == nil {
			t.Fatal("it was closed at once")
		}
		time.Sleep(59 * time.Second)
		c.Write(record(echo(2, nil)))
		if c.receive() == nil {
			t.Fatal("it was closed within a minute")
		}
		time.Sleep(2 * time.Second)
		c.Write(record(echo(3, nil)))
		if c.receive() != nil {
			t.Error("it is still served")
		}
		time.Sleep(reconnectLimit)
	})
}

func TestAClientThatDatesItsCallsKeepsAConnectionThatStaysInDoubt(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		near, far := net.Pipe()
		go f.ServeConn(f.ctx, doubtedConn{far, time.Now()})
		c := client{near, bufio.NewReader(near)}
		defer c.Close()
		time.Sleep(2 * endlessDoubt)
		c.Write(record(words(1, typeCall, rpcVersion, testProgram, testVersion, procEcho, authNone, 0, verifierDates, 0, 0)))
		if c.receive() == nil {
			t.Error("it has been closed")
		}
	})
}

// A healedConn dates everything now, and its client has hung up.
type healedConn struct{ net.Conn }

func (healedConn) Arrived() time.Time { return time.Now() }
func (healedConn) PeerClosed() bool   { return true }

func TestCallsThatAPartitionHeldAreDroppedIfTheirClientHasGone(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		near, far := net.Pipe()
		go f.ServeConn(f.ctx, healedConn{far})
		time.Sleep(2 * time.Second)
		near.Write(bytes.Repeat(record(echo(1, nil)), 10))
		synctest.Wait()
		if n := f.served.Load(); n != 0 {
			t.Errorf("%d calls were served", n)
		}
	})
}

// FuzzStream checks that no input crashes the server, or keeps any of its memory.
func FuzzStream(f *testing.F) {
	f.Add(record(echo(1, []byte("hello"))))
	f.Add(slices.Concat(record(message(1, procFetch, 5000)), words(8), message(2, procEcho, 0)[:8], record(message(2, procEcho, 0)[8:])))
	f.Add(record(words(1, typeCall, rpcVersion, testProgram, testVersion, procFetch, AuthSys, 24, 0, 0, 1, 1, 1, 1, 0, 0, 4)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		server := newFixture(t, smallBudget)
		close(server.gate)
		near, far := net.Pipe()
		go io.Copy(io.Discard, near)
		go func() { near.Write(stream); near.Close() }()
		server.ServeConn(server.ctx, far)
		if server.budget.Used() != 0 {
			t.Error("memory has leaked")
		}
	})
}

// BenchmarkCalls measures the transport alone. Its clients share the process.
func BenchmarkCalls(b *testing.B) {
	for _, load := range []struct{ conns, depth, size int }{{2000, 1, 0}, {16, 64, 0}, {16, 8, MaxPayload}} {
		b.Run(fmt.Sprintf("conns=%d/depth=%d/size=%d", load.conns, load.depth, load.size), func(b *testing.B) {
			f, l := newFixture(b, 256<<20), listen(b)
			calls := bytes.Repeat(record(message(1, procFetch, uint32(load.size))), load.depth)
			clients := make([]client, load.conns)
			for i := range clients {
				clients[i] = dial(b, l)
				conn, _ := l.Accept()
				go f.ServeConn(f.ctx, conn)
			}
			b.SetBytes(int64(load.size))
			b.ReportAllocs()
			b.ResetTimer()
			var running sync.WaitGroup
			var started atomic.Int64
			for _, c := range clients {
				running.Go(func() {
					for started.Add(int64(load.depth)) <= int64(b.N) {
						c.Write(calls)
						c.in.Discard(load.depth * (markSize + resultsAt + 4 + load.size))
					}
				})
			}
			running.Wait()
		})
	}
}

func TestCallsThatAreHeldUpEndWhenTheirClientHangsUp(t *testing.T) {
	inBubble(t, smallBudget, func(t *testing.T, f *fixture) {
		c := f.connect()
		c.Write(record(append(message(1, procWait), make([]byte, MaxPayload)...)))
		c.Close()
		time.Sleep(2 * arrival.AbandonedAfter)
		if len(f.connections()) > 0 {
			t.Error("the call still runs")
		}
	})
}
