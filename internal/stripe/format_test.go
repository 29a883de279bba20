package stripe

import (
	"reflect"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/txn"
)

func widestSegment() *segment {
	seg := &segment{id: 1<<56 - 2, owner: 1<<24 - 1, state: closed, rows: 1 << 20, stored: 1 << 40, released: 1 << 40, changed: time.UnixMilli(1 << 42), damaged: true, maySkip: true, holes: 1 << 24}
	for range maxWidth {
		far := place{drive: 1<<16 - 1, zone: cluster.MaxZones - 1, generation: uint64(seg.id)}
		seg.strips = append(seg.strips, strip{far, 1 << 40, far})
	}
	return seg
}

func TestTheWidestSegmentFitsARecord(t *testing.T) {
	want := widestSegment()
	value := want.encode()
	got, err := decodeSegment(segmentKey(want.id), value)
	if err != nil || len(value) > txn.MaxValue || !reflect.DeepEqual(got, want) {
		t.Errorf("%d bytes decode as %+v, %v", len(value), got, err)
	}
}

func FuzzRecords(f *testing.F) {
	piece := Piece{7, 1 << 33, Ref{Segment: 2, Row: 3, Rows: 4, Offset: 5, Length: 6}}
	backRefs, _ := encodeBackRefs([]Piece{piece})
	f.Add(backRefKey(piece.Ref), backRefs)
	piece.Ref.Skipped = 0b1010
	backRefs, _ = encodeBackRefs([]Piece{piece})
	f.Add(backRefKey(piece.Ref), backRefs)
	f.Add(segmentKey(2), widestSegment().encode())
	zones, _ := arena{taken: zoneSet{0, 5, 1}}.encode()
	f.Add(arenaID{bulk, 2}.key(), zones)
	f.Fuzz(func(t *testing.T, key, value []byte) {
		_, _ = decodeArena(key, value)
		_, _ = decodeBackRefs(nil, key, value)
		if isSpanRef(key) {
			_, _ = decodeSpanRef(key, value)
		}
		if seg, err := decodeSegment(key, value); err == nil {
			if again, err := decodeSegment(key, seg.encode()); err != nil || !reflect.DeepEqual(seg, again) {
				t.Errorf("%+v comes back as %+v, %v", seg, again, err)
			}
		}
	})
}

// BenchmarkStripe is the arithmetic of the write path: copy, checksum and encode.
func BenchmarkStripe(b *testing.B) {
	seg, data := &segment{strips: make([]strip, 8)}, noise(1, MaxWrite)
	b.SetBytes(MaxWrite)
	for b.Loop() {
		g := newGrid(&cluster.Map{}, band{columns{seg: seg}, rowRange{0, divideUp(len(data), seg.rowBytes())}})
		g.fill([][]byte{data})
		g.encode()
		g.free()
	}
}
