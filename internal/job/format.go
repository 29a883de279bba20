package job

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A job has a header, a record for each range that is left, and perhaps memos. A run is one life of a job.
// The deepest ranges come first, and are claimed first, which bounds their number.
//
//	| Jobs | 0 | id |                   =  | version | run | kind | spec | subject | attendant | began | ended | verdict | reason | counts |
//	| Jobs | 1 | run | ^depth | id |    =  | version | holder(8) | is referred | forks left | parent's id | counts | count | cursor ... |
//	| Jobs | 2 | run | key |            =  | version | holder(8) | input | result |
const (
	version = 1

	headerRecord byte = 0
	rangeRecord  byte = 1
	memoRecord   byte = 2

	// maxText bounds a header's subject, and its reason.
	maxText = 180
)

// An ID names a job. It follows from the kind and the spec.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ID returns the name by which List shows the job.
func (j *Job) ID() ID {
	sum := sha256.Sum256(codec.Writer(nil).String(string(j.Kind)).Bytes(j.Spec))
	return ID(binary.BigEndian.Uint64(sum[:]))
}

// A verdict is why a job has been stopped, if it has.
type verdict byte

const (
	unstopped verdict = iota
	cancelled
	failed
)

type header struct {
	id      ID
	run     uint64
	kind    Kind
	spec    []byte
	subject string
	// attendant is the session with which the job ends, or 0.
	attendant cluster.SessionID
	// ended is zero for as long as the job has ranges.
	began, ended time.Time
	verdict      verdict
	reason       string
	counts       Counts // once it has ended
}

var allHeaders = []byte{keyspace.Jobs, headerRecord}

func headerKey(id ID) []byte { return codec.Writer{keyspace.Jobs, headerRecord}.Word(uint64(id)) }

func (h *header) hasEnded() bool { return !h.ended.IsZero() }

func (h *header) prefix(record byte) codec.Writer {
	return codec.Writer{keyspace.Jobs, record}.Word(h.run)
}

func (h *header) encode() []byte {
	var ended int64
	if h.hasEnded() {
		ended = h.ended.UnixMicro()
	}
	w := codec.Writer{version}.Word(h.run).String(string(h.kind)).Bytes(h.spec).String(shorten(h.subject))
	w = w.Uint(uint64(h.attendant)).Int(h.began.UnixMicro()).Word(uint64(ended))
	return h.counts.appendTo(w.Byte(byte(h.verdict)).String(shorten(h.reason)))
}

func shorten(text string) string {
	const ellipsis = "..."
	if len(text) <= maxText {
		return text
	}
	return strings.ToValidUTF8(text[:maxText-len(ellipsis)], "") + ellipsis
}

func decodeHeader(key, value []byte) (*header, error) {
	k, r := codec.NewReader(key[len(allHeaders):]), codec.NewReader(value)
	r.Require(r.Byte() == version)
	h := &header{id: ID(k.Word()), run: r.Word(), kind: Kind(r.Bytes()), spec: []byte(string(r.Bytes())), subject: string(r.Bytes())}
	h.attendant = cluster.SessionID(r.Uint())
	h.began = time.UnixMicro(r.Int())
	if ended := int64(r.Word()); ended != 0 {
		h.ended = time.UnixMicro(ended)
	}
	h.verdict = verdict(r.Byte())
	h.reason = string(r.Bytes())
	h.counts = readCounts(&r)
	r.Require(k.End() == nil && h.verdict <= failed)
	return h, r.End()
}

func (c Counts) appendTo(w codec.Writer) codec.Writer {
	return w.Int(c.Items).Int(c.Bytes).Uint(c.Marks)
}

func readCounts(r *codec.Reader) Counts {
	return Counts{Items: r.Int(), Bytes: r.Int(), Marks: r.Uint()}
}

// A savedRange is the record of a range.
type savedRange struct {
	run, depth, id uint64
	// holder has a fixed size, so that a claim needs no room.
	holder     cluster.SessionID
	isReferred bool
	forksLeft  uint64
	parent     uint64
	// counts has its own steps so far, and all those of its forks that are done.
	counts Counts
	// cursors has at most one, unless it stands for several forks that had not been begun.
	cursors [][]byte
}

func rangeKey(run, depth, id uint64) []byte {
	return codec.Writer{keyspace.Jobs, rangeRecord}.Word(run).Word(^depth).Word(id)
}

func (s *savedRange) key() []byte       { return rangeKey(s.run, s.depth, s.id) }
func (s *savedRange) parentKey() []byte { return rangeKey(s.run, s.depth-1, s.parent) }

func (s *savedRange) encode() []byte {
	var isReferred byte
	if s.isReferred {
		isReferred = 1
	}
	w := codec.Writer{version}.Word(uint64(s.holder)).Byte(isReferred).Uint(s.forksLeft).Word(s.parent)
	w = s.counts.appendTo(w).Uint(uint64(len(s.cursors)))
	for _, cursor := range s.cursors {
		w = w.Bytes(cursor)
	}
	return w
}

func decodeRange(key, value []byte) (*savedRange, error) {
	k, r := codec.NewReader(key[len(allHeaders):]), codec.NewReader(value)
	r.Require(r.Byte() == version)
	s := &savedRange{run: k.Word(), depth: ^k.Word(), id: k.Word(), holder: cluster.SessionID(r.Word())}
	s.isReferred = r.Byte() == 1
	s.forksLeft = r.Uint()
	s.parent = r.Word()
	s.counts = readCounts(&r)
	for range r.Count() {
		cursor := []byte(string(r.Bytes()))
		r.Require(len(cursor) > 0)
		s.cursors = append(s.cursors, cursor)
	}
	r.Require(k.End() == nil)
	return s, r.End()
}

// A memo is the record of a call of Once.
type memo struct {
	holder cluster.SessionID
	input  string
	result string // empty until it is done
}

func (m memo) encode() []byte {
	return codec.Writer{version}.Word(uint64(m.holder)).String(m.input).String(m.result)
}

func decodeMemo(value []byte) (memo, error) {
	r := codec.NewReader(value)
	r.Require(r.Byte() == version)
	m := memo{holder: cluster.SessionID(r.Word()), input: string(r.Bytes()), result: string(r.Bytes())}
	return m, r.End()
}

// checkRecord is a txn.Format, so whatever is read from the tree decodes.
func checkRecord(key, value []byte) (err error) {
	if len(key) < len(allHeaders) {
		return txn.ErrMalformed
	}
	switch key[1] {
	case headerRecord:
		_, err = decodeHeader(key, value)
	case rangeRecord:
		_, err = decodeRange(key, value)
	case memoRecord:
		_, err = decodeMemo(value)
	default:
		err = txn.ErrMalformed
	}
	return err
}
