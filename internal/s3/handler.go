// Package s3 serves the namespace over Amazon's S3 protocol.
package s3

import (
	"context"
	"log/slog"
	"net"
	"net/http"

	"shoal/internal/access"
	"shoal/internal/fs"
)

// Options configure a handler.
type Options struct {
	FS   *fs.FS
	Keys *access.Keys
	// Region is what signatures must be scoped to; empty means us-east-1.
	Region string
	// Domains enable virtual-host style: under "s3.example.com", the host
	// "b.s3.example.com" names the bucket b.
	Domains []string
	Logger  *slog.Logger
}

// NewHandler returns a handler for one session. Its server must use ConnContext,
// and speak HTTP/1 only: a request is dated by its connection. It bounds the
// time that it waits for a body itself, so the server needs only
// ReadHeaderTimeout and IdleTimeout.
func NewHandler(o Options) http.Handler { panic("pending") }

// ConnContext is the http.Server hook that lets the handler date requests. The
// server's listener should come from arrival.Listen, with or without TLS on top.
func ConnContext(ctx context.Context, c net.Conn) context.Context { panic("pending") }
