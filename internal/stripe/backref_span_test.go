package stripe

import (
	"math/rand/v2"
	"slices"
	"testing"

	"shoal/internal/cluster/clustertest"
)

// The writes cross the ends of spans and of groups.
func TestUpkeepFindsEverySmallWriteThatIsInUse(t *testing.T) {
	const writes = 80
	for seed := range uint64(4) {
		t.Run("", func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				f, random := r.join(), rand.New(rand.NewPCG(seed, 0))
				for range writes {
					file := uint64(filesPerGroup - 4 + random.IntN(8))
					offset := max(0, random.Int64N(3)*spanBytes-random.Int64N(2000))
					w, err := f.Write(r.ctx, file, offset, make([]byte, 1+random.IntN(2000)))
					r.must(err)
					for _, p := range w.Pieces {
						f.model.point(p)
					}
					w.Done()
				}
				inUse := map[SegmentID][]Piece{}
				for _, file := range f.model.files() {
					for _, p := range f.model.pieces(file) {
						r.must(f.CheckPiece(r.ctx, p))
						inUse[p.Ref.Segment] = append(inUse[p.Ref.Segment], p)
					}
				}
				for id, want := range inUse {
					got, err := f.live(r.ctx, f, id)
					if r.must(err); totalBytes(got) != totalBytes(want) || !slices.Equal(got, withoutOverlaps(want)) {
						r.Errorf("seed %d: segment %v holds %v, and upkeep finds %v", seed, id, want, got)
					}
				}
			})
		})
	}
}

func TestBytesThatSeveralVersionsPointAtCountOnce(t *testing.T) {
	at := func(file uint64, offset int64, position, length uint32) Piece {
		return Piece{file, offset, Ref{Rows: 1, Offset: position, Length: length}}
	}
	got := withoutOverlaps([]Piece{at(1, 5, 5, 10), at(1, 0, 0, 10), at(1, 2, 2, 3), at(1, 0, 15, 10), at(2, 10, 25, 5)})
	if want := []Piece{at(1, 0, 0, 15), at(1, 0, 15, 10), at(2, 10, 25, 5)}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
