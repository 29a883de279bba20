package cluster

// A Layout divides every drive in the same way. It is fixed at format.
//
//	Fast  | witness, heartbeats | generations | slabs of cells | buffer zones |
//	Bulk  | zones                                                             |
type Layout struct {
	SlabSize       int64 // a multiple of 64 KiB
	BufferZones    uint32
	BufferZoneSize int64
	BulkZoneSize   int64
}

const (
	// SlabsPerDrive includes the spare slabs that replace lost members.
	SlabsPerDrive = 8

	reservedSize    = 2 << 20 // the witness record, signpost and heartbeats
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
