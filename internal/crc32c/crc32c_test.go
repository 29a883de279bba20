package crc32c

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{1}).Read(b)
	return b
}

func TestEveryLengthAndAlignmentAgreesWithThePortableTwin(t *testing.T) { checkEveryLength(t, Update) }

func checkEveryLength(t *testing.T, update func(uint32, []byte) uint32) {
	rng := rand.New(rand.NewPCG(1, 2))
	data := noise(1 << 20)
	check := func(p []byte) {
		seed := rng.Uint32()
		if got, want := update(seed, p), updatePortably(seed, p); got != want {
			t.Fatalf("%d bytes from %08x give %08x, want %08x", len(p), seed, got, want)
		}
	}
	for length := range 5000 {
		check(data[rng.IntN(128):][:length])
	}
	check(data)
}

func TestReseedingAgreesWithReadingAgain(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for _, length := range []int{0, 1, 508, 4092} {
		p, r := noise(length), NewReseeder(length)
		for range 1000 {
			from, to := rng.Uint32(), rng.Uint32()
			if got, want := r.Reseed(Update(from, p), from, to), Update(to, p); got != want {
				t.Fatalf("%d bytes reseeded from %08x to %08x give %08x, want %08x", length, from, to, got, want)
			}
		}
	}
}

func BenchmarkBlocks(b *testing.B) {
	const block = 4096
	data := noise(512 << 20)
	for name, update := range map[string]func(uint32, []byte) uint32{"best": Update, "portable": updatePortably} {
		for _, span := range []int{256 << 10, len(data)} {
			b.Run(fmt.Sprintf("%s/%dKiB", name, span>>10), func(b *testing.B) {
				b.SetBytes(block)
				for at := 0; b.Loop(); at = (at + block) % span {
					update(1, data[at:at+block-4])
				}
			})
		}
	}
}
