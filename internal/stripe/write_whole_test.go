package stripe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAPackingHasTheOldestPartAndLittlePadding(t *testing.T) {
	const rowHeight, seeds = 4092, 300
	packings := 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		strips, maxRows := 1+random.IntN(22), 1+random.IntN(384)
		queue := make([]part, 1+random.IntN(300))
		for i := range queue {
			length := 1 + random.IntN(maxSample-1)
			queue[i] = part{&request{data: anyBytes[:length], isAmongMany: random.IntN(10) > 0, ended: random.IntN(20) == 0}, 0, length}
		}
		plan := pack(queue, strips, maxRows, rowHeight)
		if plan.rows == 0 {
			continue
		}
		packings++
		total := 0
		for _, strip := range plan.strips {
			height := 0
			for _, i := range strip {
				if height += queue[i].length; !queue[i].mayBePacked() || height > plan.rows*rowHeight {
					t.Fatalf("seed %d: part %d does not belong in %v", seed, i, plan)
				}
			}
			total += height
		}
		taken := slices.Sorted(slices.Values(slices.Concat(plan.strips...)))
		isEachOnce := len(slices.Compact(slices.Clone(taken))) == len(taken)
		if plan.rows > maxRows || len(plan.strips) != strips || taken[0] != 0 || !isEachOnce || total*8 < plan.rows*rowHeight*strips*7 {
			t.Fatalf("seed %d: %d bytes are packed as %v", seed, total, plan)
		}
	}
	if packings < seeds/3 {
		t.Errorf("only %d queues were packed", packings)
	}
}

var anyBytes = bytes.Repeat([]byte{1}, maxSample)

// Upkeep would take a piece for garbage if its back-reference had another place.
func TestBackRefsKeepThePlacesOfPiecesWithPaddingBetween(t *testing.T) {
	stripe := Ref{Segment: 7, Row: 3, Rows: 10}
	want := []Piece{{1, 0, stripe.Slice(0, 100)}, {2, 0, stripe.Slice(100, 50)}, {3, 0, stripe.Slice(40920, 70)}}
	var got []Piece
	for rest := want; len(rest) > 0; {
		key := backRefKey(rest[0].Ref)
		var value []byte
		var err error
		value, rest = encodeBackRefs(rest)
		if got, err = decodeBackRefs(got, key, value); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
