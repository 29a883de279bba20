package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"shoal/internal/cell"
	"shoal/internal/cluster"
)

// A node is the body of a cell, searched and edited in place, so that a small
// change stays a small patch. Numbers are little-endian.
//
//	0        1       2       3       4       6      8       16      32
//	| format | state | level |       | count | heap | birth | right | barrier |
//	40         42          44
//	| len(low) | len(high) | slots -> ...  <- records | low | high |
//
// A slot is the offset of a record, and slots are in key order. A record is
// len(key), len(value), key, value. The node holds keys in [low, high), and an
// empty high has no bound. An inner node's values are pointers.
type node []byte

const (
	formatVersion = 3
	nodeHeader    = 44
	slotSize      = 2
	recordHeader  = 4
	pointerSize   = 16
)

// Limits on a record's key, and on its key and value together. A node can always
// hold two records, beside its fence keys.
const (
	MaxKey    = 320
	MaxRecord = (cell.BodySize-nodeHeader-2*MaxKey)/2 - slotSize - recordHeader
)

// state says whether a node may be edited. Whoever meets one that may not helps
// to finish what was begun.
type state byte

const (
	open   state = iota
	sealed       // about to be split
	frozen       // about to be absorbed by its left neighbour; never opens again
)

// A pointer names one life of a cell. A recycled cell can have the right fences
// and yet not be in the tree, so the address alone is not enough.
type pointer struct {
	addr  cell.Addr
	birth birth
}

// A birth is the session that made a node, then a serial number: see newBirth.
type birth uint64

const birthSerialBits = 40

func (b birth) session() cluster.SessionID { return cluster.SessionID(b >> birthSerialBits) }

var rootPointer = pointer{addr: cell.Root, birth: 1}

func (p pointer) encode() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(p.addr)), uint64(p.birth))
}

func decodePointer(b []byte) pointer {
	return pointer{cell.Addr(binary.LittleEndian.Uint64(b)), birth(binary.LittleEndian.Uint64(b[8:]))}
}

// A Record is a key and its value. A nil Value stands for no record.
type Record struct{ Key, Value []byte }

func (r Record) size() int {
	if r.Value == nil {
		return 0
	}
	return slotSize + recordHeader + len(r.Key) + len(r.Value)
}

// A shape is everything about a node but its records.
type shape struct {
	birth     birth
	level     int
	low, high []byte
	right     pointer
	barrier   uint64
}

func (s shape) fits(records []Record) bool {
	size := nodeHeader + len(s.low) + len(s.high)
	for _, r := range records {
		size += r.size()
	}
	return size <= cell.BodySize
}

// build returns a new open node. The records must be in order, and fit.
func (s shape) build(records []Record) node {
	n := make(node, cell.BodySize)
	n[0], n[2] = formatVersion, byte(s.level)
	binary.LittleEndian.PutUint64(n[8:], uint64(s.birth))
	n.setRight(s.right)
	binary.LittleEndian.PutUint64(n[32:], s.barrier)
	n.setField(40, len(s.low))
	n.setField(42, len(s.high))
	copy(n.low(), s.low)
	copy(n.high(), s.high)
	n.setHeap(len(n) - len(s.low) - len(s.high))
	for i, r := range records {
		n.insert(i, r)
	}
	return n
}

// checkFormat must pass before any other field is trusted. A free cell passes.
func (n node) checkFormat() error {
	if n[0] == formatVersion || cell.IsEmpty(n) {
		return nil
	}
	return fmt.Errorf("%w: a node of its tree has format %d, and this build reads %d; run the release that wrote it, or a later one",
		cluster.ErrFormatVersion, n[0], formatVersion)
}

func (n node) field(at int) int   { return int(binary.LittleEndian.Uint16(n[at:])) }
func (n node) setField(at, v int) { binary.LittleEndian.PutUint16(n[at:], uint16(v)) }

func (n node) state() state       { return state(n[1]) }
func (n node) setState(s state)   { n[1] = byte(s) }
func (n node) level() int         { return int(n[2]) }
func (n node) count() int         { return n.field(4) }
func (n node) heap() int          { return n.field(6) }
func (n node) setHeap(at int)     { n.setField(6, at) }
func (n node) birth() birth       { return birth(binary.LittleEndian.Uint64(n[8:])) }
func (n node) right() pointer     { return decodePointer(n[16:]) }
func (n node) setRight(p pointer) { copy(n[16:], p.encode()) }
func (n node) barrier() uint64    { return binary.LittleEndian.Uint64(n[32:]) }
func (n node) high() []byte       { return n[len(n)-n.field(42):] }

func (n node) low() []byte {
	end := len(n) - n.field(42)
	return n[end-n.field(40) : end : end]
}

func (n node) raiseBarrierAbove(floor uint64) {
	binary.LittleEndian.PutUint64(n[32:], max(n.barrier(), floor)+1)
}

func (n node) shape() shape {
	return shape{n.birth(), n.level(), n.low(), n.high(), n.right(), n.barrier()}
}

func (n node) slot(i int) int { return n.field(nodeHeader + i*slotSize) }

func (n node) key(i int) []byte {
	at := n.slot(i)
	end := at + recordHeader + n.field(at)
	return n[at+recordHeader : end : end]
}

func (n node) record(i int) Record {
	at := n.slot(i)
	key := n.key(i)
	start := at + recordHeader + len(key)
	end := start + n.field(at+2)
	return Record{key, n[start:end:end]}
}

func (n node) records() []Record {
	records := make([]Record, n.count())
	for i := range records {
		records[i] = n.record(i)
	}
	return records
}

// search returns the position of the first key that is not below key.
func (n node) search(key []byte) (i int, found bool) {
	for end := n.count(); i < end; {
		middle := (i + end) / 2
		switch order := bytes.Compare(n.key(middle), key); {
		case order == 0:
			return middle, true
		case order < 0:
			i = middle + 1
		default:
			end = middle
		}
	}
	return i, false
}

func (n node) get(key []byte) []byte {
	if i, found := n.search(key); found {
		return n.record(i).Value
	}
	return nil
}

// gap is the room between the slots and the records.
func (n node) gap() int { return n.heap() - nodeHeader - n.count()*slotSize }

// used counts the bytes that the node would take once compacted.
func (n node) used() int {
	size := nodeHeader + len(n.low()) + len(n.high())
	for i := range n.count() {
		size += n.record(i).size()
	}
	return size
}

// compactionGain is the least room that compacting must leave. Without it a
// nearly full node would be rewritten whole by every edit.
const compactionGain = 256

// apply makes all of the changes, or none if they do not fit. They may alias n.
func (n node) apply(changes []Record) (fitted bool) {
	needed, growth := 0, 0
	for _, c := range changes {
		old := Record{c.Key, n.get(c.Key)}
		growth += c.size() - old.size()
		if c.size() > old.size() {
			needed += c.size()
		}
	}
	if needed <= n.gap() {
		for _, c := range changes {
			n.set(c)
		}
		return true
	}
	if growth > 0 && n.used()+growth+compactionGain > len(n) {
		return false
	}
	changed := make(map[string]bool, len(changes))
	var records []Record
	for _, c := range changes {
		if changed[string(c.Key)] = true; c.Value != nil {
			records = append(records, c)
		}
	}
	for i := range n.count() {
		if r := n.record(i); !changed[string(r.Key)] {
			records = append(records, r)
		}
	}
	sort.Slice(records, func(i, j int) bool { return bytes.Compare(records[i].Key, records[j].Key) < 0 })
	copy(n, n.shape().build(records))
	return true
}

// set changes one record. If it grows, it must fit in the gap.
func (n node) set(r Record) {
	i, found := n.search(r.Key)
	if found {
		if old := n.record(i).Value; r.Value != nil && len(r.Value) <= len(old) {
			n.setField(n.slot(i)+2, copy(old, r.Value))
			return
		}
		slots := n[nodeHeader : nodeHeader+n.count()*slotSize]
		copy(slots[i*slotSize:], slots[(i+1)*slotSize:])
		n.setField(4, n.count()-1)
	}
	if r.Value != nil {
		n.insert(i, r)
	}
}

func (n node) insert(i int, r Record) {
	at := n.heap() - recordHeader - len(r.Key) - len(r.Value)
	n.setHeap(at)
	n.setField(at, len(r.Key))
	n.setField(at+2, len(r.Value))
	copy(n[at+recordHeader:], r.Key)
	copy(n[at+recordHeader+len(r.Key):], r.Value)
	n.setField(4, n.count()+1)
	slots := n[nodeHeader : nodeHeader+n.count()*slotSize]
	copy(slots[(i+1)*slotSize:], slots[i*slotSize:])
	n.setField(nodeHeader+i*slotSize, at)
}

// A target is a place in the tree: a key, or the point just below it.
type target struct {
	key   []byte
	below bool
	// isReading says that the search may end at a frozen node, and need not finish its merge.
	isReading bool
}

func (n node) covers(t target) bool {
	low, high := bytes.Compare(t.key, n.low()), -1
	if len(n.high()) > 0 {
		high = bytes.Compare(t.key, n.high())
	}
	if t.below {
		return low > 0 && high <= 0
	}
	return low >= 0 && high < 0
}

// route returns the position of the child at or to the left of t, or -1.
func (n node) route(t target) int {
	i, found := n.search(t.key)
	if found && !t.below {
		return i
	}
	return i - 1
}

// child returns the pointer at a position that route returned.
func (n node) child(i int) pointer {
	if i < 0 {
		return pointer{}
	}
	return decodePointer(n.record(i).Value)
}
