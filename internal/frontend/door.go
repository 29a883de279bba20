package frontend

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// holdLimit is how long clients may be kept waiting for the next session.
// After that they are turned away, so that they try another front-end.
const holdLimit = 2 * time.Second

// A door is a listening socket that outlives sessions. It hands each connection
// to whichever session is asking for one.
type door struct {
	listener net.Listener
	accepted chan net.Conn
	greet    func(net.Conn) // if not nil, is shown each connection first
	// isImpatient says that no session will ask soon, so that no connection is held for one.
	isImpatient atomic.Bool
}

func newDoor(l net.Listener) *door {
	return &door{listener: l, accepted: make(chan net.Conn)}
}

// run accepts connections until ctx ends, and then closes the socket.
func (d *door) run(ctx context.Context) {
	context.AfterFunc(ctx, func() { d.listener.Close() })
	patience := holdLimit
	for {
		conn, err := d.listener.Accept()
		if err != nil {
			return // a listener of a flow.Table fails only once it is closed
		}
		if d.greet != nil {
			d.greet(conn)
		}
		// One connection has done the waiting for all that queue behind it.
		if d.handOver(ctx, conn, patience) {
			patience = holdLimit
		} else {
			patience = 0
			turnedAway.Inc()
			conn.Close()
		}
	}
}

func (d *door) handOver(ctx context.Context, conn net.Conn, patience time.Duration) bool {
	select {
	case d.accepted <- conn:
		return true
	default:
	}
	if d.isImpatient.Load() {
		return false
	}
	select {
	case d.accepted <- conn:
		return true
	case <-time.After(patience):
		return false
	case <-ctx.Done():
		return false
	}
}

// open returns a listener for the door's connections. Closing it, as the end of
// ctx does, leaves the socket open.
func (d *door) open(ctx context.Context) net.Listener {
	ctx, cancel := context.WithCancel(ctx)
	return &opening{d, ctx.Done(), cancel}
}

type opening struct {
	door   *door
	closed <-chan struct{}
	close  func()
}

func (o *opening) Addr() net.Addr { return o.door.listener.Addr() }
func (o *opening) Close() error   { o.close(); return nil }

func (o *opening) Accept() (net.Conn, error) {
	select {
	case conn := <-o.door.accepted:
		return conn, nil
	case <-o.closed:
		return nil, net.ErrClosed
	}
}
