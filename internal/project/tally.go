package project

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A tallyID names a tally. One that would be all zeros has no record.
type tallyID struct {
	first   uint64 // inode number of its range
	project ID
}

type tallies map[tallyID]Usage

const tallyKeySize = 1 + 8 + 8

func (t tallyID) key() []byte {
	return codec.Writer{keyspace.Tallies}.Word(t.first).Word(uint64(t.project))
}

func (t tallyID) span() Span { return Span{t.first, t.first + rangeSize} }

func (t tallyID) compare(u tallyID) int {
	return cmp.Or(cmp.Compare(t.first, u.first), cmp.Compare(t.project, u.project))
}

func encodeTally(u Usage) []byte {
	if u == (Usage{}) {
		return nil
	}
	if u.LingeringBytes == 0 {
		return u.append(nil)
	}
	return u.append(nil).Int(u.LingeringBytes)
}

func readTally(r *codec.Reader) Usage {
	u := readUsage(r)
	if r.More() {
		u.LingeringBytes = r.Int()
	}
	return u
}

func decodeTally(value []byte) Usage {
	r := codec.NewReader(value)
	return readTally(&r)
}

var everyInode = Span{0, math.MaxUint64}

func parseTallyKey(key []byte) tallyID {
	return tallyID{binary.BigEndian.Uint64(key[1:]), ID(binary.BigEndian.Uint64(key[9:]))}
}

func scanTallies(ctx context.Context, scan Scanner, s Span, visit func(tallyID, Usage)) error {
	return scan(ctx, tallyID{first: s.From}.key(), tallyID{first: s.To}.key(), func(key, value []byte) bool {
		if t := parseTallyKey(key); !t.isReceipt() {
			visit(t, decodeTally(value))
		}
		return true
	})
}

// count works out what the tallies of some whole ranges should be.
func (l *Ledger) count(ctx context.Context, scan Scanner, s Span) (tallies, error) {
	counted := tallies{}
	err := l.inodes.Count(ctx, scan, s, func(ino uint64, id ID, u Usage) {
		t := tallyID{rangeOf(ino), id}
		counted[t] = counted[t].Plus(u)
	})
	return counted, err
}

// survey reads the tallies of some whole ranges, and then counts their inodes.
func (l *Ledger) survey(ctx context.Context, scan Scanner, s Span) (stored, counted tallies, err error) {
	stored = tallies{}
	if err := scanTallies(ctx, scan, s, func(t tallyID, u Usage) { stored[t] = u }); err != nil {
		return nil, nil, err
	}
	counted, err = l.count(ctx, scan, s)
	return stored, counted, err
}

// A correction is a tally that differs from the count of its inodes.
type correction struct {
	tallyID
	stored, counted Usage
}

// corrections returns those that the tallies of some whole ranges need, in order.
func (l *Ledger) corrections(ctx context.Context, s Span) ([]correction, error) {
	stored, counted, err := l.survey(ctx, l.db.Scan, s)
	if err != nil {
		return nil, err
	}
	return differences(stored, counted), nil
}

func differences(stored, counted tallies) (due []correction) {
	all := maps.Clone(stored)
	maps.Copy(all, counted)
	for _, t := range slices.SortedFunc(maps.Keys(all), tallyID.compare) {
		if stored[t] != counted[t] {
			due = append(due, correction{t, stored[t], counted[t]})
		}
	}
	return due
}

// maxSpan bounds what one goroutine counts. Large files take a round trip each.
const maxSpan = 4 * rangeSize

// spansOf joins those of some ranges that are neighbours. It is given them in order.
func spansOf(ranges []uint64) (spans []Span) {
	for _, first := range ranges {
		last := len(spans) - 1
		if last >= 0 && spans[last].To == first && first-spans[last].From < maxSpan {
			spans[last].To += rangeSize
		} else {
			spans = append(spans, Span{first, first + rangeSize})
		}
	}
	return spans
}

func correctTotal(tx *txn.Tx, c correction) {
	rewriteProject(tx, c.project, func(p *Project) { p.total = p.total.replacing(c.stored, c.counted) })
}

func rewriteProject(tx *txn.Tx, id ID, change func(*Project)) {
	tx.Rewrite(id.key(), func(old []byte) ([]byte, error) {
		if old == nil {
			return nil, nil // The project has been dropped.
		}
		p := decodeProject(id, old)
		change(&p)
		return p.next(), nil
	})
}

// TrashSpans returns spans that do not overlap, and that hold every inode which was in
// the trash of a wanted project when the call began. It reads all the tallies.
func (l *Ledger) TrashSpans(ctx context.Context, wanted func(ID) bool) ([]Span, error) {
	// The marks are read first. A zone whose mark had gone by then has true tallies.
	marks, err := l.readMarks(ctx)
	if err != nil {
		return nil, err
	}
	ranges := map[uint64]bool{}
	for _, m := range marks {
		for _, first := range m.zone.ranges() {
			ranges[first] = true
		}
	}
	err = scanTallies(ctx, l.db.Scan, everyInode, func(t tallyID, u Usage) {
		if u.TrashItems > 0 && wanted(t.project) {
			ranges[t.first] = true
		}
	})
	return spansOf(slices.Sorted(maps.Keys(ranges))), err
}

// maxParallel bounds the spans that a session reads at once.
const maxParallel = 16
