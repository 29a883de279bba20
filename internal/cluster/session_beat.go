package cluster

import (
	"bytes"
	"time"
)

// MaxNote bounds the note that a heartbeat carries.
const MaxNote = noteRoom - loadSize

// MaxSpaceNote bounds the note about space that a heartbeat carries beside it.
const MaxSpaceNote = 116

const (
	noteOffset      = 124
	noteRoom        = 200 // of which the load takes the end, if there is one
	loadOffset      = noteOffset + MaxNote
	spaceNoteOffset = noteOffset + noteRoom
	beatSize        = spaceNoteOffset + MaxSpaceNote
)

// A beat is a session's sign of life, in its slot on each witness. Little-endian:
//
//	0     4         5         6         8         12      16     24            56           120       121        122       123     124    320    324     440
//	| crc | version | serving | lengths | session | count | time | unreachable | dead paths | edition | suspects | suspect | flags | note | load | space |
//
// The flags are 1 for starved, 2 for strained, 16 for rushed, and 4 if there is a load. With 8, the load's place has the session's epoch instead.
type beat struct {
	tick
	time    time.Time
	serving bool
	reach
	slowness
	isStrained      bool // apart from slowness, since it changes too often to be news
	isRushed        bool // likewise
	note, spaceNote []byte
	load            *Load // or nil
	// epoch is 0, or that of the session's map while that lacks a fence: see fence.go. One every second would last over a century.
	epoch uint32
}

// A tick is the part of a beat that every session reads in every round. It is
// written a second time, beside the other sessions' ticks. The session's ID is left
// out, but goes into the checksum:
//
//	0       4         5          8
//	| count | edition | checksum |
type tick struct {
	session SessionID
	count   uint32 // rises with each beat
	// edition changes whenever the beat has news that must not wait for its turn.
	edition uint8
}

const tickSize = 8

func (t tick) encode() []byte {
	data := append(le.AppendUint32(make([]byte, 0, 12), t.count), t.edition)
	sum := checksum(le.AppendUint32(data, uint32(t.session)))
	return le.AppendUint32(data, sum)[:tickSize]
}

// decodeTick fails unless the tick is the given session's.
func decodeTick(data []byte, session SessionID) (tick, bool) {
	t := tick{session, le.Uint32(data), data[4]}
	return t, bytes.Equal(data[:tickSize], t.encode())
}

// slowness is what a session finds slow. Earlier builds leave it zero.
type slowness struct {
	suspected suspicion
	isStarved bool // the session itself
}

// reach is what a session's probes say about the network.
type reach struct {
	unreachable enclosureSet
	deadPaths   [2]enclosureSet // by server
}

// An enclosureSet has a bit for each enclosure.
type enclosureSet [MaxEnclosures / 8]byte

func (s *enclosureSet) add(e EnclosureID)     { s[e/8] |= 1 << (e % 8) }
func (s enclosureSet) has(e EnclosureID) bool { return s[e/8]&(1<<(e%8)) != 0 }

func (s enclosureSet) list() (ids []EnclosureID) {
	if s == (enclosureSet{}) {
		return nil
	}
	for e := range EnclosureID(MaxEnclosures) {
		if s.has(e) {
			ids = append(ids, e)
		}
	}
	return ids
}

func (b beat) encode() []byte {
	data := make([]byte, beatSize)
	data[4], data[5], data[6] = formatVersion, byte(bit(b.serving)), byte(len(b.note))
	data[7] = byte(len(b.spaceNote))
	le.PutUint32(data[8:], uint32(b.session))
	le.PutUint32(data[12:], b.count)
	le.PutUint64(data[16:], uint64(b.time.UnixNano()))
	copy(data[24:], b.unreachable[:])
	copy(data[56:], b.deadPaths[0][:])
	copy(data[88:], b.deadPaths[1][:])
	data[120] = b.edition
	data[121] = byte(bit(b.suspected.isHeld))
	data[122] = byte(b.suspected.enclosure)
	data[123] = byte(bit(b.isStarved) | bit(b.isStrained)<<1 | bit(b.load != nil && b.epoch == 0)<<2 | bit(b.epoch != 0)<<3 | bit(b.isRushed)<<4)
	copy(data[noteOffset:], b.note)
	if b.epoch != 0 {
		le.PutUint32(data[loadOffset:], b.epoch)
	} else if b.load != nil {
		b.load.put(data[loadOffset:])
	}
	copy(data[spaceNoteOffset:], b.spaceNote)
	le.PutUint32(data, checksum(data[4:]))
	return data
}

func decodeBeat(data []byte) (beat, bool) {
	if le.Uint32(data) != checksum(data[4:beatSize]) || data[4] != formatVersion || data[6] > noteRoom || data[7] > MaxSpaceNote {
		return beat{}, false
	}
	var load *Load
	if data[123]&4 != 0 {
		load = new(loadIn(data[loadOffset:]))
	}
	var epoch uint32
	if data[123]&8 != 0 {
		epoch = le.Uint32(data[loadOffset:])
	}
	return beat{
		epoch:      epoch,
		tick:       tick{SessionID(le.Uint32(data[8:])), le.Uint32(data[12:]), data[120]},
		time:       time.Unix(0, int64(le.Uint64(data[16:]))),
		serving:    data[5] == 1,
		reach:      reach{enclosureSet(data[24:]), [2]enclosureSet{enclosureSet(data[56:]), enclosureSet(data[88:])}},
		slowness:   slowness{suspicion{EnclosureID(data[122]), data[121] == 1}, data[123]&1 != 0},
		isStrained: data[123]&2 != 0,
		isRushed:   data[123]&16 != 0,
		load:       load,
		note:       bytes.Clone(data[noteOffset:][:data[6]]),
		spaceNote:  bytes.Clone(data[spaceNoteOffset:][:data[7]]),
	}, true
}
