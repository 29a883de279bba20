package tcp

import (
	"math"
	"sync/atomic"
	"time"
)

// A large transfer takes the path on which it is likely to end first. The bytes that
// are outstanding do not show that by themselves: a server that crawls would get another
// transfer whenever it had finished one, and each would hold up a stripe. So they are
// weighed by how long the path's last transfer took.
const (
	// Transfers that take less than quickTransfer count as equally quick.
	quickTransfer = 50 * time.Millisecond
	// A slow transfer counts for half as much after each slownessHalfLife, so that its path is tried again.
	slownessHalfLife = 4 * time.Second

	// Reads up to maxBatchedRead cost more in wake-ups than in bytes. So they go together, through
	// the link's favourite, unless that is behind by unbatchedPenalty bytes.
	maxBatchedRead   = 256 << 10
	unbatchedPenalty = 1 << 20

	// maxSampleBytes bounds the reads that have priority on one path.
	maxSampleBytes = 4 << 20
)

// A laneLoad is what a lane of Bulk transfers has to do, and how it has lately fared.
type laneLoad struct {
	bytes atomic.Int64 // outstanding
	// lastTook is the time of the transfer that ended last, at the uptime lastEnded.
	lastTook, lastEnded atomic.Int64
	busyFrom            atomic.Int64 // the uptime since which it has had bytes outstanding
}

func (load *laneLoad) begin(c *call) {
	if c.bulkBytes > 0 {
		c.enqueued = uptime()
		if load.bytes.Load() == 0 {
			load.busyFrom.Store(int64(c.enqueued))
		}
		load.bytes.Add(int64(c.bulkBytes))
	}
}

func (load *laneLoad) end(c *call) {
	if c.bulkBytes > 0 {
		now := uptime()
		load.bytes.Add(-int64(c.bulkBytes))
		load.lastTook.Store(int64(now - c.enqueued))
		load.lastEnded.Store(int64(now))
	}
}

// cost compares lanes for a transfer of the given bytes. It has no unit. Slowness counts
// twice, since a quick lane under load can have ten times the backlog of an idle one.
func (load *laneLoad) cost(bytes int) float64 {
	age := max(uptime()-time.Duration(load.lastEnded.Load()), 0)
	took := float64(load.lastTook.Load()) * math.Exp2(-age.Seconds()/slownessHalfLife.Seconds())
	slowness := max(took/float64(quickTransfer), 1)
	return float64(load.bytes.Load()+int64(max(bytes, maxBatchedRead))) * slowness * slowness
}

// choose returns the kind of lane for a call, and the server to try first.
func (l *link) choose(c call) (_ laneKind, server uint32) {
	kind, favourite := kindOf(c.op), l.favourite.Load()%uint32(len(l.paths))
	switch kind {
	case urgentLane, smallLane:
		return kind, favourite
	case largeFastLane:
		return kind, l.quickest(bulkWriteLane, 0) // Its own lanes have too little traffic to judge by.
	case sampleLane:
		p := l.paths[favourite].Load()
		if p == nil || p.lanes[kind].load.bytes.Load() < maxSampleBytes {
			return kind, favourite
		}
		kind = bulkReadLane
	}
	return kind, l.quickest(kind, c.bulkBytes)
}

// quickest returns the server whose lane of a kind costs least. Equal ones take turns.
func (l *link) quickest(kind laneKind, bytes int) (best uint32) {
	servers := uint32(len(l.paths))
	batchesWell := kind == bulkReadLane && bytes <= maxBatchedRead
	first, least := l.turns[kind].Add(1), math.Inf(1)
	best = first % servers
	for i := range servers {
		server := (first + i) % servers
		p := l.paths[server].Load()
		if p == nil || l.hasLatelyCrawled(server) {
			continue
		}
		load := &p.lanes[kind].load
		cost := load.cost(bytes)
		if batchesWell && server != l.favourite.Load()%servers {
			cost = load.cost(bytes + unbatchedPenalty)
		}
		if cost < least {
			best, least = server, cost
		}
	}
	return best
}
