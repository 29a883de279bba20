package wire

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/test/openbug"
)

// A pipeListener hands Serve connections that seem to come from any host.
type pipeListener struct {
	net.Listener
	conns chan net.Conn
}

type connFrom struct {
	net.Conn
	host uint16
}

func (c connFrom) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(10, 0, byte(c.host>>8), byte(c.host))}
}

func (l pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l.conns)
	return nil
}

func (l pipeListener) dialFrom(host uint16) net.Conn {
	near, far := net.Pipe()
	l.conns <- connFrom{far, host}
	return near
}

func isOpen(conn net.Conn) bool {
	conn.SetReadDeadline(time.Now())
	_, err := conn.Read(make([]byte, 1))
	return err != io.EOF
}

func TestAFloodOfStrangersIsBoundedAndDisplacesNoOtherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, credentials := pipeListener{conns: make(chan net.Conn)}, NewCredentials([]byte("key"), false)
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		defer serving.Wait()
		defer stop()
		serving.Go(func() {
			credentials.Serve(ctx, listener, slog.New(slog.DiscardHandler), func(context.Context, net.Conn, Traffic) {})
		})

		member := listener.dialFrom(1)
		var strangers []net.Conn
		for range 3 * maxStrangers {
			strangers = append(strangers, listener.dialFrom(66))
		}
		synctest.Wait()
		if !isOpen(member) {
			t.Error("the member was displaced before it could prove itself")
		}
		if strangers = slices.DeleteFunc(strangers, func(c net.Conn) bool { return !isOpen(c) }); len(strangers) > maxStrangers {
			t.Errorf("%d strangers are connected", len(strangers))
		}
		time.Sleep(handshakeTimeout)
		synctest.Wait()
		if slices.ContainsFunc(strangers, isOpen) {
			t.Error("a stranger has outstayed the time for its handshake")
		}
	})
}

// outlastsACrowd reports whether a host's handshake stays open while many other hosts connect once each.
func outlastsACrowd(t *testing.T, hasConnectedBefore bool) (outlasts bool) {
	synctest.Test(t, func(t *testing.T) {
		listener, credentials := pipeListener{conns: make(chan net.Conn)}, NewCredentials([]byte("key"), true)
		ctx, stop := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		defer serving.Wait()
		defer stop()
		serving.Go(func() {
			credentials.Serve(ctx, listener, slog.New(slog.DiscardHandler), func(context.Context, net.Conn, Traffic) {})
		})
		if hasConnectedBefore {
			first, err := credentials.Greet(listener.dialFrom(1), AnyTraffic)
			if err != nil {
				t.Fatal(err)
			}
			io.Copy(io.Discard, first)
		}

		member := listener.dialFrom(1)
		for host := range uint16(2 * maxStrangers) {
			listener.dialFrom(2 + host)
		}
		synctest.Wait()
		outlasts = isOpen(member)
	})
	return outlasts
}

func TestACrowdOfHostsDoesNotDisplaceOneThatHasProvedTheKey(t *testing.T) {
	if !outlastsACrowd(t, true) {
		t.Error("the member was displaced")
	}
}

func TestACrowdOfHostsDoesNotDisplaceAFirstHandshake(t *testing.T) {
	openbug.Certain(t, "LOG20", "the newcomer was displaced")
	if !outlastsACrowd(t, false) {
		t.Error("the newcomer was displaced")
	}
}
