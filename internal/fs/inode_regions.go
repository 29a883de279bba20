package fs

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/bits"
	"slices"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// declareRegions keeps the writers of different sessions in different leaves.
func (f *FS) declareRegions() {
	id := f.session.ID()
	f.db.Declare(keyspace.Inodes, txn.Region{
		Boundaries: func() [][]byte { return inodeBoundaries(id) },
		Keeps: func(m *cluster.Map, low []byte) bool {
			if len(low) != schema.InodeKeySize {
				return false
			}
			ino, _, _ := schema.ParseKey(low)
			return !m.Evicted(ino.Session()) && slices.ContainsFunc(inodeBoundaries(ino.Session()), func(key []byte) bool {
				return bytes.Equal(key, low)
			})
		},
		Unit:    schema.InodeKeySize,
		MoveCut: beforeChunk,
	})
	f.db.Declare(keyspace.Uploads, txn.Region{
		Boundaries: func() [][]byte { return [][]byte{schema.UploadShardKey(id)} },
		Keeps: func(m *cluster.Map, low []byte) bool {
			return slices.ContainsFunc(m.Sessions, func(s cluster.SessionInfo) bool { return bytes.Equal(schema.UploadShardKey(s.ID), low) })
		},
	})
	f.db.Declare(keyspace.Lingering, txn.Region{
		Boundaries: func() [][]byte { return [][]byte{queueStart(id), queueStart(id + 1)} },
		Keeps: func(m *cluster.Map, low []byte) bool {
			return slices.ContainsFunc(m.Sessions, func(s cluster.SessionInfo) bool {
				return bytes.Equal(queueStart(s.ID), low) || bytes.Equal(queueStart(s.ID+1), low)
			})
		},
	})
	f.db.Declare(keyspace.Lanes, txn.Region{Boundaries: f.laneBoundaries, Keeps: keepsLane, Shared: true})
}

// inodeBoundaries are where a session's directories begin, and its files.
func inodeBoundaries(s cluster.SessionID) [][]byte {
	return [][]byte{firstIno(s).Key(), (firstIno(s) | schema.FileBit).Key()}
}

const (
	// leavesPerSession is how many leaves the shared lanes are given for each
	// session. Creates that share a leaf in one session also share a CAS, so a small
	// cluster does better with fewer leaves than lanes.
	leavesPerSession = 16
	// The shared lanes keep at most one cell in so many.
	laneCellShare = 32
)

// lanesPerLeaf is a power of two, so more sessions only add boundaries.
func lanesPerLeaf(m *cluster.Map, sessions int) int {
	leaves := min(sessions*leavesPerSession, int(cell.Count(m)/laneCellShare), lanes)
	return lanes >> (bits.Len(uint(max(leaves, 1))) - 1)
}

func laneStart(lane int) []byte {
	return binary.BigEndian.AppendUint16([]byte{keyspace.Lanes}, uint16(lane))
}

// laneBoundaries leaves the work to one session.
func (f *FS) laneBoundaries() (keys [][]byte) {
	if !f.session.Owns(uint64(keyspace.Lanes)) {
		return nil
	}
	m := f.session.Map()
	for lane := 0; lane < lanes; lane += lanesPerLeaf(m, len(m.Sessions)) {
		keys = append(keys, laneStart(lane))
	}
	return keys
}

// keepsLane allows for more sessions than there are, so that the leaves outlast a
// restart of some front-ends.
func keepsLane(m *cluster.Map, low []byte) bool {
	if len(low) != len(laneStart(0)) {
		return false
	}
	return int(binary.BigEndian.Uint16(low[1:]))%lanesPerLeaf(m, 2*len(m.Sessions)) == 0
}

// MakeBoundaries makes leaves begin wherever this layer and those below want them,
// unless metadata is short. They only add speed, and the reserve is for deletes.
func (f *FS) MakeBoundaries(ctx context.Context) error {
	if !f.measured.Load() {
		if _, err := f.Usage(ctx); err != nil {
			return err
		}
	}
	if f.tight.Load() {
		return nil
	}
	return ignoring(f.db.MakeBoundaries(ctx), txn.ErrFull)
}

// WarmLanes fetches hints of the shared lanes in a few large messages, if there are more
// leaves than last time. Otherwise a session's first storm would fetch them one by one,
// each in the way of a create. It must not be called concurrently.
func (f *FS) WarmLanes(ctx context.Context) error {
	m := f.session.Map()
	var starts [][]byte
	for lane := 0; lane < lanes; lane += lanesPerLeaf(m, len(m.Sessions)) {
		starts = append(starts, laneStart(lane))
	}
	if len(starts) <= f.warmLeaves {
		return nil
	}
	if err := f.db.View(ctx).Prefetch(starts); err != nil {
		return err
	}
	f.warmLeaves = len(starts)
	return nil
}
