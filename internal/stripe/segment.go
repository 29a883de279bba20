package stripe

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/txn"
)

// A segment is its record in the tree.
//
//	key        | Segments | tier | arena | id |
//	version 4  | 4 | state | damaged | owner | rows | stored | released | changed | written | width | strip... |
//	version 5  | 5 | the same | holes |
//	strip      | place | verified | incoming place |
//	place      | generation | drive | zone xor the last place's |
//
// A generation is 0, and nothing follows, if there is no such place. It is 1 for
// the one that the segment was made with.
type segment struct {
	id SegmentID
	// owner is the only session that appends to the segment.
	owner cluster.SessionID
	state segmentState
	// rows are all that can hold acked data. While the segment is open they are
	// not known, and this is its whole height.
	rows int
	// stored less released is a guess at the live bytes, once closed. Released
	// only grows, so that a survey can set stored without losing a racing note.
	stored, released int64
	// changed is when the segment was closed, last had a release, or was emptied.
	changed time.Time
	// written is 0 while the segment is open. After that it is an epoch no earlier than
	// that of any write that its strips rely on, whether the owner's or a mender's.
	written uint64
	// damaged says that live rows were found that could not be decoded.
	damaged bool
	strips  []strip
	// maySkip says that stripes may have masks. Once the segment is closed it says that some
	// do, and holes counts the blocks that they have left empty.
	maySkip bool
	holes   int
}

// A record has the later version exactly if its stripes may have masks.
const (
	fullSegmentVersion   = 4
	maskedSegmentVersion = 5
)

type segmentState uint8

const (
	open   segmentState = iota // its owner may append, and publish
	closed                     // what is live can only dwindle
	empty                      // nothing is live; kept for reads in progress
)

// A strip is one column of a segment.
type strip struct {
	place
	// verified is an epoch in which the strip had all its rows, or 0 if it is
	// known to lack some. See condition for what a restart since does to that.
	verified uint64
	// incoming is where the strip is being copied to, if anywhere.
	incoming place
}

// A place is a claim on a zone.
type place struct {
	drive      cluster.DriveID
	zone       uint32
	generation uint64
}

func (p place) claimed() bool { return p.generation != 0 }

func (p place) offset(m *cluster.Map, t tier, row int) int64 {
	return m.Layout.ZoneOffset(p.zone) + int64(row)*int64(t.blockSize())
}

func (p place) read(m *cluster.Map, t tier, row int, into []byte) cluster.Op {
	return cluster.Op{Drive: p.drive, Op: fabric.Op{
		Verb: fabric.Read, Space: t.space(), Offset: p.offset(m, t, row), Into: into,
	}}
}

func up(m *cluster.Map, d cluster.DriveID) bool { return m.Drives[d].State == cluster.Up }

func (seg *segment) tier() tier          { return seg.id.tier() }
func (seg *segment) dataStrips() int     { return len(seg.strips) - parityStrips }
func (seg *segment) allStrips() stripSet { return 1<<len(seg.strips) - 1 }
func (seg *segment) rowBytes() int       { return seg.dataStrips() * seg.tier().payloadSize() }
func (seg *segment) liveGuess() int64    { return max(seg.stored-seg.released, 0) }

// noteWritten is for whoever closes the segment, or has verified some of it. Drives refuse
// an epoch before that of a write, so latest is at least that of all that it has seen.
func (seg *segment) noteWritten(latest *cluster.Map) {
	if seg.state != open {
		seg.written = max(seg.written, latest.Epoch)
	}
}

// lastWritten returns an epoch after which the segment has not been written.
func (seg *segment) lastWritten() uint64 {
	if seg.written == 0 {
		return math.MaxUint64
	}
	return seg.written
}

// places returns every zone that the segment has taken.
func (seg *segment) places() []place {
	places := make([]place, 0, len(seg.strips))
	for _, st := range seg.strips {
		places = append(places, st.place)
		if st.incoming.claimed() {
			places = append(places, st.incoming)
		}
	}
	return places
}

func (seg *segment) samePlaces(o *segment) bool {
	return slices.EqualFunc(seg.strips, o.strips, func(a, b strip) bool { return a.place == b.place })
}

func segmentKey(id SegmentID) []byte { return codec.Writer(id.arena().key()).Word(uint64(id)) }

// firstGeneration is that of the places with which a segment is made.
func (id SegmentID) firstGeneration() uint64 { return uint64(id) &^ 1 }

// identify gives a new segment its id and its owner.
func (seg *segment) identify(id SegmentID, owner cluster.SessionID) {
	seg.owner = owner
	seg.id = id
	for i := range seg.strips {
		seg.strips[i].generation = id.firstGeneration()
	}
}

func (seg *segment) encode() []byte {
	var damaged byte
	if seg.damaged {
		damaged = 1
	}
	version := byte(fullSegmentVersion)
	if seg.maySkip {
		version = maskedSegmentVersion
	}
	w := make(codec.Writer, 0, 32+16*len(seg.strips)).Byte(version).Byte(byte(seg.state)).Byte(damaged).
		Uint(uint64(seg.owner)).Uint(uint64(seg.rows)).Int(seg.stored).Int(seg.released).Int(seg.changed.UnixMilli()).
		Uint(seg.written).Byte(byte(len(seg.strips)))
	places := placeCoder{id: seg.id}
	for _, st := range seg.strips {
		w = places.append(w, st.place).Uint(st.verified)
		w = places.append(w, st.incoming)
	}
	if version == maskedSegmentVersion {
		w = w.Uint(uint64(seg.holes))
	}
	return w
}

// A placeCoder leaves out what the places of one segment have in common, so that
// all the segments of an arena fit in a leaf.
type placeCoder struct {
	id       SegmentID
	lastZone uint32
}

// usualGeneration stands for SegmentID.firstGeneration. Real ones are even.
const usualGeneration = 1

func (c *placeCoder) append(w codec.Writer, p place) codec.Writer {
	switch {
	case !p.claimed():
		return w.Uint(0)
	case p.generation == c.id.firstGeneration():
		w = w.Uint(usualGeneration)
	default:
		w = w.Uint(p.generation)
	}
	w = w.Uint(uint64(p.drive)).Uint(uint64(p.zone ^ c.lastZone))
	c.lastZone = p.zone
	return w
}

func (c *placeCoder) read(r *codec.Reader) place {
	p := place{generation: r.Uint()}
	if !p.claimed() {
		return p
	}
	if p.generation == usualGeneration {
		p.generation = c.id.firstGeneration()
		r.Require(p.claimed())
	}
	p.drive = cluster.DriveID(r.Uint())
	p.zone = uint32(r.Uint()) ^ c.lastZone
	c.lastZone = p.zone
	return p
}

// decodeSegment returns ErrGone for no record.
func decodeSegment(key, value []byte) (*segment, error) {
	if value == nil {
		return nil, ErrGone
	}
	if len(key) != len(segmentKey(0)) {
		return nil, fmt.Errorf("segment key %x: %w", key, codec.ErrMalformed)
	}
	r := codec.NewReader(value)
	version := r.Byte()
	seg := &segment{
		id:    SegmentID(binary.BigEndian.Uint64(key[len(key)-8:])),
		state: segmentState(r.Byte()), damaged: r.Byte() != 0,
		owner: cluster.SessionID(r.Uint()),
		rows:  int(uint32(r.Uint())), stored: r.Int(), released: r.Int(),
		changed: time.UnixMilli(r.Int()), written: r.Uint(), strips: make([]strip, r.Byte()),
	}
	places := placeCoder{id: seg.id}
	for i := range seg.strips {
		seg.strips[i] = strip{places.read(&r), r.Uint(), places.read(&r)}
	}
	switch version {
	case fullSegmentVersion:
	case maskedSegmentVersion:
		seg.maySkip = true
		seg.holes = int(uint32(r.Uint()))
	default:
		r.Require(false)
	}
	width := len(seg.strips)
	if r.End() != nil || seg.state > empty || width < minWidth || width > maxWidth {
		return nil, fmt.Errorf("segment %v, version %d: %w", seg.id, version, codec.ErrMalformed)
	}
	return seg, nil
}

// fetch reads a segment's current record.
func (s *Store) fetch(ctx context.Context, id SegmentID) (*segment, error) {
	key := segmentKey(id)
	value, err := s.db.Get(ctx, key)
	if err != nil {
		return nil, fmt.Errorf("look up segment %v: %w", id, err)
	}
	return decodeSegment(key, value)
}

// amend changes a segment's record, unless it is gone. Change may be called
// many times.
func (s *Store) amend(ctx context.Context, id SegmentID, change func(*segment)) error {
	key := segmentKey(id)
	err := s.db.Run(ctx, func(tx *txn.Tx) error {
		tx.Edit(key, func(old []byte) ([]byte, error) {
			seg, err := decodeSegment(key, old)
			if err != nil {
				return nil, err
			}
			change(seg)
			return seg.encode(), nil
		})
		return nil
	})
	if errors.Is(err, ErrGone) {
		return nil
	}
	return err
}
