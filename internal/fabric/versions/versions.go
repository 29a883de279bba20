// Package versions is a drive's memory of the pages that it has been given since it started.
//
// A disk can ack a write and go on showing the old bytes. Those have sound checksums, and look exactly
// as if nobody had written, so only something other than the disk can tell. A drive therefore keeps a
// checksum of each version that it has swapped in, and shows one that differs as it shows a bad sector.
//
// Nothing is ever evicted, and nothing is durable. A restart ends the drive's incarnation, and with
// it all that its users have concluded from this memory.
package versions

import (
	"encoding/binary"
	"iter"

	"shoal/internal/fabric"
)

// blockPages is how many neighbouring pages are given memory together.
const blockPages = 512

// A Memory takes four bytes for each page. Its zero value is empty. It is not safe for concurrent use.
type Memory struct {
	blocks map[int64]*[blockPages]entry
}

// An entry is zero if nothing is known of its page.
type entry struct {
	sum uint32
}

// sumOf is never 0. It is no CRC, which would be the same for all versions that end in their own.
func sumOf(version []byte) uint32 {
	var sum uint64
	for at := 0; at < fabric.VersionSize; at += 8 {
		sum = (sum ^ binary.LittleEndian.Uint64(version[at:])) * 0x9e3779b97f4a7c15
		sum ^= sum >> 32
	}
	return max(uint32(sum), 1)
}

// Wrote is told of every write to Fast, in order. compared is empty unless that was a CAS.
func (m *Memory) Wrote(compared fabric.Patch, patches []fabric.Patch) {
	if compared.IsVersion() && len(patches) > 0 {
		m.remember(compared)
	}
	for _, p := range patches {
		for start, e := range m.within(p.Offset, p.Offset+int64(len(p.Data))+p.Zeros) {
			if version := versionIn(p.Data, start-p.Offset); version != nil {
				e.set(version)
			} else {
				*e = entry{}
			}
		}
	}
}

// Check is given bytes that were read from offset. It turns each version in them that is not the one last written to bytes of 0xff.
func (m *Memory) Check(read []byte, offset int64) {
	for start, e := range m.within(offset, offset+int64(len(read))) {
		if version := versionIn(read, start-offset); version != nil && sumOf(version) != e.sum {
			for i := range version {
				version[i] = 0xff
			}
		}
	}
}

// versionIn returns the version that starts at the given place in data, or nil unless all of it is there.
func versionIn(data []byte, at int64) []byte {
	if at < 0 || at+fabric.VersionSize > int64(len(data)) {
		return nil
	}
	return data[at:][:fabric.VersionSize]
}

func (e *entry) set(version []byte) {
	if sum := sumOf(version); sum != e.sum {
		*e = entry{sum: sum}
	}
}

func (m *Memory) remember(version fabric.Patch) *entry {
	page := version.Offset / fabric.PageSize
	block := m.blocks[page/blockPages]
	if block == nil {
		if m.blocks == nil {
			m.blocks = make(map[int64]*[blockPages]entry)
		}
		block = new([blockPages]entry)
		m.blocks[page/blockPages] = block
	}
	e := &block[page%blockPages]
	e.set(version.Data)
	return e
}

// within yields the offset and the entry of each known page whose version overlaps the bytes from lo up to hi.
func (m *Memory) within(lo, hi int64) iter.Seq2[int64, *entry] {
	return func(yield func(int64, *entry) bool) {
		page := (lo + fabric.PageSize - fabric.VersionSize) / fabric.PageSize
		for lo < hi && page*fabric.PageSize < hi {
			block, end := m.blocks[page/blockPages], (page/blockPages+1)*blockPages
			for ; block != nil && page < end && page*fabric.PageSize < hi; page++ {
				if e := &block[page%blockPages]; e.sum != 0 && !yield(page*fabric.PageSize, e) {
					return
				}
			}
			page = end
		}
	}
}
