package stripe

import (
	"shoal/internal/keyspace"
	"shoal/internal/tree"
)

// Every session claims at once when a checkpoint begins, and a claim changes
// several records. Left to fill, their leaves would never spread.

func segmentSeams(key, low, high []byte, pieces int) [][]byte {
	t := tier(key[1])
	return tree.Spaced(shards, func(shard int) []byte { return shardKey(t, shard) }, low, high, pieces)
}

func (s *Store) zoneSeams(key, low, high []byte, pieces int) [][]byte {
	m := s.session.Map()
	id, err := decodeChunkID(key)
	if err != nil || int(id.drive) >= len(m.Drives) {
		return nil
	}
	_, zones := id.tier.zones(m, id.drive)
	// Sessions begin with the lowest chunks, one each.
	chunks := min(divideUp(int(zones), chunkZones), max(len(m.Sessions), int(id.index)+1))
	return tree.Spaced(chunks, func(i int) []byte { return chunkID{0, id.tier, uint32(i)}.key() }, low, high, pieces)
}

func (s *Store) declareSeams() {
	s.db.SplitAlong(keyspace.Segments, segmentSeams)
	s.db.SplitAlong(keyspace.Zones, s.zoneSeams)
}
