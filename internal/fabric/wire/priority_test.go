package wire

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"shoal/internal/fabric/congestion"
)

func TestAServerMarksAllRepliesButThoseToBulkReads(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	credentials := NewCredentials([]byte("key"), false)
	marks := make(chan int, 1)
	go credentials.Serve(t.Context(), listener, slog.New(slog.DiscardHandler), func(_ context.Context, conn net.Conn, _ Traffic) {
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		raw.Control(func(fd uintptr) {
			typeOfService, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_TOS)
			marks <- typeOfService >> 2
		})
	})
	for traffic, want := range map[Traffic]int{AnyTraffic: congestion.DefaultDSCP, SmallMessages: congestion.DefaultDSCP, BulkReads: 0} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if _, err := credentials.Greet(conn, traffic); err != nil {
			t.Fatal(err)
		}
		if got := <-marks; got != want {
			t.Errorf("traffic %d has DSCP %d, want %d", traffic, got, want)
		}
	}
}
