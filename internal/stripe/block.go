package stripe

import (
	"encoding/binary"

	"shoal/internal/cluster"
	"shoal/internal/crc32c"
	"shoal/internal/fabric"
)

// A tier is a kind of zone, and of the segments made of it.
type tier uint8

const (
	// bulk segments are as wide as the hardware allows.
	bulk tier = iota
	// buffer segments have one data strip, so their parity is two more copies.
	buffer

	tiers = 2
)

const (
	parityStrips = 2
	minWidth     = parityStrips + 1
	// maxWidth leaves 91.6% of a stripe for data. More would buy little, and
	// every degraded read and rebuild costs a read of each strip.
	maxWidth = 24
	// maxPerEnclosure is what lets a segment lose a whole enclosure.
	maxPerEnclosure = parityStrips

	bufferBlock  = 512
	checksumSize = fabric.TrailerSize
)

func (t tier) String() string { return [tiers]string{"bulk", "buffer"}[t] }

func (t tier) blockSize() int { return [tiers]int{fabric.BulkBlock, bufferBlock}[t] }

func (t tier) payloadSize() int { return t.blockSize() - checksumSize }

func (t tier) space() fabric.Space { return [tiers]fabric.Space{fabric.Bulk, fabric.Fast}[t] }

func (t tier) maxWidth() int { return [tiers]int{maxWidth, minWidth}[t] }

// maxRows is the most that one Op can write.
func (t tier) maxRows() int {
	return [tiers]int{fabric.MaxTransfer, fabric.MaxFastWrite}[t] / t.blockSize()
}

// zoneRows is the height of a segment.
func (t tier) zoneRows(l cluster.Layout) int {
	return int([tiers]int64{l.BulkZoneSize, l.BufferZoneSize}[t]) / t.blockSize()
}

// zones returns the number of a drive's first zone in the tier, and their count.
func (t tier) zones(m *cluster.Map, d cluster.DriveID) (first, count uint32) {
	if t == buffer {
		return 0, m.Layout.BufferZones
	}
	return m.Layout.BufferZones, m.Drives[d].BulkZones
}

// A seal binds blocks to their places, and to their stripe's mask: see columns.seal.
// The segment's record gives the version of this format.
//
//	| payload | CRC32C, seeded with cluster, segment, mask, strip and row |
//
// No checksum is zero, so blank media never passes for data.
type seal uint32

func (s seal) checksum(block []byte, strip, row int) uint32 {
	return neverZero(crc32c.Update(s.seed(strip, row), block[:len(block)-checksumSize]))
}

func (s seal) seed(strip, row int) uint32 { return uint32(s) ^ uint32(strip)<<24 ^ uint32(row) }

func neverZero(sum uint32) uint32 { return max(sum, 1) }

func (s seal) stamp(block []byte, strip, row int) {
	binary.LittleEndian.PutUint32(block[len(block)-checksumSize:], s.checksum(block, strip, row))
}

func (s seal) holds(block []byte, strip, row int) bool {
	return binary.LittleEndian.Uint32(block[len(block)-checksumSize:]) == s.checksum(block, strip, row)
}

// scatter is a bijection whose every output bit depends on every input bit.
func scatter(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func divideUp(a, b int) int { return (a + b - 1) / b }
