package schema

import (
	"errors"
	"time"
)

// An Ino identifies an inode. It is never reused.
type Ino uint64

// Root is the directory whose subdirectories are the buckets.
const Root Ino = 1

const MaxFileSize = 1 << 60

// Kind is the type of an inode. The values are those of NFS.
type Kind uint8

const (
	Regular Kind = iota + 1
	Directory
	BlockDevice
	CharDevice
	Symlink
	Socket
	FIFO
)

var ErrTooLarge = errors.New("file too large")

var ErrCrossProject = errors.New("the names are in different projects")

var ErrDamaged = errors.New("more is lost than redundancy can restore")

// A Time is nanoseconds since 1970.
type Time int64

// Std converts t.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)) }

// Attr is what stat returns.
type Attr struct {
	Ino                 Ino
	Kind                Kind
	Mode                uint32 // 0o7777 at most
	Links               uint32
	HiddenLinks         uint32  // how many of Links are hidden names: see hidden.go
	HiddenBy            Machine // whose Linux client has hidden another, or 0
	UID, GID            uint32
	Size                int64
	Holes               int64  // how much of Size is known never to have been written: see inode_file.go
	Device              uint64 // major<<32 | minor
	Atime, Mtime, Ctime Time
	Project             Ino // the top directory of its project, or 0
	// IsLingering says that the file has lost its last name, which Links still counts. See ../name_linger.go.
	IsLingering bool
	MapLeases   MapLeases
	// Shared is set on a bucket that was made over S3, and on the directories that keys
	// imply below it. A grant to write in the bucket stands in for permission to write
	// there. Setting the directory's mode or owner ends that: they then mean what they say.
	// It counts only while every directory above it in the bucket has it too.
	Shared bool
}
