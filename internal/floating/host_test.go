package floating

import (
	"log/slog"
	"net"
	"testing"
)

func TestAHostWithoutASessionForgetsClosedConnections(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	h := newHost(nil, slog.New(slog.DiscardHandler))
	for range 1000 {
		c, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		turnedAway, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		h.Track(floatingConn{turnedAway.(*net.TCPConn)})
		turnedAway.Close()
		c.Close()
	}
	if len(h.conns) > 200 {
		t.Errorf("it holds on to %d connections", len(h.conns))
	}
}
