package enclosure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"shoal/internal/fabric"
)

func TestMemoAgreesWithItsFile(t *testing.T) {
	seed := rand.Uint64()
	dice := rand.New(rand.NewPCG(seed, 0))
	m, file, hits := new(memo), make([]byte, 8*blockSize), 0
	for range 200_000 {
		offset := int64(dice.IntN(5)+1)*blockSize + int64(dice.IntN(32)) - 8
		p := make([]byte, 1+dice.IntN([]int{8, 2 * maxGlimpse, 2 * blockSize}[dice.IntN(3)]))
		patch := fabric.Patch{Offset: offset, Data: p}
		switch n := dice.IntN(2000); {
		case n == 0:
			patch = fabric.Patch{Offset: offset, Zeros: 1 << 40}
			fallthrough
		case n < 500:
			for i := range p {
				p[i] = byte(n + i)
			}
			overlay(file, 0, []fabric.Patch{patch})
			m.apply(patch)
		case m.recall(p, offset):
			if hits++; !bytes.HasPrefix(file[offset:], p) {
				t.Fatalf("seed %d: wrong bytes at %d", seed, offset)
			}
		default:
			copy(p, file[offset:])
			m.note(p, offset)
		}
	}
	if hits == 0 {
		t.Error("nothing was recalled")
	}
}

func TestALargeReadCorrectsTheMemo(t *testing.T) {
	m, got := new(memo), make([]byte, 4)
	m.note([]byte("good"), blockSize)
	m.note([]byte(fill('x', 2*blockSize)), 0)
	if !m.recall(got, blockSize) || string(got) != "xxxx" {
		t.Errorf("recalled %q", got)
	}
}
