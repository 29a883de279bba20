package wire

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"shoal/internal/fabric/congestion"
)

const (
	// maxStrangers bounds the connections that have yet to prove themselves. A
	// new one displaces the oldest, so that idlers cannot shut out members.
	maxStrangers = 1024
	// acceptPause is the wait after a failure to accept, as for want of descriptors.
	acceptPause = 50 * time.Millisecond
	// After loggedRefusals, only one a second is logged, so that strangers cannot fill the disk.
	loggedRefusals = 100
)

// Serve calls handle, in a goroutine, for each connection of ln that passes the
// handshake. When ctx ends it closes ln and every connection, waits for the
// handlers, whose context has ended too, and returns nil.
func (c *Credentials) Serve(ctx context.Context, ln net.Listener, log *slog.Logger, handle func(context.Context, net.Conn, Traffic)) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { ln.Close() })

	var strangers lobby
	refusals := rate.Sometimes{First: loggedRefusals, Interval: time.Second}
	var warnOfRelay sync.Once
	for {
		conn, err := ln.Accept()
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			log.Warn("cannot accept a connection", "err", err)
			time.Sleep(acceptPause)
			continue
		}
		congestion.TuneForFabric(conn)
		seat := strangers.enter(conn)
		handlers.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			member, traffic, err := c.Admit(conn)
			strangers.leave(seat, conn)
			if err == nil && member != conn && !c.alwaysTLS {
				warnOfRelay.Do(func() {
					log.Warn("something relays connections, or translates their addresses; they are encrypted, which takes more CPU", "peer", conn.RemoteAddr())
				})
			}
			if err == nil {
				handle(ctx, member, traffic)
			} else if !errors.Is(err, io.EOF) && !errors.As(err, new(*net.OpError)) {
				refusals.Do(func() { log.Warn("refused a connection", "peer", conn.RemoteAddr(), "err", err) })
			}
		})
	}
}

// A lobby holds the latest connections until their handshakes end.
type lobby struct {
	mu    sync.Mutex
	seats [maxStrangers]net.Conn
	next  int
}

func (l *lobby) enter(conn net.Conn) (seat int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seat, l.next = l.next, (l.next+1)%maxStrangers
	if oldest := l.seats[seat]; oldest != nil {
		oldest.Close()
	}
	l.seats[seat] = conn
	return seat
}

func (l *lobby) leave(seat int, conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.seats[seat] == conn {
		l.seats[seat] = nil
	}
}
