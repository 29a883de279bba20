package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/pflag"

	"shoal/internal/admin"
	"shoal/internal/flow"
)

const (
	// Scrapers get one in so many of the connections that the process can afford.
	// The rest are for the fabric.
	scrapersOneIn = 8
)

// serveMetrics serves those of an enclosure or a server until ctx ends, unless
// addr is empty. It leaves out the default registry, which holds a front-end's.
func serveMetrics(ctx context.Context, addr string, own ...prometheus.Collector) error {
	if addr == "" {
		return nil
	}
	l, err := listen("tcp", addr, "admin")
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(admin.BuildInfo())
	registry.MustRegister(own...)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", admin.MetricsHandler(registry))
	server := flow.NewAdminServer(mux, slog.Default())
	context.AfterFunc(ctx, func() { server.Close() })
	conns := flow.NewTable(flow.ConnectionLimit() / scrapersOneIn)
	go server.Serve(conns.Listen(l.(*net.TCPListener)))
	return nil
}

// --admin serves a node's metrics, at a cost that was not measured. It is off because it opens a port
// with no password. Turn it on where something collects metrics, as the systemd units do.
// journal/bugs/sec1-unbounded-admin-ports.md says how the port is bounded.
func registerMetricsAddress(f *pflag.FlagSet, address *string) {
	f.StringVar(address, "admin", "", "`address` for /metrics (default none)")
}
