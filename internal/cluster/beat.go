package cluster

import (
	"bytes"
	"time"
)

// MaxNote bounds the note that a heartbeat carries.
const MaxNote = 200

const beatSize = 320

// A beat is a session's sign of life, in its slot on each witness. Little-endian:
//
//	0     4         5         6      7   8         12      16     24            56           120    320
//	| crc | version | serving | note | - | session | count | time | unreachable | dead paths | note |
//	                           length
type beat struct {
	session SessionID
	count   uint32 // rises with each beat
	time    time.Time
	serving bool
	reach
	note []byte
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
	le.PutUint32(data[8:], uint32(b.session))
	le.PutUint32(data[12:], b.count)
	le.PutUint64(data[16:], uint64(b.time.UnixNano()))
	copy(data[24:], b.unreachable[:])
	copy(data[56:], b.deadPaths[0][:])
	copy(data[88:], b.deadPaths[1][:])
	copy(data[120:], b.note)
	le.PutUint32(data, checksum(data[4:]))
	return data
}

func decodeBeat(data []byte) (beat, bool) {
	if le.Uint32(data) != checksum(data[4:beatSize]) || data[4] != formatVersion || data[6] > MaxNote {
		return beat{}, false
	}
	return beat{
		session: SessionID(le.Uint32(data[8:])),
		count:   le.Uint32(data[12:]),
		time:    time.Unix(0, int64(le.Uint64(data[16:]))),
		serving: data[5] == 1,
		reach:   reach{enclosureSet(data[24:]), [2]enclosureSet{enclosureSet(data[56:]), enclosureSet(data[88:])}},
		note:    bytes.Clone(data[120:][:data[6]]),
	}, true
}

// readBeats returns a witness's header, and the beats of m's sessions.
func (p port) readBeats(m *Map) (header, []beat, error) {
	start := int64(headerOffset)
	for _, s := range m.Sessions {
		start = min(start, beatOffset(s.Slot))
	}
	data, err := p.read(start, int(bodyOffset-start))
	if err != nil {
		return header{}, nil, err
	}
	beats := make([]beat, 0, len(m.Sessions))
	for _, s := range m.Sessions {
		if b, ok := decodeBeat(data[beatOffset(s.Slot)-start:]); ok && b.session == s.ID {
			beats = append(beats, b)
		}
	}
	return p.decodeHeader(data[headerOffset-start:]), beats, nil
}
