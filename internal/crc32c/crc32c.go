// Package crc32c computes CRC-32C, and is quicker than hash/crc32 where the processor has AVX-512.
// It reads ahead, so it also suits one block after another of memory that is not in a cache.
package crc32c

import "hash/crc32"

var table = crc32.MakeTable(crc32.Castagnoli)

// Update returns the checksum of some bytes, whose own is sum, followed by p.
func Update(sum uint32, p []byte) uint32 { return update(sum, p) }

func updatePortably(sum uint32, p []byte) uint32 { return crc32.Update(sum, table, p) }

// A Reseeder changes the sum from which a checksum was begun, without reading its bytes again.
// It serves for one length.
//
// A CRC is linear. So two checksums of the same bytes differ by an amount that depends
// only on their length, and on the difference between the sums that they began from.
// The tables give that amount for each byte of the difference.
type Reseeder [4][256]uint32

// NewReseeder returns a Reseeder for checksums of so many bytes.
func NewReseeder(length int) *Reseeder {
	r := new(Reseeder)
	zeros := make([]byte, length)
	unseeded := Update(0, zeros)
	for bit := range 32 {
		effect := Update(1<<bit, zeros) ^ unseeded
		for value := range 256 {
			if value>>(bit%8)&1 != 0 {
				r[bit/8][value] ^= effect
			}
		}
	}
	return r
}

// Reseed returns Update(to, p), given that sum is Update(from, p).
func (r *Reseeder) Reseed(sum, from, to uint32) uint32 {
	d := from ^ to
	return sum ^ r[0][byte(d)] ^ r[1][byte(d>>8)] ^ r[2][byte(d>>16)] ^ r[3][d>>24]
}
