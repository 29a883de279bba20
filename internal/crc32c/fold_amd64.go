//go:build !purego

package crc32c

import (
	"hash/crc32"
	"slices"

	"golang.org/x/sys/cpu"
)

const (
	vectorSize = 64
	// minFolded is the length from which folding pays for its last steps, which are in series.
	minFolded = 8 * vectorSize
)

var canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

// A stride has what the two halves of 16 bytes must be multiplied by, to stand
// for the same remainder when they are moved some way towards the message's end.
type stride [2]uint64

var strides = [2]stride{strideOf(4 * vectorSize), strideOf(vectorSize)}

// strideOf allows for the product of two reflected numbers being one bit out of place,
// and for a factor of 32 bits lying in a word of 64.
func strideOf(bytes int) stride { return stride{powerOfX(8*bytes + 31), powerOfX(8*bytes - 33)} }

// powerOfX returns x to the nth, modulo the polynomial. The top one of its 32 bits is the lowest term.
func powerOfX(n int) uint64 {
	power := uint32(1) << 31
	for range n {
		power = power>>1 ^ (power&1)*crc32.Castagnoli
	}
	return uint64(power)
}

// fold advances the CRC's register over p, which must have at least four vectors.
//
//go:noescape
func fold(register uint32, p []byte, strides *[2]stride) uint32

func update(sum uint32, p []byte) uint32 {
	if len(p) < minFolded {
		return updatePortably(sum, p)
	}
	if !canFold {
		return updateReadingAhead(sum, p)
	}
	return ^fold(^sum, p, &strides)
}

// pageSize is also about what hash/crc32 takes in one step. It reads that as three
// streams, each too short for the processor to read ahead by itself.
const pageSize = 4096

// prefetch starts to fetch the bytes that lie a page beyond those of p. They need not be mapped.
//
//go:noescape
func prefetch(p []byte)

func updateReadingAhead(sum uint32, p []byte) uint32 {
	for page := range slices.Chunk(p, pageSize) {
		prefetch(page)
		sum = updatePortably(sum, page)
	}
	return sum
}
