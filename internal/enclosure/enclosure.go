// Package enclosure owns drives and stands for their controllers.
package enclosure

import (
	"context"
	"log/slog"
	"net"
)

// Options configure an enclosure.
type Options struct {
	Drives    []string     // directories, by slot; created if missing
	DriveSize int64        // of a blank drive; others keep their size
	Key       []byte       // the cluster's
	Logger    *slog.Logger // nil means slog.Default
}

// An Enclosure is a set of open drives.
type Enclosure struct{}

// Open opens the drives, formatting those that are blank.
func Open(opts Options) (*Enclosure, error) { panic("pending") }

// Serve answers the connections of ln until ctx ends, and then returns nil.
func (e *Enclosure) Serve(ctx context.Context, ln net.Listener) error { panic("pending") }

// Close releases the drives.
func (e *Enclosure) Close() error { panic("pending") }
