package rpc

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"shoal/internal/flow"
	"shoal/internal/shed"
	"shoal/internal/shed/shedtest"
)

func always(*Credential) bool { return true }
func never(*Credential) bool  { return false }

var anyClient = Shedding{MayClose: always, SurvivesMove: always, IsBehindBalancer: true}

func listenToShed(t *testing.T, shedder *shed.Shedder) net.Listener {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	table := flow.NewTable(flow.ConnectionLimit())
	table.Shedder = shedder
	return table.Listen(tcp)
}

// startLargeCalls sends two large calls that wait for the gate, and half of a third.
func startLargeCalls(t *testing.T, f *fixture, shedder *shed.Shedder) (client, *flow.Conn) {
	l := listenToShed(t, shedder)
	c := dial(t, l)
	c.SetDeadline(time.Now().Add(time.Minute))
	conn, _ := l.Accept()
	go f.ServeConn(f.ctx, conn)

	served := f.served.Load()
	c.Write(largeCall(1))
	c.Write(largeCall(2))
	c.Write(largeCall(3)[:largeRequest/2])
	for f.served.Load() < served+2 {
		time.Sleep(time.Millisecond)
	}
	return c, conn.(*flow.Conn)
}

func largeCall(xid uint32) []byte {
	return record(append(message(xid, procWait), make([]byte, largeRequest)...))
}

func TestAConnectionThatIsShedAnswersWhatItHasTakenAndSmallCallsMeanwhile(t *testing.T) {
	f, staying := newFixture(t, 4*smallBudget), newFixture(t, 4*smallBudget)
	f.Shed(anyClient)
	staying.Shed(Shedding{MayClose: never, SurvivesMove: never, IsBehindBalancer: true})
	var shedder shed.Shedder
	c, conn := startLargeCalls(t, f, &shedder)
	_, stayingConn := startLargeCalls(t, staying, &shedder)
	shedtest.ShedAll(t, &shedder)
	<-f.connections()[0].keeping.Done()

	// The calls outlast the limit of an ordinary close, and the client goes on sending meanwhile.
	c.Write(largeCall(3)[largeRequest/2:])
	c.Write(largeCall(4))
	c.Write(record(echo(5, nil)))
	if reply := c.receive(); reply == nil || binary.BigEndian.Uint32(reply) != 5 {
		t.Errorf("a small call behind the large ones got %x", reply)
	}
	time.Sleep(reconnectLimit + lingerLimit/2)
	close(f.gate)
	close(staying.gate)
	var xids []uint32
	for reply := c.receive(); reply != nil; reply = c.receive() {
		xids = append(xids, binary.BigEndian.Uint32(reply))
	}
	slices.Sort(xids)
	served := f.served.Load()
	if _, err := c.in.ReadByte(); served != 3 || !slices.Equal(xids, []uint32{1, 2}) || err != io.EOF {
		t.Errorf("%d calls were served, %v were answered, and then came %v", served, xids, err)
	}
	if !conn.Shed.IsLeaving() || stayingConn.Shed.IsLeaving() {
		t.Error("the wrong connection was shed")
	}
}

func TestAConnectionThatIsShedWaitsForNoLargeRead(t *testing.T) {
	f := newFixture(t, 4*smallBudget)
	f.Shed(anyClient)
	var shedder shed.Shedder
	l := listenToShed(t, &shedder)
	c := dial(t, l)
	c.SetDeadline(time.Now().Add(time.Minute))
	conn, _ := l.Accept()
	go f.ServeConn(f.ctx, conn)
	defer close(f.secondGate)
	c.Write(record(message(1, procLinger, MaxPayload)))
	c.Write(record(message(2, procWait, 0)))
	for f.served.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	shedtest.ShedAll(t, &shedder)
	<-f.connections()[0].reading.Done()
	close(f.gate)
	if first, second := c.receive(), c.receive(); first == nil || binary.BigEndian.Uint32(first) != 2 || second != nil {
		t.Errorf("the replies were %x and %x, want only that of the small call", first, second)
	}
}

func TestAConnectionThatIsShedTakesOnlySoManyCallsInVain(t *testing.T) {
	f := newFixture(t, 4*smallBudget)
	f.Shed(anyClient)
	var shedder shed.Shedder
	c, _ := startLargeCalls(t, f, &shedder)
	shedtest.ShedAll(t, &shedder)
	<-f.connections()[0].keeping.Done()
	c.Write(largeCall(3)[largeRequest/2:])
	go func() {
		for xid := range uint32(maxSkipped + 1) {
			c.Write(largeCall(4 + xid))
		}
	}()
	<-f.connections()[0].reading.Done()
	close(f.gate)
}

func TestANativeMountIsNeverShed(t *testing.T) {
	f := newFixture(t, 4*smallBudget)
	f.Shed(anyClient)
	var shedder shed.Shedder
	l := listenToShed(t, &shedder)
	mount := dial(t, l)
	mountsConn, _ := l.Accept()
	go f.ServeConn(f.ctx, mountsConn)
	dated := words(1, typeCall, rpcVersion, testProgram, testVersion, procWait, authNone, 0, verifierDates, 0)
	mount.Write(record(append(dated, make([]byte, largeRequest)...)))
	for f.served.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	_, other := startLargeCalls(t, f, &shedder)
	shedtest.ShedAll(t, &shedder)
	for !other.Shed.IsLeaving() {
		time.Sleep(time.Millisecond)
	}
	if mountsConn.(*flow.Conn).Shed.IsLeaving() {
		t.Error("it was")
	}
	close(f.gate)
}

// callFrom returns a small call whose credential has a stamp.
func callFrom(stamp uint32) []byte {
	const name = 'h' << 24
	return record(words(1, typeCall, rpcVersion, testProgram, testVersion, procFetch, AuthSys, 24, stamp, 1, name, 0, 0, 0, authNone, 0, 0))
}

func TestAConnectionSurvivesAMoveOnlyIfAllItsCallersAreKnownTo(t *testing.T) {
	robust, fragile, nobody := callFrom(0), callFrom(1234), record(echo(1, nil))
	for name, c := range map[string]struct {
		calls    [][]byte
		survives bool
	}{
		"a robust client":           {[][]byte{nobody, robust, nobody}, true},
		"one that has not said":     {[][]byte{nobody}, false},
		"another client":            {[][]byte{fragile}, false},
		"a proxy for one of either": {[][]byte{fragile, robust}, false},
	} {
		f := newFixture(t, smallBudget)
		f.Shed(Shedding{MayClose: always, SurvivesMove: func(c *Credential) bool { return c.Stamp == 0 }})
		l := listenToShed(t, nil)
		client := dial(t, l)
		client.SetDeadline(time.Now().Add(time.Minute))
		conn, _ := l.Accept()
		go f.ServeConn(f.ctx, conn)
		for _, call := range c.calls {
			client.Write(call)
			client.receive()
		}
		if got := conn.(*flow.Conn).SurvivesMove(); got != c.survives {
			t.Errorf("%s survives: %v", name, got)
		}
	}
}

// A client may connect after its address has been chosen to go. If it keeps that here, it would be stopped in vain.
func TestOnlyAConnectionThatSurvivesAMoveIsStoppedForOne(t *testing.T) {
	c := &conn{server: &Server{shedding: new(Shedding)}}
	if c.exit() == nil {
		t.Error("one that survives cannot leave")
	}
	if c.isFragile = true; c.exit() != nil {
		t.Error("one that does not survive can leave with its address")
	}
	if c.server.Shed(anyClient); c.exit() == nil {
		t.Error("it cannot leave through a balancer")
	}
}

func TestAFrontendThatStandsAsideLetsGoOfSmallCallersOnlyBehindABalancer(t *testing.T) {
	var shedder shed.Shedder
	connect := func(how Shedding) (client, *fixture) {
		f := newFixture(t, smallBudget)
		f.Shed(how)
		l := listenToShed(t, &shedder)
		c := dial(t, l)
		c.SetDeadline(time.Now().Add(time.Minute))
		conn, _ := l.Accept()
		go f.ServeConn(f.ctx, conn)
		return c, f
	}
	direct, _ := connect(Shedding{MayClose: always, SurvivesMove: always})
	balanced, f := connect(anyClient)
	shedtest.StandAside(t, &shedder)
	isAnswered := func(c client) bool {
		c.Write(record(echo(1, nil)))
		return c.receive() != nil
	}
	var answers int
	for ; isAnswered(balanced); answers++ {
		time.Sleep(100 * time.Millisecond)
	}
	if _, err := balanced.in.ReadByte(); err != io.EOF || int(f.served.Load()) != answers {
		t.Errorf("%d calls were served and %d answered, and then came %v", f.served.Load(), answers, err)
	}
	if !isAnswered(direct) {
		t.Error("a client with nowhere else to go was let go")
	}
}
