package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"shoal/internal/admin"
	"shoal/internal/flow"
)

const (
	metricsUsage = "`address` for /metrics (default none)"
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
