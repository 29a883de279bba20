package cluster

import (
	"math/bits"

	"shoal/internal/fabric"
)

// A Layout divides every drive in the same way. It is fixed at format.
//
//	Fast  | reserved            | generations | slabs of cells | buffer zones |
//	Bulk  | zones                                                             |
type Layout struct {
	SlabSize       int64 // a multiple of 64 KiB
	BufferZones    uint32
	BufferZoneSize int64
	BulkZoneSize   int64
	// The zones of each kind are divided among this many arenas, for allocation.
	BufferArenas, BulkArenas uint32
}

const (
	// SlabsPerDrive includes the spare slabs that replace lost members.
	SlabsPerDrive = 8

	reservedSize    = fabric.Preallocated // the witness record, bootstrap record, heartbeats and bulletins
	generationsSize = 4 << 20
	// MaxZones bounds a drive's buffer and bulk zones together.
	MaxZones = generationsSize / 8
)

// GenerationOffset locates a zone's 8-byte generation in Fast. A drive's buffer
// zones are numbered first, then its bulk zones.
func (Layout) GenerationOffset(zone uint32) int64 { return reservedSize + 8*int64(zone) }

// SlabOffset locates a slab in Fast.
func (l Layout) SlabOffset(slab uint8) int64 {
	return reservedSize + generationsSize + int64(slab)*l.SlabSize
}

// ZoneOffset locates a buffer zone in Fast, or a bulk zone in Bulk.
func (l Layout) ZoneOffset(zone uint32) int64 {
	if zone < l.BufferZones {
		return l.SlabOffset(SlabsPerDrive) + int64(zone)*l.BufferZoneSize
	}
	return int64(zone-l.BufferZones) * l.BulkZoneSize
}

// The reserved start of Fast is outside the guards, or a cold start could not
// read it. Heartbeat slots run backwards from the witness's header, so that one
// short read gets the header and every tick in use.
//
//	0          64 KiB               504 KiB              512 KiB        1.5 MiB     2 MiB
//	| bootstrap | .. beat 1, beat 0 | ... tick 1, tick 0 | header | map | bulletins |
const (
	bootstrapOffset    = 0
	maxBootstrapRecord = 64 << 10
	headerOffset       = 512 << 10
	bodyOffset         = headerOffset + headerSize
)

func tickOffset(slot uint16) int64 { return headerOffset - (int64(slot)+1)*tickSize }

func beatOffset(slot uint16) int64 { return tickOffset(MaxSessions-1) - (int64(slot)+1)*beatSize }

const (
	slabUnit    = 64 << 10
	minZoneSize = 1 << 20
	maxZoneSize = 256 << 20
	// Zones are sized to give a drive about this many of each kind.
	zonesPerDrive = 512
	// Every session holds a zone or two on many drives, so zones grow beyond
	// usualZoneSize only to keep a drive from having more than maxArenas.
	usualZoneSize = 16 << 20
	maxArenas     = 1 << 16
	// One buffer zone fills while another is flushed.
	minBufferZones = 2
	minBulkZones   = 8
)

// newLayout divides drives of the given size, with buffer bytes of each for the
// buffer tier and a share of each for cells.
func newLayout(size, buffer int64, metadataShare float64) Layout {
	buffer = min(buffer, size/3)
	l := Layout{
		SlabSize:       max(1, int64(float64(size)*metadataShare)/SlabsPerDrive/slabUnit) * slabUnit,
		BufferZoneSize: zoneSize(buffer),
		BulkZoneSize:   zoneSize(size),
	}
	l.BufferZones = uint32(max(minBufferZones, buffer/l.BufferZoneSize))
	return l
}

func zoneSize(total int64) int64 {
	size := min(max(total/zonesPerDrive, minZoneSize), usualZoneSize)
	size = min(max(size, 2*total/maxArenas), maxZoneSize)
	return 1 << (bits.Len64(uint64(size)) - 1)
}

// withArenas sets the number of arenas for so many drives of the given size. An
// arena needs enough zones that few are left over once it is full of segments, and
// so few that their records fit one page.
func (l Layout) withArenas(drives, size int64) Layout {
	const manyForBulk, manyForBuffer = 192, 24
	l.BulkArenas = l.bulkZones(size)
	if drives < manyForBulk {
		l.BulkArenas /= 2
	}
	l.BufferArenas = l.BufferZones
	if drives < manyForBuffer {
		l.BufferArenas /= Copies
	}
	l.BulkArenas = min(max(l.BulkArenas, 1), maxArenas)
	l.BufferArenas = min(max(l.BufferArenas, 1), maxArenas)
	return l
}

// bulkZones returns how many bulk zones fit a drive, or 0 if it is too small.
func (l Layout) bulkZones(size int64) uint32 {
	fast := l.SlabOffset(SlabsPerDrive) + int64(l.BufferZones)*l.BufferZoneSize
	zones := (size - fast) / l.BulkZoneSize
	if zones < minBulkZones {
		return 0
	}
	return uint32(min(zones, MaxZones-int64(l.BufferZones)))
}
