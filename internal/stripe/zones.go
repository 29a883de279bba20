package stripe

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// Which zones are taken is kept in the tree, because a drive can forget. A bit
// changes only in the transaction that makes a segment's record name the zone,
// or cease to. A chunk with no zone taken has no record.
//
//	key    | Zones | tier | chunk | drive |
//	value  | version | a bit for each of the chunk's zones |
//
// A session claims in the same chunk of every drive. With the drive last in the
// key, a claim falls in one leaf, and those of other chunks in other leaves.
const (
	chunkVersion = 2
	chunkZones   = 64
)

// errTaken means that another session has claimed a zone that looked free.
var errTaken = errors.New("zone is taken")

// A chunkID names 64 consecutive zones of one tier.
type chunkID struct {
	drive cluster.DriveID
	tier  tier
	index uint32
}

// chunk returns the chunk of p's zone, and its bit there.
func (p place) chunk(m *cluster.Map) (chunkID, uint64) {
	t, zone := buffer, p.zone
	if zone >= m.Layout.BufferZones {
		t, zone = bulk, zone-m.Layout.BufferZones
	}
	return chunkID{p.drive, t, zone / chunkZones}, 1 << (zone % chunkZones)
}

func chunksOf(m *cluster.Map, places []place) map[chunkID]uint64 {
	chunks := make(map[chunkID]uint64)
	for _, p := range places {
		id, bit := p.chunk(m)
		chunks[id] |= bit
	}
	return chunks
}

func (c chunkID) key() []byte {
	key := binary.BigEndian.AppendUint32([]byte{keyspace.Zones, byte(c.tier)}, c.index)
	return binary.BigEndian.AppendUint16(key, uint16(c.drive))
}

func decodeChunkID(key []byte) (chunkID, error) {
	if len(key) == 8 {
		c := chunkID{cluster.DriveID(binary.BigEndian.Uint16(key[6:])), tier(key[1]), binary.BigEndian.Uint32(key[2:])}
		if c.tier < tiers && c.index < cluster.MaxZones/chunkZones {
			return c, nil
		}
	}
	return chunkID{}, fmt.Errorf("zone key %x: %w", key, codec.ErrMalformed)
}

func encodeChunk(taken uint64) []byte {
	if taken == 0 {
		return nil
	}
	return codec.Writer{chunkVersion}.Word(taken)
}

func decodeChunk(value []byte) (taken uint64, err error) {
	if value == nil {
		return 0, nil
	}
	if len(value) != 9 || value[0] != chunkVersion {
		return 0, fmt.Errorf("zone record %x: %w", value, codec.ErrMalformed)
	}
	return binary.BigEndian.Uint64(value[1:]), nil
}

// scanChunks returns every chunk that has a zone taken.
func scanChunks(ctx context.Context, db *txn.DB) (map[chunkID]uint64, error) {
	chunks := make(map[chunkID]uint64)
	prefix := []byte{keyspace.Zones}
	var err error
	scanErr := db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		var id chunkID
		if id, err = decodeChunkID(key); err == nil {
			chunks[id], err = decodeChunk(value)
		}
		return err == nil
	})
	return chunks, errors.Join(scanErr, err)
}

// markZones takes some zones and frees others. Being edits, the changes
// conflict only with claims on the very same zones.
func markZones(tx *txn.Tx, m *cluster.Map, take, free []place) {
	taking, freeing := chunksOf(m, take), chunksOf(m, free)
	for id := range chunksOf(m, slices.Concat(take, free)) {
		tx.Edit(id.key(), func(old []byte) ([]byte, error) {
			taken, err := decodeChunk(old)
			if err != nil {
				return nil, err
			}
			if taken&taking[id] != 0 {
				return nil, errTaken
			}
			return encodeChunk(taken&^freeing[id] | taking[id]), nil
		})
	}
}

// claim takes the zones of new segments, and records them.
func (s *Store) claim(ctx context.Context, m *cluster.Map, segments []*segment) error {
	var places []place
	for _, seg := range segments {
		places = append(places, seg.places()...)
	}
	err := s.db.Run(ctx, func(tx *txn.Tx) error {
		markZones(tx, m, places, nil)
		for _, seg := range segments {
			tx.Put(segmentKey(seg.id), seg.encode())
		}
		return nil
	})
	s.settle(ctx, m, places, err)
	return err
}

// reshape changes the records of segments, and takes and frees zones to match.
// A segment left with no strips is deleted. Change may be called many times. It
// returns ErrGone if all the segments are.
func (s *Store) reshape(ctx context.Context, m *cluster.Map, change func(*segment) error, ids ...SegmentID) error {
	var freed []place
	err := s.db.Run(ctx, func(tx *txn.Tx) error {
		var before, after []place
		for _, id := range ids {
			key := segmentKey(id)
			seg, err := decodeSegment(key, tx.Get(key))
			if errors.Is(err, ErrGone) {
				continue
			} else if err != nil {
				return err
			}
			before = append(before, seg.places()...)
			if err := change(seg); err != nil {
				return err
			}
			if after = append(after, seg.places()...); seg.strips == nil {
				tx.Put(key, nil)
			} else {
				tx.Put(key, seg.encode())
			}
		}
		if before == nil {
			return ErrGone
		}
		freed = without(before, after)
		markZones(tx, m, without(after, before), freed)
		return nil
	})
	if err == nil {
		s.space.markFree(m, freed)
	}
	return err
}

func without(places, others []place) []place {
	return slices.DeleteFunc(slices.Clone(places), func(p place) bool { return slices.Contains(others, p) })
}

// settle tells the session's view how a claim on picked zones has ended.
func (s *Store) settle(ctx context.Context, m *cluster.Map, picked []place, outcome error) {
	s.space.unpick(m, picked, outcome == nil)
	if !errors.Is(outcome, errTaken) {
		return
	}
	claimConflicts.Inc()
	// Should this fail, the next claim conflicts, and comes here again.
	_ = each(slices.Collect(maps.Keys(chunksOf(m, picked))), maxRecordsInFlight, func(id chunkID) error {
		return s.space.reread(ctx, id)
	})
}
