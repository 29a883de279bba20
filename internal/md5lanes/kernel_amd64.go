//go:build !purego

package md5lanes

import (
	"math"

	"golang.org/x/sys/cpu"
)

// kernels are those that the processor can run, the best first.
var kernels = func() (all []kernel) {
	if cpu.X86.HasAVX512F {
		all = append(all, kernel{lanes: 16, run: hashAVX512})
	}
	if cpu.X86.HasAVX2 {
		all = append(all, kernel{lanes: 16, run: hashAVX2})
	}
	return all
}()

// sines are the constants of the 64 steps, as RFC 1321 defines them.
var sines = func() (t [64]uint32) {
	for i := range t {
		t[i] = uint32(math.Abs(math.Sin(float64(i+1))) * (1 << 32))
	}
	return t
}()

func hashAVX512(s *states, sources *[maxLanes]*byte, bytes int) {
	blocksAVX512(s, sources, bytes, &sines)
}

//go:noescape
func blocksAVX512(s *states, sources *[maxLanes]*byte, bytes int, sines *[64]uint32)

func hashAVX2(s *states, sources *[maxLanes]*byte, bytes int) { blocksAVX2(s, sources, bytes, &sines) }

//go:noescape
func blocksAVX2(s *states, sources *[maxLanes]*byte, bytes int, sines *[64]uint32)
