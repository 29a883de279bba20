package stripe

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fabric"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A segment is its record in the tree.
//
//	key    | Segments | tier | shard | id |
//	value  | version | state | damaged | rows | stored | released | changed | width | strip... |
//	strip  | place | verified | incoming place |
//	place  | generation, or 0 and no more | drive | zone |
type segment struct {
	id    SegmentID
	state segmentState
	// rows are all that can hold acked data. While the segment is open they are
	// not known, and this is its whole height.
	rows int
	// stored less released is a guess at the live bytes, once closed. Released
	// only grows, so that a survey can set stored without losing a racing note.
	stored, released int64
	// changed is when the segment was closed, last had a release, or was emptied.
	changed time.Time
	// damaged says that live rows were found that could not be decoded.
	damaged bool
	strips  []strip
}

const segmentVersion = 1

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
	// known to lack some. It says nothing about a drive that has restarted since.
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

// shards divide the segments among the sessions for upkeep, so that each reads
// only its own share of the records.
const shards = 1024

func (id SegmentID) shard() int { return int(scatter(uint64(id)) % shards) }

func shardKey(t tier, shard int) []byte {
	return binary.BigEndian.AppendUint16([]byte{keyspace.Segments, byte(t)}, uint16(shard))
}

func segmentKey(id SegmentID) []byte {
	return codec.Writer(shardKey(id.tier(), id.shard())).Word(uint64(id))
}

func (seg *segment) encode() []byte {
	var damaged byte
	if seg.damaged {
		damaged = 1
	}
	w := make(codec.Writer, 0, 32+16*len(seg.strips)).Byte(segmentVersion).Byte(byte(seg.state)).Byte(damaged).
		Uint(uint64(seg.rows)).Int(seg.stored).Int(seg.released).Int(seg.changed.UnixMilli()).Byte(byte(len(seg.strips)))
	for _, st := range seg.strips {
		w = st.incoming.append(st.place.append(w).Uint(st.verified))
	}
	return w
}

func (p place) append(w codec.Writer) codec.Writer {
	if w = w.Uint(p.generation); !p.claimed() {
		return w
	}
	return w.Uint(uint64(p.drive)).Uint(uint64(p.zone))
}

func readPlace(r *codec.Reader) (p place) {
	if p.generation = r.Uint(); p.claimed() {
		p.drive, p.zone = cluster.DriveID(r.Uint()), uint32(r.Uint())
	}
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
		rows: int(uint32(r.Uint())), stored: r.Int(), released: r.Int(),
		changed: time.UnixMilli(r.Int()), strips: make([]strip, r.Byte()),
	}
	for i := range seg.strips {
		seg.strips[i] = strip{readPlace(&r), r.Uint(), readPlace(&r)}
	}
	width := len(seg.strips)
	if r.Err() != nil || version != segmentVersion || seg.state > empty || width < minWidth || width > maxWidth {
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

// maxForeignRun is how many of other sessions' records a scan passes over
// before it is cheaper to seek.
const maxForeignRun = 64

// scanSegments visits a tier's segments in the wanted shards, and returns how
// many records it read. Those that it cannot decode are left to Check.
func (s *Store) scanSegments(ctx context.Context, t tier, wanted func(shard int) bool, visit func(*segment)) (records int, err error) {
	for shard := 0; shard < shards; shard++ {
		if !wanted(shard) {
			continue
		}
		foreign := 0
		err := s.db.Scan(ctx, shardKey(t, shard), shardKey(t, shards), func(key, value []byte) bool {
			seg, err := decodeSegment(key, value)
			if records++; err != nil {
				return true
			}
			if shard = seg.id.shard(); wanted(shard) {
				foreign = 0
				visit(seg)
			} else {
				foreign++
			}
			return foreign < maxForeignRun
		})
		if err != nil || foreign < maxForeignRun {
			return records, err
		}
	}
	return records, nil
}

func everyShard(int) bool { return true }
