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
	"io"
	"log/slog"
	"net"
	"sync/atomic"

	"shoal/internal/fabric/wire"
)

// Options configure a server.
type Options struct {
	Enclosure string // the address of its unix socket; "@name" is abstract
	Key       []byte // the cluster's
	TLS       bool
	Logger    *slog.Logger // nil means slog.Default
}

// Serve relays the connections of ln until ctx ends, and then returns nil.
func Serve(ctx context.Context, ln net.Listener, opts Options) error {
	s := &server{
		enclosure:   opts.Enclosure,
		credentials: wire.NewCredentials(opts.Key, false),
		log:         cmp.Or(opts.Logger, slog.Default()),
	}
	return wire.NewCredentials(opts.Key, opts.TLS).Serve(ctx, ln, s.log, func(front net.Conn) { s.relay(ctx, front) })
}

type server struct {
	enclosure   string
	credentials *wire.Credentials // towards the enclosure
	log         *slog.Logger
	cutOff      atomic.Bool // the last attempt to reach the enclosure failed
}

// relay joins front to the enclosure until either hangs up.
func (s *server) relay(ctx context.Context, front net.Conn) {
	back, err := net.Dial("unix", s.enclosure)
	if err != nil {
		s.note(err)
		return
	}
	defer back.Close()
	defer context.AfterFunc(ctx, func() { back.Close() })()
	wire.Tune(back)
	_, err = s.credentials.Greet(back)
	if s.note(err); err != nil {
		return
	}

	// Between bare sockets, io.Copy is splice(2).
	ended := make(chan struct{}, 2)
	go func() { io.Copy(back, front); ended <- struct{}{} }()
	go func() { io.Copy(front, back); ended <- struct{}{} }()
	<-ended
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
