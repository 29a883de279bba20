//go:build !purego

package md5lanes

import (
	"math"

	"golang.org/x/sys/cpu"
)

var best = func() kernel {
	if !cpu.X86.HasAVX512F {
		return kernel{}
	}
	return kernel{lanes: 16, run: hash16}
}()

// sines are the constants of the 64 steps, as RFC 1321 defines them.
var sines = func() (t [64]uint32) {
	for i := range t {
		t[i] = uint32(math.Abs(math.Sin(float64(i+1))) * (1 << 32))
	}
	return t
}()

func hash16(s *states, sources *[maxLanes]*byte, bytes int) { blocks16(s, sources, bytes, &sines) }

//go:noescape
func blocks16(s *states, sources *[maxLanes]*byte, bytes int, sines *[64]uint32)
