package stripe

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"shoal/internal/cluster"
)

const (
	// A drive is underfilled when it is further below the mean than chance would
	// leave it: by half the mean, or by a share of its size and some zones.
	imbalanceShare = 0.05
	imbalanceZones = 8
	// In a cluster that is nearly empty, chance alone leaves this many zones.
	leastImbalance = 3

	// maxRebalanced and maxMovingRound bound one round, so that rebuilding is not
	// kept waiting. A silent drive's time runs out with no change of the map.
	maxRebalanced  = 256
	maxMovingRound = silenceLimit
	// rebalanceRest is how much rebalancing yields to clients.
	rebalanceRest = 8
)

// imbalance returns the drives that are fuller than the mean, fullest first,
// and those that are underfilled, or were and are still filling. Moving a strip
// from the one kind to the other never makes a drive change sides, so
// rebalancing comes to an end.
// It goes by the session's own share.
func (sp *space) imbalance(m *cluster.Map, filling []cluster.DriveID) (over, under []cluster.DriveID) {
	zones, taken := sp.countZones(m)
	fill := func(d cluster.DriveID) float64 { return float64(taken[d]) / float64(zones[d]) }
	var drives []cluster.DriveID
	var mean float64
	for d := range cluster.DriveID(len(m.Drives)) {
		if takesStrips(m, d) && zones[d] > 0 {
			drives, mean = append(drives, d), mean+fill(d)
		}
	}
	mean /= float64(max(len(drives), 1))
	slices.SortFunc(drives, func(a, b cluster.DriveID) int { return cmp.Compare(fill(b), fill(a)) })
	for _, d := range drives {
		zone := 1 / float64(zones[d])
		slack := zone
		if !slices.Contains(filling, d) {
			// Chance is allowed for once on the whole drive, not again in each share.
			byChance := leastImbalance / float64(m.Drives[d].BulkZones)
			slack += max(byChance, min(mean/2, imbalanceShare+imbalanceZones*zone))
		}
		switch {
		case fill(d) > mean:
			over = append(over, d)
		case fill(d) < mean-slack:
			under = append(under, d)
		}
	}
	return over, under
}

// countZones returns, by drive, how many zones the session's share has, and how
// many of them are taken.
func (sp *space) countZones(m *cluster.Map) (zones, taken []int) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	zones = make([]int, len(m.Drives))
	taken = make([]int, len(m.Drives))
	for i := 0; sp.home[bulk] != nil && i < len(sp.home[bulk].arenas); i++ {
		for d := range cluster.DriveID(len(m.Drives)) {
			zones[d] += bits.OnesCount64(sp.home[bulk].id(i).zonesOn(m, d))
			taken[d] += bits.OnesCount64(sp.home[bulk].arenas[i].taken.on(d))
		}
	}
	return zones, taken
}

// rebalance moves strips onto underfilled drives, such as those of a new
// enclosure, and reports whether it found any to move.
func (t *maintainer) rebalance(ctx context.Context, m *cluster.Map) (busy bool, err error) {
	over, under := t.space.imbalance(m, t.filling)
	t.filling = under
	// A drive may be behind because its host is full. It is filled when that is over.
	under = slices.DeleteFunc(slices.Clone(under), t.space.isHostFull)
	if len(under) == 0 {
		return false, nil
	}
	// movable returns a strip on the fullest drive that can give one.
	movable := func(seg *segment) int {
		if !seg.isMovable(m) {
			return -1
		}
		for _, from := range over {
			i := slices.IndexFunc(seg.strips, func(st strip) bool { return st.drive == from })
			if i >= 0 && slices.ContainsFunc(under, func(to cluster.DriveID) bool { return seg.staysApart(m, i, to) }) {
				return i
			}
		}
		return -1
	}
	var segments []*segment
	_, err = t.space.scanOwned(ctx, bulk, func(seg *segment) {
		if len(segments) < maxRebalanced && t.ready("rebalance", seg.id) && movable(seg) >= 0 {
			segments = append(segments, seg)
		}
	})
	began := time.Now()
	for _, seg := range segments {
		if !sameDrives(m, t.session.Map()) || time.Since(began) > maxMovingRound {
			return true, nil
		}
		over, under = t.space.imbalance(m, under)
		i := movable(seg)
		if i < 0 {
			continue
		}
		t.foreground.Yielding(ctx, rebalanceRest, func() {
			t.attempt(ctx, "rebalance", func(ctx context.Context) error {
				return t.relocate(ctx, m, seg, i, func(d cluster.DriveID) bool { return slices.Contains(under, d) })
			}, seg.id)
		})
	}
	return len(segments) > 0, err
}
