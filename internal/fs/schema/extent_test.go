package schema

import (
	"maps"
	"math/rand/v2"
	"testing"

	"shoal/internal/stripe"
)

// places is the slow and obvious form of a list: where each byte of the file is stored.
func places(list Extents) map[int64]uint32 {
	all := map[int64]uint32{}
	for _, e := range list {
		for i := range e.Ref.Length {
			all[e.Offset+int64(i)] = e.Ref.Offset + i
		}
	}
	return all
}

func TestWithoutFindsExactlyTheBytesThatWereLost(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		write := func(list Extents) Extents {
			for range rng.IntN(5) {
				offset := rng.Uint32N(40)
				ref := stripe.Ref{Offset: offset + rng.Uint32N(3), Length: 1 + rng.Uint32N(20)}
				list = list.Overlay(Extents{{Offset: int64(offset), Ref: ref}})
			}
			return list
		}
		before := write(nil)
		after := write(before).Within(0, rng.Int64N(80))

		want, kept := places(before), places(after)
		maps.DeleteFunc(want, func(offset int64, place uint32) bool {
			now, isStored := kept[offset]
			return isStored && now == place
		})
		if got := before.Without(after); !maps.Equal(places(got), want) {
			t.Fatalf("seed %d: %v without %v is %v", seed, before, after, got)
		}
	}
}
