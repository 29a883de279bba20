package nfs

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/nfs/rpc"
	nfs3 "shoal/internal/nfsclient"
)

// A heldConn's calls have all been in its socket since one time.
type heldConn struct {
	disguised
	since time.Time
}

func (c heldConn) Arrived() time.Time { return c.since }
func (heldConn) PeerClosed() bool     { return false }

func TestACallIsDatedByItsConnection(t *testing.T) {
	c := newCluster(t)
	fresh, root := c.mountOldExport()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	held := must(nfs3.Dial(ctx, listener.Addr().String()))
	defer held.Close()
	conn := disguised{must(listener.Accept()), netip.MustParseAddrPort("127.0.0.1:40002")}
	go c.servers[1].ServeConn(ctx, heldConn{conn, time.Now().Add(-10 * time.Second)})

	must(fresh.Create(ctx, root, "newer", nfs3.SetAttr{}))
	refused(t, nfs3.ErrJukebox)(held.Remove(ctx, root, "newer"))
	must(held.Create(ctx, root, "unused", nfs3.SetAttr{}))
}

// The fault tests excuse these closes on a busy machine, so they would not notice needless ones.
func TestOnlyALongDoubtCostsARefusedCallItsConnection(t *testing.T) {
	for _, c := range []struct {
		isInDoubt bool
		age       time.Duration
		isClosed  bool
	}{
		{false, time.Minute, false},
		{true, 14 * time.Second, false},
		{true, 16 * time.Second, true},
	} {
		now := time.Now()
		r := request{Call: &rpc.Call{InDoubt: c.isInDoubt, Arrived: now.Add(-c.age), Received: now}}
		err := r.serveMindingAge(&procedure{serve: func(*request, fs.Ino) error { return fs.ErrTooOld }}, fs.Root, nil)
		if errors.Is(err, rpc.ErrReconnect) != c.isClosed {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
