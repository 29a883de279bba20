package relay

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/bench/usage"
	"shoal/internal/fabric/congestion"
)

const dialTimeout = 10 * time.Second

// A Link is a connection to a relay or a sink, which carries many calls at once.
type Link struct {
	conn net.Conn
	out  chan frame
	// alive ends, with the cause, when the connection does.
	alive context.Context
	fail  context.CancelCauseFunc

	lastID  atomic.Uint32
	waiting sync.Map // an id to the chan struct{} that its answer closes
	// backlog is the bytes of the calls that have not been answered.
	backlog atomic.Int64
}

// Dial returns a link to the relay or sink at an address.
func Dial(ctx context.Context, address string) (*Link, error) {
	conn, err := open(ctx, address, func() opening { return opening{Purpose: forCalls} })
	if err != nil {
		return nil, err
	}
	l := &Link{conn: conn, out: make(chan frame, maxCalls)}
	l.alive, l.fail = context.WithCancelCause(context.Background())
	context.AfterFunc(l.alive, func() { conn.Close() })
	go func() { l.fail(writeFrames(conn, l.out, l.alive.Done())) }()
	go func() { l.fail(l.receive()) }()
	return l, nil
}

// open asks for the opening only once it is connected, since that may say how long ago something was.
func open(ctx context.Context, address string, compose func() opening) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	congestion.TuneForFabric(conn)
	first := compose()
	first.Magic = magic
	if err := binary.Write(conn, binary.LittleEndian, first); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// Close fails the calls in flight.
func (l *Link) Close() { l.fail(net.ErrClosed) }

func (l *Link) receive() error {
	r := bufio.NewReaderSize(l.conn, readBufferSize)
	for {
		f, err := readFrame(r)
		if err != nil {
			return err
		}
		if answered, ok := l.waiting.LoadAndDelete(f.id); ok {
			close(answered.(chan struct{}))
		}
	}
}

// Call makes a call, and waits for its answer.
func (l *Link) Call(ctx context.Context, c Call) error { return l.start(ctx, c)() }

// start sends a call. Its caller must call wait.
func (l *Link) start(ctx context.Context, c Call) (wait func() error) {
	id, answered := l.lastID.Add(1), make(chan struct{})
	bytes := int64(c.Size + c.Reply)
	l.backlog.Add(bytes)
	l.waiting.Store(id, answered)
	select {
	case l.out <- frame{id, c}:
	case <-l.alive.Done():
	case <-ctx.Done():
	}
	return func() error {
		defer l.backlog.Add(-bytes)
		select {
		case <-answered:
			return nil
		case <-l.alive.Done():
			return fmt.Errorf("the relay at %v: %w", l.conn.RemoteAddr(), context.Cause(l.alive))
		case <-ctx.Done():
			l.waiting.Delete(id)
			return context.Cause(ctx)
		}
	}
}

// A Report is a part of the history of a relay's machine, and of the node beside it.
type Report struct {
	Machine string        `json:"machine,omitempty"` // as in the Server
	History usage.History `json:"history"`
}

// Ask asks a relay or a sink for its machine's history between two times of this machine's clock.
func Ask(ctx context.Context, address string, from, to time.Time) (report Report, err error) {
	conn, err := open(ctx, address, func() opening {
		return opening{Purpose: forReport, From: time.Since(from), To: time.Since(to)}
	})
	if err != nil {
		return report, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := json.NewDecoder(conn).Decode(&report); err != nil {
		return report, fmt.Errorf("read the report of the relay at %s: %w", address, err)
	}
	return report, nil
}
