package arrival

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func connect(t *testing.T) (c *Conn, peer *net.TCPConn) {
	l := listen()
	defer l.Close()
	peer = must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	c = must(l.Accept()).(*Conn)
	t.Cleanup(func() { peer.Close(); c.Close() })
	return c, peer
}

// partition makes peer's kernel drop every packet that it is sent.
func partition(t *testing.T, peer *net.TCPConn) {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	must(peer.SyscallConn()).Control(func(fd uintptr) {
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
			t.Skipf("cannot filter packets: %v", err)
		}
	})
}

// Left to itself, TCP would take minutes over either.
func TestAConnectionOutOfReachIsEnded(t *testing.T) {
	t.Parallel()
	for name, reply := range map[string]string{"idle": "", "with a reply unacknowledged": "reply"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, peer := connect(t)
			partition(t, peer)
			must(io.WriteString(c, reply))
			c.SetReadDeadline(time.Now().Add(4 * silenceLimit))
			if _, err := c.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the connection is still open")
			}
		})
	}
}

func TestTheFirstBytesAfterASilenceWaitForACloseBehindThem(t *testing.T) {
	t.Parallel()
	c, peer := connect(t)
	c.burst.roundTrip = time.Second
	time.Sleep(2 * burstGap)
	peer.Write([]byte{0})
	// This is the state of a connection that has been answering requests.
	if err := unix.SetsockoptInt(int(c.fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0); err != nil {
		t.Fatal(err)
	}
	must(c.Read(make([]byte, 1)))
	if must(unix.GetsockoptInt(int(c.fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK)) == 0 {
		t.Error("the acknowledgement, which the close waits for, is held back")
	}
	time.AfterFunc(10*time.Millisecond, func() { peer.Close() })
	if !c.PeerClosed() {
		t.Error("a close within a round trip was missed")
	}
}
