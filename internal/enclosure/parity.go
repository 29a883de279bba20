package enclosure

import (
	"crypto/subtle"
	"errors"
)

// Until its checkpoint, a record may be the drive's only copy of an acked write. So a block of
// parity follows it, in the same write, from which any one of its blocks can be made again:
//
//	| record | zeros | last 32 bytes of the parity || header | first 4,064 bytes of the parity |
//
// The parity is the XOR of the record's blocks. The header is that of a record with no patches, and
// the rest lies in padding. So earlier builds, which know nothing of parity, replay such a log rightly.
// The superblock says whether the log has parity.
const (
	paritySpill   = recordHeaderSize
	parityInBlock = blockSize - paritySpill
)

// footprint returns how much of the log a record takes, with its padding and its parity.
func footprint(length int) int64 { return padded(int64(length)+paritySpill) + blockSize }

// makeRoomForSpill lengthens a record whose padding is too short, into another block.
// Each two zeros are a patch of no bytes.
func makeRoomForSpill(record []byte) []byte {
	if padded(int64(len(record)))-int64(len(record)) >= paritySpill {
		return record
	}
	return append(record, make([]byte, paritySpill)...)
}

// xorBlocks returns the XOR of some whole blocks.
func xorBlocks(blocks []byte) (sum [blockSize]byte) {
	for ; len(blocks) > 0; blocks = blocks[blockSize:] {
		subtle.XORBytes(sum[:], sum[:], blocks[:blockSize])
	}
	return sum
}

// addParity puts the parity of a padded record at the end of its padding, and in its parity block.
func addParity(blocks, parityBlock []byte) {
	parity := xorBlocks(blocks)
	copy(parityBlock[recordHeaderSize:], parity[:parityInBlock])
	copy(blocks[len(blocks)-paritySpill:], parity[parityInBlock:])
}

// restoreBlock makes the block at an offset in a padded record again.
func restoreBlock(blocks, parityBlock []byte, offset int) {
	lost := blocks[offset:][:blockSize]
	clear(lost)
	others := xorBlocks(blocks)
	copy(lost, others[:])
	subtle.XORBytes(lost, lost[:parityInBlock], parityBlock[recordHeaderSize:])
}

// reconstruct is load for a record that has a bad block. It fails if there is a second one.
//
// The first block may be the bad one, so the record's length is not known. The next header of this
// log is that of its parity. If there is none, or the result has the wrong checksum, then
// the write was cut short, and was never acked: the log ends here.
func (r *ring) reconstruct(position uint64, scratch []byte) ([]byte, error) {
	lost := -1
	for offset := 0; offset < maxRecordSize; offset += blockSize {
		block, at := scratch[offset:][:blockSize], position+uint64(offset)
		err := r.transfer(block, at, r.readIntact)
		switch {
		case errors.Is(err, errUnreadableRecord) && lost < 0:
			lost = offset
		case err != nil:
			return nil, err
		case offset > 0 && r.hasHeader(block, at):
			// The block may have become readable, and the bad one be another.
			if lost >= 0 && r.recordIn(scratch, position) == nil {
				restoreBlock(scratch[:offset], block, lost)
			}
			return r.recordIn(scratch, position), nil
		}
	}
	return r.recordIn(scratch, position), nil
}
