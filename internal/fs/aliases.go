package fs

import (
	"context"

	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
)

// These names of the subpackages are part of this package's interface, so its users import nothing else.
type (
	Attr    = schema.Attr
	Ino     = schema.Ino
	Kind    = schema.Kind
	Machine = schema.Machine
	MountID = schema.MountID
	Part    = schema.Part
	Time    = schema.Time
	Upload  = schema.Upload
)

const (
	Root = schema.Root

	Regular     = schema.Regular
	Directory   = schema.Directory
	BlockDevice = schema.BlockDevice
	CharDevice  = schema.CharDevice
	Symlink     = schema.Symlink
	Socket      = schema.Socket
	FIFO        = schema.FIFO

	HiddenPrefix = schema.HiddenPrefix
	MaxFileSize  = schema.MaxFileSize
	StreamMemory = admit.StreamMemory
)

var (
	ErrCrossProject = schema.ErrCrossProject
	ErrDamaged      = schema.ErrDamaged
	ErrTooLarge     = schema.ErrTooLarge
)

// HiddenByLinuxAs is schema.HiddenByLinuxAs.
func HiddenByLinuxAs(name string) Ino { return schema.HiddenByLinuxAs(name) }

// WithClient is admit.WithClient.
func WithClient(ctx context.Context, name string) context.Context {
	return admit.WithClient(ctx, name)
}

// ErrNeedsLostDrive goes with an ErrDamaged that the return of a drive may cure.
var ErrNeedsLostDrive = stripe.ErrNeedsLostDrive
