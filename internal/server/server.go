// Package server is one of the two stateless paths to an enclosure.
//
// A server checks who is calling, opens a connection to the enclosure for that
// caller alone, and from then on moves bytes without looking at them. It holds
// nothing but bytes in transit, so it may die or freeze at any instruction:
// what it delivers late meets the enclosure's guards like any other request.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync/atomic"

	"shoal/internal/fabric/socket"
	"shoal/internal/fabric/wire"
)

const replyBufferSize = 256 << 10

// Options configure a server.
type Options struct {
	Enclosure string // the address of its unix socket; "@name" is abstract
	Key       []byte // the cluster's
	TLS       bool
	// Loops is how many threads relay small messages; at least 1. Each holds one
	// of the runtime's processors while it is busy.
	Loops  int
	Logger *slog.Logger // nil means slog.Default
}

// Serve relays the connections of ln until ctx ends, and then returns nil.
func Serve(ctx context.Context, ln net.Listener, opts Options) error {
	s := &server{
		enclosure:   opts.Enclosure,
		credentials: wire.NewCredentials(opts.Key, false),
		log:         cmp.Or(opts.Logger, slog.Default()),
	}
	for range max(opts.Loops, 1) {
		loop, err := socket.NewLoop()
		if err != nil {
			return err
		}
		defer loop.Close()
		s.loops = append(s.loops, loop)
	}
	return wire.NewCredentials(opts.Key, opts.TLS).Serve(ctx, ln, s.log, s.relay)
}

type server struct {
	enclosure   string
	credentials *wire.Credentials // towards the enclosure
	log         *slog.Logger
	loops       []*socket.Loop
	turn        atomic.Uint32 // picks a loop
	cutOff      atomic.Bool   // the last attempt to reach the enclosure failed
}

// relay joins front to the enclosure until either hangs up.
func (s *server) relay(ctx context.Context, front net.Conn, traffic wire.Traffic) {
	back, err := s.connect(ctx, traffic)
	if ctx.Err() == nil {
		s.note(err)
	}
	if err != nil {
		turnedAway.Inc()
		return
	}
	defer back.Close()
	connections.Inc()
	defer connections.Dec()

	if _, bare := front.(*net.TCPConn); bare && traffic == wire.SmallMessages {
		loop := s.loops[s.turn.Add(1)%uint32(len(s.loops))]
		err = loop.Join(ctx, front, back, requestBytes.Add, replyBytes.Add)
	} else {
		err = stream(ctx, front, back)
	}
	if err != nil && ctx.Err() == nil {
		s.log.Warn("cannot relay a connection", "err", err)
	}
}

// stream relays with a goroutine for each direction, so that large transfers and
// encryption hold up nobody else.
func stream(ctx context.Context, front, conn net.Conn) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	back, err := socket.Adopt(conn)
	if err != nil {
		return err
	}
	defer back.Close()

	var replies io.Writer = front
	if _, encrypted := front.(*tls.Conn); encrypted {
		go func() { io.Copy(meter{back, requestBytes}, front); hangUp() }()
	} else {
		bare, err := socket.Adopt(front)
		if err != nil {
			return err
		}
		replies = bare
		go func() { socket.Relay(back, bare, requestBytes.Add); hangUp() }()
	}
	// Replies are copied. They arrive as the page cache's scattered pages, which
	// cost more to pass on one by one than to gather.
	go func() { io.CopyBuffer(meter{replies, replyBytes}, back, make([]byte, replyBufferSize)); hangUp() }()
	<-ctx.Done()
	return nil
}

func (s *server) connect(ctx context.Context, traffic wire.Traffic) (net.Conn, error) {
	conn, err := net.Dial("unix", s.enclosure)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := s.credentials.Greet(conn, traffic); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// note logs changes in whether the enclosure can be reached.
func (s *server) note(err error) {
	switch was := s.cutOff.Swap(err != nil); {
	case err != nil && !was:
		s.log.Warn("cannot reach the enclosure", "socket", s.enclosure, "err", err)
	case err == nil && was:
		s.log.Info("reached the enclosure", "socket", s.enclosure)
	}
}
