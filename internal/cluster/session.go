package cluster

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"shoal/internal/fabric"
)

// ErrEvicted is the cause with which a session's context ends when the other
// front-ends have given up on it.
var ErrEvicted = errors.New("session was evicted")

// A Session is one run of a front-end.
type Session struct{}

// Options configure a session.
type Options struct {
	Name   string
	Seeds  []string // addresses of a few servers
	Logger *slog.Logger
	// Seed, if not 0, makes the session's random choices repeatable.
	Seed uint64
}

// FormatOptions describe a new cluster.
type FormatOptions struct {
	Enclosures [][]string // the servers of each
	BufferSize int64      // raw bytes per enclosure
	// MetadataShare is the part of each drive that holds cells; 0 means 1/6.
	MetadataShare float64
}

// Format writes the first map to blank enclosures.
func Format(ctx context.Context, f fabric.Fabric, o FormatOptions) error { panic("pending") }

// Join starts a session. ctx bounds only the joining.
func Join(ctx context.Context, f fabric.Fabric, o Options) (*Session, error) { panic("pending") }

// ID identifies the session.
func (s *Session) ID() SessionID { panic("pending") }

// Context ends when the session does. From then on every Op fails.
func (s *Session) Context() context.Context { panic("pending") }

// Logger is where the layers above report.
func (s *Session) Logger() *slog.Logger { panic("pending") }

// Close ends the session and, if it can do so promptly, evicts it from the map.
func (s *Session) Close() { panic("pending") }

// Abandon ends the session at once, and leaves its eviction to the others.
func (s *Session) Abandon(cause error) { panic("pending") }

// Map returns the latest map that the session knows. It costs an atomic load.
func (s *Session) Map() *Map { panic("pending") }

// An Op is a fabric.Op addressed to a drive of the map.
type Op struct {
	Drive DriveID
	fabric.Op
}

// Do runs ops side by side under m's guards, and returns when all are done. It
// sets their Slot and Guard, and resets Err and Resent. An op for a drive that
// is not Up in m fails at once with fabric.ErrUnreachable.
func (s *Session) Do(m *Map, ops []Op) { panic("pending") }

// Await is called after an op under m has failed with cause. It returns nil
// when it is worth trying again under s.Map(): at once if that is already newer
// than m, else when a newer one is learned or a short pause has passed.
func (s *Session) Await(ctx context.Context, m *Map, cause error) error { panic("pending") }

// Seal raises every Up drive to the epoch of the map that it returns. Sessions
// that this map has evicted can then write nowhere that counts.
func (s *Session) Seal(ctx context.Context) (*Map, error) { panic("pending") }

// Rebuilt records that every cell of each group has been read within the given
// configuration, which makes its members Full if that is still current.
func (s *Session) Rebuilt(ctx context.Context, configs map[GroupID]uint32) error { panic("pending") }

// Owns reports whether a piece of upkeep falls to this session, among those
// that are serving. Two sessions may briefly both think so.
func (s *Session) Owns(piece uint64) bool { panic("pending") }

// Now reads the cluster's clock: the median of the enclosures', carried forward
// by this process's monotonic clock. It never goes back.
func (s *Session) Now() time.Time { panic("pending") }

// Random returns a number from the session's own source.
func (s *Session) Random() uint64 { panic("pending") }

// Serving returns nil if this front-end can serve now, or else the reason.
func (s *Session) Serving() error { panic("pending") }
