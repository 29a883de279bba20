package nfs

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/nfs/xdr"
	nfs3 "shoal/internal/nfsclient"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

const testClusterID = 42

var (
	testKey    = []byte("the cluster's key")
	testSecret = [32]byte{1}
	ctx        = context.Background()
)

// A testCluster is two front-ends over simulated enclosures.
type testCluster struct {
	t        testing.TB
	db       *txn.DB // of the first
	servers  [2]*Server
	sessions [2]*cluster.Session
}

func newCluster(t testing.TB, without ...cluster.Feature) *testCluster {
	c, world := &testCluster{t: t}, clustertest.New(t, clustertest.Options{Instant: true, DriveSize: 4 << 30, Without: without})
	for i := range slices.Backward(c.servers[:]) {
		session, _ := world.Join(t)
		c.sessions[i] = session
		c.db = must(txn.Open(ctx, session, 16<<20))
		files := must(fs.Open(ctx, session, c.db, stripe.Open(session, c.db)))
		c.servers[i] = NewServer(Options{FS: files, DB: c.db, Locks: lock.Open(session, c.db, files.HasRoom), ClusterKey: testKey, Secret: testSecret, ClusterID: testClusterID, Budget: flow.NewBudget(flow.DefaultBudget), Logger: slog.New(slog.DiscardHandler)})
		t.Cleanup(c.servers[i].Drain)
	}
	return c
}

func (c *testCluster) export(e Export) {
	if err := AddExport(ctx, c.db, c.servers[0].fs, e); err != nil {
		c.t.Fatal(err)
	}
}

// dial connects as root to a front-end, which sees the client at peer.
func (c *testCluster) dial(frontend int, peer string) nfs3.Client {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(nfs3.Dial(ctx, listener.Addr().String()))
	c.t.Cleanup(func() { client.Close() })
	go c.servers[frontend].ServeConn(ctx, disguised{must(listener.Accept()), netip.MustParseAddrPort(peer)})
	return client
}

type disguised struct {
	net.Conn
	peer netip.AddrPort
}

func (d disguised) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(d.peer) }

// mountTwice exports everything to loopback, and connects one machine to both front-ends.
func (c *testCluster) mountTwice() (a, b nfs3.Client, root nfs3.Handle) {
	c.export(Export{Path: "/", Networks: Loopback()})
	a, b = c.dial(0, "127.0.0.1:40000"), c.dial(1, "127.0.0.1:40001")
	return a, b, must(a.Mount(ctx, "/"))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func equal[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

// refused returns a check on the results of a call.
func refused(t *testing.T, want nfs3.Status) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func words(values ...uint32) []byte {
	var e xdr.Encoder
	e.Uint32(values...)
	return e
}

func mode(bits uint32) nfs3.SetAttr { return nfs3.SetAttr{Mode: &bits} }

func rename(c nfs3.Client, fromDir nfs3.Handle, from string, toDir nfs3.Handle, to string) error {
	_, _, err := c.Rename(ctx, fromDir, from, toDir, to)
	return err
}

func contents(c nfs3.Client, small nfs3.Handle) string {
	buffer := make([]byte, 100)
	return string(buffer[:must(c.Read(ctx, small, 0, buffer)).Count])
}

func names(c nfs3.Client, small nfs3.Handle) string {
	var names []string
	for _, e := range must(c.ReadDir(ctx, small, nfs3.Cursor{}, 4096)).Entries {
		names = append(names, e.Name)
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func inParallel(n int, do func(i int)) {
	var group errgroup.Group
	group.SetLimit(256)
	for i := range n {
		group.Go(func() error { do(i); return nil })
	}
	group.Wait()
}
