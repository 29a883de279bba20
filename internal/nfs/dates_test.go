package nfs

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"shoal/internal/fs"
	nfs3 "shoal/internal/nfsclient"
	"shoal/internal/txn"
)

// dialDating connects as a native mount does, and learns the time.
func (c *testCluster) dialDating() (nfs3.Client, *nfs3.Clock) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	clock := new(nfs3.Clock)
	socket := must(net.Dial("tcp", listener.Addr().String()))
	client := nfs3.Client{Transport: nfs3.NewDatingConn(socket.(*net.TCPConn), clock)}
	c.t.Cleanup(func() { client.Close() })
	go c.servers[1].ServeConn(ctx, disguised{must(listener.Accept()), netip.MustParseAddrPort("127.0.0.1:40002")})
	if err := client.Null(ctx); err != nil {
		c.t.Fatal(err)
	}
	return client, clock
}

// mountOldExport leaves no stamp on the export, which would refuse every call that is dated before it.
func (c *testCluster) mountOldExport() (nfs3.Client, nfs3.Handle) {
	record := encodeRules(fs.Root, []Export{{Path: "/", Networks: Loopback()}})
	err := c.db.Run(ctx, func(tx *txn.Tx) error {
		tx.Put(exportKey("/"), record)
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	client := c.dial(0, "127.0.0.1:40000")
	return client, must(client.Mount(ctx, "/"))
}

func TestACallIsDatedByItsClient(t *testing.T) {
	c := newCluster(t)
	fresh, root := c.mountOldExport()
	late, clock := c.dialDating()
	late.Departure = func(nfs3.Date) nfs3.Date { return clock.Now() - nfs3.Date(10*time.Second) }

	must(fresh.Create(ctx, root, "newer", nfs3.SetAttr{}))
	refused(t, nfs3.ErrJukebox)(late.Remove(ctx, root, "newer"))
	must(late.Create(ctx, root, "unused", nfs3.SetAttr{}))
}

// repeating says of each call that a copy of it had no answer.
type repeating struct {
	nfs3.Transport
	first nfs3.Date
}

func (r repeating) RoundTrip(ctx context.Context, call *nfs3.Call) error {
	call.FirstUnanswered = r.first
	return r.Transport.RoundTrip(ctx, call)
}

func TestACopyIsRefusedOnceTheFirstMayHaveBeenForgotten(t *testing.T) {
	c := newCluster(t)
	fresh, _, root := c.mountTwice()
	must(fresh.Create(ctx, root, "newer", nfs3.SetAttr{}))
	client, clock := c.dialDating()
	client.Transport = repeating{client.Transport, clock.Now() - nfs3.Date(txn.StampLifetime)}
	refused(t, nfs3.ErrJukebox)(client.Remove(ctx, root, "newer"))
	must(fresh.Lookup(ctx, root, "newer"))
}

func TestAWriteThatIsSentAgainAsStableTakesEffectOnce(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	file := must(a.Create(ctx, root, "file", nfs3.SetAttr{})).Handle
	first := a.WithXID(nfs3.NewXID())
	must(first.Write(ctx, file, 0, []byte("old"), nfs3.Unstable))
	must(b.Write(ctx, file, 0, []byte("new"), nfs3.FileSync))
	must(first.Write(ctx, file, 0, []byte("old"), nfs3.FileSync))
	equal(t, contents(a, file), "new")
}
