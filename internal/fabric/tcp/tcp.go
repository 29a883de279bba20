// Package tcp is the real fabric.
package tcp

import "shoal/internal/fabric"

// Options configure a fabric.
type Options struct {
	Key []byte // the cluster's
	TLS bool   // must agree with the servers
}

// New returns a fabric that reaches enclosures over TCP.
func New(opts Options) fabric.Fabric { panic("pending") }
