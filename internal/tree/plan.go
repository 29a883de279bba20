package tree

import (
	"bytes"
	"slices"
	"sync"

	"shoal/internal/cell"
	"shoal/internal/keyspace"
)

// A split takes half a dozen round trips, into however many pieces. So a node is
// cut at once into as many as are needed, up to maxPieces.
const maxPieces = 64

// A plan is what one round of edits needs of the split of a node.
type plan struct {
	cuts    [][]byte
	waiting []arrival // for room
	begun   sync.Once
}

// An arrival is a record that is yet to be written.
type arrival struct {
	key  []byte
	size int
}

func (p *plan) add(v verdict) {
	p.cuts, p.waiting = append(p.cuts, v.cuts...), append(p.waiting, v.crowded...)
}

// A piece is a node to be.
type piece struct {
	shape
	records []Record
	addr    cell.Addr // 0 until it has a cell
}

func (p *piece) node() node       { return p.build(p.records) }
func (p *piece) pointer() pointer { return pointer{p.addr, p.birth} }

// planPieces divides a node, or returns nil if there is nothing to separate.
func (t *Tree) planPieces(old place, why *plan) []piece {
	cuts := slices.Clone(why.cuts)
	limit := maxPieces
	if old.pointer == rootPointer { // which must hold a pointer to each
		limit = 2
	}
	cuts = old.inside(cuts, limit-1)
	if len(cuts) == 0 {
		cuts = t.betweenUnits(old.node, old.roomCuts(why.waiting))
		cuts = old.inside(keepingJoined(cuts, why.waiting), limit-1)
	}
	if pieces := old.cutAt(cuts); pieces != nil {
		return pieces
	}
	return old.cutAt(old.inside(old.roomCuts(nil), 1))
}

// betweenUnits moves each cut in a leaf to an end of the unit that it would
// divide, if records lie beyond that end. See Region.Unit.
func (t *Tree) betweenUnits(n node, cuts [][]byte) [][]byte {
	for i, cut := range cuts {
		unit := t.regionOf(cut).Unit
		if n.level() > 0 || unit == 0 || len(cut) <= unit {
			continue
		}
		start := cut[:unit:unit]
		end := keyspace.End(start)
		if below, _ := n.search(start); below > 0 {
			cuts[i] = start
		} else if within, _ := n.search(end); within < n.count() {
			cuts[i] = end
		} else if move := t.regionOf(cut).MoveCut; move != nil {
			if below, _ := n.search(move(cut)); below > 0 {
				cuts[i] = move(cut)
			}
		}
	}
	return cuts
}

// inside sorts cuts, and returns the first few of those that would divide n.
func (n node) inside(cuts [][]byte, limit int) [][]byte {
	cuts = slices.DeleteFunc(cuts, func(cut []byte) bool { return !n.covers(target{key: cut}) || bytes.Equal(cut, n.low()) })
	slices.SortFunc(cuts, bytes.Compare)
	cuts = slices.CompactFunc(cuts, bytes.Equal)
	return cuts[:min(len(cuts), limit)]
}

// cutAt returns nil if there are no cuts, or if new fences leave a piece too large.
func (n node) cutAt(cuts [][]byte) []piece {
	if len(cuts) == 0 {
		return nil
	}
	records, start := n.records(), 0
	pieces := make([]piece, len(cuts)+1)
	for i := range pieces {
		p, end := &pieces[i], len(records)
		if p.shape = n.shape(); i > 0 {
			p.low = cuts[i-1]
		}
		if i < len(cuts) {
			p.high = cuts[i]
			end, _ = n.search(p.high)
		}
		if p.records, start = records[start:end], end; !p.fits(p.records) {
			return nil
		}
	}
	return pieces
}

// roomCuts picks keys at which to split n, so that waiting records find room.
func (n node) roomCuts(waiting []arrival) (cuts [][]byte) {
	all := slices.DeleteFunc(slices.Clone(waiting), func(a arrival) bool { return !n.covers(target{key: a.key}) })
	var appended bool
	if len(all) > 0 {
		i, _ := n.search(all[0].key)
		appended = i > n.count()*7/8
	}
	for i := range n.count() {
		all = append(all, arrival{n.key(i), n.record(i).size()})
	}
	slices.SortStableFunc(all, func(a, b arrival) int { return bytes.Compare(a.key, b.key) })
	all = slices.CompactFunc(all, func(a, b arrival) bool { return bytes.Equal(a.key, b.key) })
	total := 0
	for _, a := range all {
		total += a.size
	}
	pieces := max(2, total/(cell.BodySize/2))
	goal := total / pieces
	// Keys that arrive in order leave full nodes behind them, not half-empty ones.
	if full := min(total, cell.BodySize) * 13 / 16; appended {
		pieces, goal = max(2, total/max(1, full)+1), full
	}
	for ; pieces > 1 && len(all) > 1; pieces-- {
		var cut []byte
		cut, all = separate(all, goal, n.level() == 0)
		cuts = append(cuts, cut)
	}
	return cuts
}

// separate returns a key with about goal bytes of records below it, and the rest.
// Near the goal it takes the shortest: keys with a long common prefix are the
// ones that are used together. Only between leaves may it be just a prefix.
func separate(records []arrival, goal int, leaf bool) (best []byte, rest []arrival) {
	const slack = cell.BodySize / 16
	size := 0
	for i := 1; i < len(records); i++ {
		size += records[i-1].size
		if size < goal-slack && i < len(records)-1 {
			continue
		}
		if best != nil && size > goal+slack {
			break
		}
		cut := records[i].key
		if leaf {
			cut = cut[:commonPrefix(records[i-1].key, cut)+1]
		}
		if best == nil || len(cut) < len(best) {
			best, rest = cut, records[i:]
		}
	}
	return best, rest
}

func commonPrefix(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}
