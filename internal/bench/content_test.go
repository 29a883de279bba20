package bench

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func generate(f file, offset, length int64) []byte {
	p := make([]byte, length)
	f.ReadAt(p, offset)
	return p
}

func TestContentCanBeCheckedInAnyPieces(t *testing.T) {
	f := newGenerator("run").file("a", 100_000)
	whole := generate(f, 0, f.size)
	for _, part := range []span{{0, 1}, {7, 30}, {16, 16}, {stride - 1, 2*stride + 3}, {0, f.size}} {
		if _, err := f.WriteAt(slices.Clone(whole[part.offset:][:part.length]), part.offset); err != nil {
			t.Errorf("%+v: %v", part, err)
		}
	}
	for _, at := range []int{0, stride - 1, stride, len(whole) - 1} {
		damaged := slices.Clone(whole)
		damaged[at] ^= 0x80
		if n, err := f.WriteAt(damaged, 0); n != at || !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("damage at %d: got %d, %v", at, n, err)
		}
	}
}

func TestContentBelongsInOnePlace(t *testing.T) {
	const size = 4096
	f := newGenerator("run").file("a", 2*size)
	newer := f
	newer.version++
	for name, data := range map[string][]byte{
		"zeros":           make([]byte, size),
		"another run":     generate(newGenerator("other").file("a", size), 0, size),
		"another file":    generate(f.file("b", size), 0, size),
		"another offset":  generate(f, size, size),
		"another version": generate(newer, 0, size),
	} {
		if _, err := f.WriteAt(data, 0); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestContentDoesNotCompress(t *testing.T) {
	data := generate(newGenerator("run").file("a", 0), 0, 1<<20)
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	w.Write(data)
	if w.Close(); packed.Len() < len(data) {
		t.Errorf("%d bytes became %d", len(data), packed.Len())
	}
}

func TestRegionWantsEachBlocksLastVersion(t *testing.T) {
	g := &region{file: newGenerator("run").file("a", 400), part: span{100, 300}, blockSize: 100, versions: []uint32{0, 2, 0}}
	data := slices.Concat(generate(g.version(0), 150, 50), generate(g.version(1), 200, 100), generate(g.version(2), 300, 30))
	if _, err := g.WriteAt(slices.Clone(data), 150); err != nil {
		t.Error(err)
	}
	g.versions[1]++
	if _, err := g.WriteAt(data, 150); !errors.Is(err, ErrWrongAnswer) {
		t.Errorf("a stale block gave %v", err)
	}
}

func TestEpochsVisitEveryFileOnce(t *testing.T) {
	for _, n := range []int{1, 2, 3, 64, 1000, 1025} {
		seen := make(map[int]bool)
		for i := range n {
			seen[shuffled(i, n, 5)] = true
		}
		for i := range n {
			if !seen[i] {
				t.Fatalf("%d of %d is never visited", i, n)
			}
		}
	}
}

func TestZipfIsCloseToTheLaw(t *testing.T) {
	const n, draws = 1000, 200_000
	for _, exponent := range []float64{0, 0.99, 1, 1.2} {
		var counts [n]float64
		var total float64
		for i := range draws {
			counts[zipf(float64(i)/draws, n, exponent)]++
		}
		for k := range n {
			total += math.Pow(float64(k+1), -exponent)
		}
		for _, k := range []int{0, 1, 9, 99} {
			if want := draws * math.Pow(float64(k+1), -exponent) / total; math.Abs(counts[k]/want-1) > 0.1 {
				t.Errorf("exponent %v: rank %d drawn %v times, want %.0f", exponent, k, counts[k], want)
			}
		}
	}
}

func TestClientsSpreadOverFrontends(t *testing.T) {
	for skew, want := range map[float64][3]int{0: {11, 11, 11}, 1: {18, 9, 6}} {
		var got [3]int
		for _, home := range homes(3, skew, 33) {
			got[home]++
		}
		if got != want {
			t.Errorf("skew %v: %v, want %v", skew, got, want)
		}
	}
	if got := fmt.Sprint(route(1, 0, 4), route(4, 2, 0), route(4, 2, 1)); got != "[0] [2 3 0 1] [2 0 1 3]" {
		t.Errorf("routes: %s", got)
	}
}

func TestTimelinesAddUpDespiteLateTicks(t *testing.T) {
	const ms = time.Millisecond
	points, err := mergeTimelines([][]tick{
		{{}, {At: 100 * ms, Ops: 10}, {At: 200 * ms, Ops: 30}, {At: 300 * ms, Ops: 30}},
		{{}, {At: 200 * ms, Ops: 2}, {At: 210 * ms, Ops: 5}, {At: 300 * ms, Ops: 6}},
	})
	var rates []float64
	for _, p := range points {
		rates = append(rates, math.Round(p.OpsPerSecond))
	}
	if want := []float64{110, 210, 40}; err != nil || !slices.Equal(rates, want) {
		t.Errorf("got %v, %v; want %v", rates, err, want)
	}
}

func BenchmarkContent(b *testing.B) {
	f, p := newGenerator("run").file("a", 0), make([]byte, 256<<10)
	b.SetBytes(2 * int64(len(p)))
	for b.Loop() {
		f.ReadAt(p, 0)
		if _, err := f.WriteAt(p, 0); err != nil {
			b.Fatal(err)
		}
	}
}
