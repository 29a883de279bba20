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
	f.ShedIf(func(*Credential) bool { return true }, true)
	staying.ShedIf(func(*Credential) bool { return false }, true)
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
	f.ShedIf(func(*Credential) bool { return true }, true)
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
	f.ShedIf(func(*Credential) bool { return true }, true)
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
	f.ShedIf(func(*Credential) bool { return true }, true)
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
