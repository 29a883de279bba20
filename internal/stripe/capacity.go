package stripe

import (
	"context"
	"sort"

	"shoal/internal/cluster"
)

// writable returns how many of the clients' bytes the drives' allotments hold in
// all, and how many more they can take. It leaves out what the drives' hosts do
// not have, and room from which no stripe could be made.
func (t tier) writable(m *cluster.Map, backings cluster.Backings, allotments []cluster.Allotment) (capacity, free int64) {
	backings.Limit(t.space(), allotments)
	allRows := make([]int64, len(allotments))
	freeRows := make([]int64, len(allotments))
	for d, a := range allotments {
		allRows[d] = (a.Used + a.Free) / int64(t.blockSize())
		freeRows[d] = a.Free / int64(t.blockSize())
	}
	return t.dataBlocks(m, allRows) * int64(t.payloadSize()), t.dataBlocks(m, freeRows) * int64(t.payloadSize())
}

// dataBlocks returns the most blocks of data that fit drives with room for the
// given numbers of blocks. It is 0 exactly when no stripe can be placed, as when
// all the room is in one enclosure.
func (t tier) dataBlocks(m *cluster.Map, room []int64) int64 {
	byEnclosure := make([]int64, len(m.Enclosures))
	// In each row of a stripe, a drive has at most one block and an enclosure at
	// most maxPerEnclosure.
	dataIn := func(rows int64) int64 {
		clear(byEnclosure)
		for d, blocks := range room {
			byEnclosure[m.Drives[d].Enclosure] += min(blocks, rows)
		}
		var placed int64
		for _, blocks := range byEnclosure {
			placed += min(blocks, maxPerEnclosure*rows)
		}
		return min(placed, int64(t.maxWidth())*rows) - parityStrips*rows
	}
	var total int64
	for _, blocks := range room {
		total += blocks
	}
	// Each further row adds no more than the one before, so the first that adds
	// nothing marks the best.
	best := sort.Search(int(total), func(rows int) bool { return dataIn(int64(rows)+1) <= dataIn(int64(rows)) })
	return dataIn(int64(best))
}

// DataZones returns how many zones' worth of data some drives can hold, after parity. An enclosure
// takes only so much of each stripe, so one that is larger than the others adds less than its size.
func DataZones(m *cluster.Map, drives []cluster.DriveID) int64 {
	zones := make([]int64, len(m.Drives))
	for _, id := range drives {
		zones[id] = int64(m.Drives[id].BulkZones)
	}
	return bulk.dataBlocks(m, zones)
}

// widest returns the width of the widest stripe on drives with so much room.
func (t tier) widest(m *cluster.Map, room []int64) (width int) {
	strips := make([]int, len(m.Enclosures))
	for d, blocks := range room {
		if e := m.Drives[d].Enclosure; blocks > 0 && strips[e] < maxPerEnclosure {
			strips[e]++
			width++
		}
	}
	return min(width, t.maxWidth())
}

// Usage counts bytes as clients see them, after parity. It counts only what they
// can write: see writable.
type Usage struct {
	Capacity, Free             int64
	BufferCapacity, BufferFree int64
	// SegmentSize is how much of Free a session takes for itself before it can write anything.
	SegmentSize int64
}

// Usage is a second or two old. A front-end adds up the sessions' reports, and
// counts the room in their open segments as free. A tool also reads the arenas
// that no front-end reports.
func (s *Store) Usage(ctx context.Context) (Usage, error) {
	m := s.session.Map()
	s.space.hear()
	var totals [tiers]room
	for t := range tier(tiers) {
		if !s.session.IsFrontend() {
			all, _, err := s.space.overview(ctx, m, t)
			if err != nil {
				return Usage{}, err
			}
			totals[t] = s.space.totalOf(m, t, all)
			continue
		}
		if _, err := s.space.homeShare(ctx, t, viewAge); err != nil {
			return Usage{}, err
		}
		totals[t] = s.space.total(m, s.ownReport(m, t))
	}
	var u Usage
	backings := s.session.Backings(m)
	u.Capacity, u.Free = bulk.writable(m, backings, bulk.allot(m, totals[bulk]))
	u.BufferCapacity, u.BufferFree = buffer.writable(m, backings, buffer.allot(m, totals[buffer]))
	u.SegmentSize = int64(max(fullWidth(m, bulk)-parityStrips, 0) * bulk.zoneRows(m.Layout) * bulk.payloadSize())
	return u, nil
}

// totalOf is total for the room of all the arenas.
func (sp *space) totalOf(m *cluster.Map, t tier, all room) room {
	total := forClients.reserve(m, t).allowance(t.everyArena(m.Layout), all)
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for _, r := range sp.reports {
		total.free = min(total.free+r.shares[t].unfilled, total.capacity)
	}
	return total
}

// allot divides the clients' room among the drives, by their sizes. Placement
// fills them alike, so that is about what each holds.
func (t tier) allot(m *cluster.Map, total room) []cluster.Allotment {
	zones := make([]int64, len(m.Drives))
	for d := range cluster.DriveID(len(m.Drives)) {
		if _, count := t.zones(m, d); takesStrips(m, d) {
			zones[d] = int64(count)
		}
	}
	allotments := make([]cluster.Allotment, len(m.Drives))
	if dataZones := t.dataBlocks(m, zones); dataZones > 0 {
		zoneSize := float64(t.zoneRows(m.Layout) * t.blockSize())
		for d, count := range zones {
			perDataZone := float64(count) * zoneSize / float64(dataZones)
			allotments[d].Used = int64(float64(total.capacity-total.free) * perDataZone)
			allotments[d].Free = int64(float64(total.free) * perDataZone)
		}
	}
	return allotments
}
