// Package server is one of the two stateless paths to an enclosure.
package server

import (
	"context"
	"log/slog"
	"net"
)

// Options configure a server.
type Options struct {
	Enclosure string // the address of its unix socket; "@name" is abstract
	Key       []byte // the cluster's
	TLS       bool
	Logger    *slog.Logger // nil means slog.Default
}

// Serve relays the connections of ln until ctx ends, and then returns nil.
func Serve(ctx context.Context, ln net.Listener, opts Options) error { panic("pending") }
