package worklist

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/txn"
)

func randomSpans(random *rand.Rand) (spans []Span) {
	key := func() []byte { return bytes.Repeat([]byte{byte(random.IntN(200))}, 1+random.IntN(270)) }
	for range 1 + random.IntN(20) {
		ends := [][]byte{key(), key()}
		slices.SortFunc(ends, bytes.Compare)
		spans = append(spans, Span{ends[0], ends[1]})
	}
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.First, b.First) })
	return spans
}

func TestSpansSurviveTheirItems(t *testing.T) {
	for seed := range uint64(200) {
		want := randomSpans(rand.New(rand.NewPCG(seed, 0)))
		var got []Span
		for rest := want; len(rest) > 0; {
			var value []byte
			value, rest = encodeSpans(rest)
			some, err := decodeSpans(value)
			if err != nil || len(value) > txn.MaxValue {
				t.Fatalf("seed %d: an item has %d bytes (%v)", seed, len(value), err)
			}
			if _, err := decodeSpans(value[:len(value)-1]); err == nil {
				t.Fatalf("seed %d: an item that is cut short is accepted", seed)
			}
			got = append(got, some...)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: got %x, want %x", seed, got, want)
		}
	}
}

// Each first byte stands for a leaf.
func TestEachLeafOfOverlappingSpansIsVisitedOnce(t *testing.T) {
	for seed := range uint64(200) {
		spans := randomSpans(rand.New(rand.NewPCG(seed, 0)))
		var got, want [256]int
		for _, s := range spans {
			for leaf := s.First[0]; leaf <= s.Last[0]; leaf++ {
				want[leaf] = 1
			}
		}
		err := visitRun(nil, spans, func(_ *cluster.Map, key []byte) ([]byte, error) {
			got[key[0]]++
			return []byte{key[0] + 1}, nil
		})
		if err != nil || got != want {
			t.Fatalf("seed %d: got %v, want %v (%v)", seed, got, want, err)
		}
	}
}
