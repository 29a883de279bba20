package frontend

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/nfsclient"
)

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatal("still not so:", what)
		}
	}
}

func TestAFrontendThatCannotTellTheTimeDropsItsClients(t *testing.T) {
	listen := func() *net.TCPListener {
		l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			t.Fatal(err)
		}
		return l
	}
	c := clustertest.New(t, clustertest.Options{Instant: true})
	o := Options{Name: "fe0", Seeds: c.Seeds(), Fabric: c.NewHost(), Logger: slog.New(slog.DiscardHandler), S3: listen(), NFS: listen(), Admin: listen()}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- Run(ctx, o) }()
	defer func() { stop(); <-stopped }()

	var client nfsclient.Client
	connects := func() bool {
		var err error
		if client, err = nfsclient.Dial(ctx, o.NFS.Addr().String()); err != nil {
			t.Fatal(err)
		}
		opened := client
		t.Cleanup(func() { opened.Close() })
		return client.Null(ctx) == nil
	}
	skew := func(by time.Duration) { // so that no three of the four agree
		c.Enclosure(0).SkewClock(-by)
		c.Enclosure(1).SkewClock(by)
	}

	eventually(t, "it serves", connects)
	skew(time.Second)
	eventually(t, "its client is dropped", func() bool { return client.Null(ctx) != nil })
	if connects() {
		t.Error("it serves a new client")
	}
	skew(0)
	eventually(t, "it serves again", connects)
}
