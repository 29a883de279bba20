package nfsclient

import (
	"encoding/binary"
	"time"
)

// SnapshotNameLease is how long after asking a client may go on using the name of a snapshot. It is less than fs.SnapshotNameLease.
const SnapshotNameLease = 400 * time.Millisecond

// These describe Shoal's handles at and below .snapshot. See nfs/handle.go.
const (
	snapshotHandleKind = 3
	snapshotHandleSize = 52
	snapshotIDOffset   = 32
)

func (h Handle) hasRealm() bool { return len(h) == snapshotHandleSize && h[0] == snapshotHandleKind }

// IsInSnapshot reports whether a handle is that of something which never changes.
func (h Handle) IsInSnapshot() bool {
	return h.hasRealm() && binary.BigEndian.Uint64(h[snapshotIDOffset:]) != 0
}

// IsSnapshotList reports whether a handle is that of a directory .snapshot.
func (h Handle) IsSnapshotList() bool { return h.hasRealm() && !h.IsInSnapshot() }
