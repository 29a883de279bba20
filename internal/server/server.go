// Package server is one of the two stateless paths to an enclosure.
//
// A server checks who is calling, and then passes on its bytes. Large transfers
// get a connection to the enclosure each, and cold reads come in shared memory (stream.go).
// Small messages share one connection (trunk.go).
//
// A server holds nothing but requests and replies in transit, so it may die or freeze at any
// instruction: what it delivers late meets the enclosure's guards like any other request.
package server

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"shoal/internal/fabric/socket"
	"shoal/internal/fabric/wire"
)

// Options configure a server.
type Options struct {
	Enclosure string // the address of its unix socket; "@name" is abstract
	Key       []byte // the cluster's
	TLS       bool
	// TrustsNetwork leaves connections from other machines unauthenticated after their handshake, unless TLS is set.
	TrustsNetwork bool
	// Loops is how many threads relay small messages; at least 1. Each holds one
	// of the runtime's processors while it is busy.
	Loops  int
	Logger *slog.Logger // nil means slog.Default
}

// Serve relays the connections of ln until ctx ends, and then returns nil.
func Serve(ctx context.Context, ln net.Listener, opts Options) error {
	s := &server{
		name:        rand.Uint64(),
		enclosure:   opts.Enclosure,
		credentials: wire.NewCredentials(opts.Key, false),
		log:         cmp.Or(opts.Logger, slog.Default()),
	}
	for range max(opts.Loops, 1) {
		loop, err := socket.NewLoop()
		if err != nil {
			return err
		}
		j := &junction{server: s, loop: loop}
		defer j.close()
		s.junctions = append(s.junctions, j)
	}
	credentials := wire.NewCredentials(opts.Key, opts.TLS)
	credentials.TrustsNetwork = opts.TrustsNetwork
	return credentials.Serve(ctx, ln, s.log, s.relay)
}

type server struct {
	name         uint64 // by which the enclosure knows its shared memory
	enclosure    string
	credentials  *wire.Credentials // towards the enclosure
	log          *slog.Logger
	junctions    []*junction
	turn         atomic.Uint32 // picks a junction
	cutOff       atomic.Bool   // the last attempt to reach the enclosure failed
	warnOfCopies sync.Once
}

// relay joins front to the enclosure until either hangs up.
func (s *server) relay(ctx context.Context, front net.Conn, traffic wire.Traffic) {
	connections.Inc()
	defer connections.Dec()
	var err error
	if _, bare := front.(*net.TCPConn); bare && traffic == wire.SmallMessages {
		err = s.junctions[s.turn.Add(1)%uint32(len(s.junctions))].join(ctx, front)
	} else {
		err = s.stream(ctx, front, traffic)
	}
	switch {
	case errors.Is(err, errCutOff):
		turnedAway.Inc()
	case err != nil && ctx.Err() == nil:
		s.log.Warn("cannot relay a connection", "peer", front.RemoteAddr(), "err", err)
	}
}

var errCutOff = errors.New("cannot reach the enclosure")

func (s *server) connect(ctx context.Context, traffic wire.Traffic) (net.Conn, error) {
	conn, err := socket.Dial(s.enclosure)
	if err == nil {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if _, err = s.credentials.Greet(conn, traffic); err != nil {
			conn.Close()
		}
	}
	if ctx.Err() == nil {
		s.note(err)
	}
	if err != nil {
		return nil, errCutOff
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
