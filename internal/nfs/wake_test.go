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

// dialHeld returns a client whose calls all look ten seconds old.
func (c *testCluster) dialHeld(peer string) nfs3.Client {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	held := must(nfs3.Dial(ctx, listener.Addr().String()))
	c.t.Cleanup(func() { held.Close() })
	conn := disguised{must(listener.Accept()), netip.MustParseAddrPort(peer)}
	go c.servers[1].ServeConn(ctx, heldConn{conn, time.Now().Add(-10 * time.Second)})
	return held
}

func TestAKernelIsMadeToReconnectForAnOvertakenCall(t *testing.T) {
	c := newCluster(t)
	fresh, root := c.mountOldExport()
	must(fresh.Create(ctx, root, "newer", nfs3.SetAttr{}))
	if _, err := c.dialHeld("127.0.0.1:700").Remove(ctx, root, "newer"); !errors.Is(err, nfs3.ErrBroken) {
		t.Errorf("the call got %v", err)
	}
	must(c.dial(1, "127.0.0.1:700").Remove(ctx, root, "newer"))
}

func TestACallIsDatedByItsConnection(t *testing.T) {
	c := newCluster(t)
	fresh, root := c.mountOldExport()
	held := c.dialHeld("127.0.0.1:40002")

	must(fresh.Create(ctx, root, "newer", nfs3.SetAttr{}))
	refused(t, nfs3.ErrJukebox)(held.Remove(ctx, root, "newer"))
	must(held.Create(ctx, root, "unused", nfs3.SetAttr{}))
}

// The fault tests excuse these closes on a busy machine, so they would not notice needless ones.
func TestOnlyADoubtCostsARefusedCallItsConnection(t *testing.T) {
	for _, c := range []struct {
		isInDoubt bool
		age       time.Duration
		isClosed  bool
	}{
		{false, time.Minute, false},
		{true, time.Second, true},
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
