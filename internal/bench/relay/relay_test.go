package relay

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/bench/usage"
)

// A tap is a listener that counts what its connections receive.
type tap struct {
	net.Listener
	received atomic.Int64
	stop     func()
}

type tappedConn struct {
	net.Conn
	tap *tap
}

func (l *tap) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return tappedConn{conn, l}, err
}

func (c tappedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.tap.received.Add(int64(n))
	return n, err
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

func start(t *testing.T, s Server) *tap {
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	l := &tap{Listener: listen(t), stop: func() { cancel(); serving.Wait() }}
	serving.Go(func() {
		if err := s.Serve(ctx, l); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(l.stop)
	return l
}

func dial(t *testing.T, server net.Listener) *Link {
	link, err := Dial(t.Context(), server.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(link.Close)
	return link
}

func connect(t *testing.T, listeners ...net.Listener) *Sinks {
	var addresses []string
	for _, l := range listeners {
		addresses = append(addresses, l.Addr().String())
	}
	sinks, err := Connect(t.Context(), addresses)
	if err != nil {
		t.Fatal(err)
	}
	return sinks
}

func TestEachSinkGetsItsBytes(t *testing.T) {
	sinks := []*tap{start(t, Server{}), start(t, Server{}), start(t, Server{})}
	relay := start(t, Server{Sinks: connect(t, sinks[0], sinks[1], sinks[2])})
	if err := dial(t, relay).Call(t.Context(), Call{Size: 1_000_000, Reply: 5000, Sinks: 3, Forward: 300_000}); err != nil {
		t.Fatal(err)
	}
	const overhead = 100
	for l, want := range map[*tap]int64{relay: 1_000_000, sinks[0]: 300_000, sinks[1]: 300_000, sinks[2]: 300_000} {
		if got := l.received.Load(); got < want || got > want+overhead {
			t.Errorf("received %d bytes, want %d", got, want)
		}
	}
}

func TestASinkThatIsBehindIsPassedOver(t *testing.T) {
	silent := listen(t)
	sinks := connect(t, silent, start(t, Server{}))
	sinks.small[0].Load().start(t.Context(), Call{Size: 1})
	link := dial(t, start(t, Server{Sinks: sinks}))
	for range 100 {
		if err := link.Call(t.Context(), Call{Sinks: 1, Forward: 1000}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCallsFailOnceNoSinkIsLeft(t *testing.T) {
	sink := start(t, Server{})
	link := dial(t, start(t, Server{Sinks: connect(t, sink)}))
	sink.stop()
	if err := link.Call(t.Context(), Call{Sinks: 1}); err == nil {
		t.Error("a call was answered")
	}
}

func TestBadCallsEndTheirConnection(t *testing.T) {
	sink := start(t, Server{})
	for _, call := range []Call{{Reply: maxBytes + 1}, {Forward: maxBytes + 1}, {Sinks: maxSinks + 1}, {Sinks: 1}} {
		if err := dial(t, sink).Call(t.Context(), call); !errors.Is(err, io.EOF) {
			t.Errorf("%+v: got %v", call, err)
		}
	}
	if err := dial(t, sink).Call(t.Context(), Call{Size: maxBytes, Reply: maxBytes}); err != nil {
		t.Error(err)
	}
}

func TestAReportHasTheRoundTrips(t *testing.T) {
	began := time.Now()
	recorder, err := usage.Record(usage.Node{})
	if err != nil {
		t.Fatal(err)
	}
	defer recorder.Close()
	sink := start(t, Server{})
	sinks := connect(t, sink)
	go sinks.Ping(t.Context(), recorder)
	relay := start(t, Server{Sinks: sinks, Recorder: recorder, Machine: "here"})
	for ; time.Since(began) < time.Minute; time.Sleep(pingInterval) {
		report, err := Ask(t.Context(), relay.Addr().String(), began, time.Now())
		if err != nil || report.Machine != "here" {
			t.Fatal(report, err)
		}
		if report.History.Gain(usage.TripSecondsPrefix+sink.Addr().String(), 0, time.Since(began).Seconds()) > 0 {
			return
		}
	}
	t.Error("no round trip was reported")
}
