package marks

import (
	"encoding/binary"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A mark says where one session may have changed the records of one zone, for one project, in one period.
// Sessions are spread over shards, so that each writes to a leaf of its own.
//
//	| ChangeMarks | shard (1) | since (8) | session (8) | serial (8) |  ->  | format | is open | project | count | span ... |
//	span: | from, less the last span's | to - from | 0 if whole, or first + 1 | [ last - first ] |
type mark struct {
	// since is the cut with which its period began.
	since   uint64
	session cluster.SessionID
	serial  uint64
	// isOpen says that it has yet to be narrowed.
	isOpen  bool
	project schema.Ino
	spans   []Span
}

const (
	format  = 1
	shards  = 128
	keySize = 1 + 1 + 8 + 8 + 8
)

// anyProject is the project of a mark whose writer could not tell.
const anyProject = schema.NoInode

func shardKey(s cluster.SessionID) codec.Writer {
	return codec.Writer{keyspace.ChangeMarks, byte(s % shards)}
}

func (m *mark) key() []byte {
	return shardKey(m.session).Word(m.since).Word(uint64(m.session)).Word(m.serial)
}

// encode widens the mark's spans until they fit in a record. It returns nil if there are none.
func (m *mark) encode() []byte {
	if len(m.spans) == 0 {
		return nil
	}
	for width := uint64(1); ; width *= 2 {
		if value := m.encodeExactly(); len(value) <= txn.MaxValue {
			return value
		}
		m.spans = bridge(m.spans, width)
	}
}

func (m *mark) encodeExactly() []byte {
	var isOpen byte
	if m.isOpen {
		isOpen = 1
	}
	w := codec.Writer{format, isOpen}.Uint(uint64(m.project)).Uint(uint64(len(m.spans)))
	var last schema.Ino
	for _, s := range m.spans {
		w = w.Uint(uint64(s.From - last)).Uint(uint64(s.To - s.From))
		if s.IsWhole() {
			w = w.Uint(0)
		} else {
			w = w.Uint(uint64(s.First) + 1).Uint(uint64(s.Last - s.First))
		}
		last = s.From
	}
	return w
}

func decode(key, value []byte) (m mark, _ error) {
	if len(key) != keySize {
		return m, txn.ErrMalformed
	}
	m.since = binary.BigEndian.Uint64(key[2:])
	m.session = cluster.SessionID(binary.BigEndian.Uint64(key[10:]))
	m.serial = binary.BigEndian.Uint64(key[18:])
	r := codec.NewReader(value)
	r.Require(r.Byte() == format)
	m.isOpen = r.Byte() != 0
	m.project = schema.Ino(r.Uint())
	var last schema.Ino
	for range r.Count() {
		last += schema.Ino(r.Uint())
		s := Whole(last, last+schema.Ino(r.Uint()))
		if first := Slot(r.Uint()); first != 0 {
			s.First = first - 1
			s.Last = s.First + Slot(r.Uint())
			r.Require(s.From == s.To && s.First <= s.Last && s.Last <= LastSlot)
		}
		r.Require(s.From <= s.To)
		m.spans = append(m.spans, s)
	}
	return m, r.End()
}

func checkRecord(key, value []byte) error {
	_, err := decode(key, value)
	return err
}

// concerns reports whether the mark may be for a change to a project.
func (m *mark) concerns(project schema.Ino) bool {
	return m.project == project || m.project == anyProject
}
