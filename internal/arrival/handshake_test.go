package arrival

import (
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The queue fills while a handshake is under way. Its client is connected as far as it can tell,
// but the kernel drops all that it sends, and completes the handshake only once there is room.
func TestARequestBehindAFullAcceptQueueIsDatedFromWhenItWasSent(t *testing.T) {
	t.Parallel()
	l := listen()
	defer l.Close()
	must(l.(*listener).SyscallConn()).Control(func(fd uintptr) { unix.Listen(int(fd), 1) })
	dial := func(d net.Dialer) client {
		conn := must(d.Dial("tcp", l.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		return client{conn}
	}
	dial(net.Dialer{})
	// On loopback a handshake takes no time. This one's last packet waits for the request, as if on its way.
	held := dial(net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
	}})
	// If this test has stalled, that packet has gone, and it is this connection that finds no room.
	if last, err := net.DialTimeout("tcp", l.Addr().String(), pause); err == nil {
		defer last.Close()
	}
	sent := held.send(10)
	time.Sleep(2 * pause)

	for {
		c := must(l.Accept()).(*Conn)
		defer c.Close()
		if c.RemoteAddr().String() == held.LocalAddr().String() {
			must(c.Read(make([]byte, 100)))
			if late := c.Arrived().Sub(sent); late > 0 {
				t.Errorf("the request is dated %v after it was sent", late)
			}
			return
		}
	}
}

func TestADistantClientIsNotTakenForOneThatWasHeldUp(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	micros := uint32(roundTrip.Microseconds())
	info := &unix.TCPInfo{Rtt: micros, Min_rtt: micros}
	if took := slowHandshake(info); took != 0 {
		t.Errorf("its handshake counts as held up for %v", took)
	}
	if limit := missedProbeAfter(info); limit <= keepAlive.Idle+roundTrip {
		t.Errorf("it has missed a probe after %v, before its answer can have come", limit)
	}
}
