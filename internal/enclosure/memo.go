package enclosure

import "shoal/internal/fabric"

// A memo remembers, for some blocks of Fast, the few bytes that were last looked
// at. Most requests only read or compare a version, and a system call for each
// would cost more than all else that they need.
//
// It stands for the file, not for the drive: pending writes are laid over it, and
// reach it when they leave pending. Larger reads go to the file and correct it,
// so bytes that have rotted compare as they were last read.
type memo [1 << memoBits]glimpse

// A glimpse fills one line of the processor's cache.
type glimpse struct {
	span
	bytes [maxGlimpse]byte
}

const (
	memoBits   = 15 // 2 MiB
	maxGlimpse = 48
)

func blocksOf(s span) span { return span{s.lo / blockSize, (s.hi + blockSize - 1) / blockSize} }

// placeOf scatters blocks, since those with a version lie at regular intervals.
func (m *memo) placeOf(block int64) *glimpse {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &m[uint64(block)*goldenRatio>>(64-memoBits)]
}

// recall fills p with the bytes at offset, if it can.
func (m *memo) recall(p []byte, offset int64) bool {
	g, wanted := m.placeOf(offset/blockSize), spanAt(offset, len(p))
	if wanted.lo < g.lo || wanted.hi > g.hi {
		return false
	}
	copy(p, g.bytes[wanted.lo-g.lo:])
	return true
}

// note is told what the file was seen to hold.
func (m *memo) note(p []byte, offset int64) {
	seen := spanAt(offset, len(p))
	if blocks := blocksOf(seen); len(p) > maxGlimpse || blocks.hi-blocks.lo != 1 {
		m.apply(fabric.Patch{Offset: offset, Data: p})
		return
	}
	g := m.placeOf(offset / blockSize)
	g.span = seen
	copy(g.bytes[:], p)
}

// apply is told what has been written to the file.
func (m *memo) apply(patches ...fabric.Patch) {
	for i := range patches {
		blocks := blocksOf(spanOf(patches[i]))
		if blocks.hi-blocks.lo > int64(len(m)) {
			clear(m[:])
			continue
		}
		for b := blocks.lo; b < blocks.hi; b++ {
			g := m.placeOf(b)
			overlay(g.bytes[:g.hi-g.lo], g.lo, patches[i:i+1])
		}
	}
}
