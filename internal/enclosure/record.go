package enclosure

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

// The log is a ring of records, one for each group commit:
//
//	 0  CRC-32C of the rest (4)  length (4)  incarnation (8)
//	16  position (8)                         epoch (8)
//	32  for each patch: offset, 2*length (+1 for zeros) as varints, then its data
//	    padding to a whole block, so that no write touches an earlier record
//	    a block of parity: see parity.go
//
// Positions count bytes, and never wrap. A record counts
// only if it has the superblock's incarnation and the position at which replay
// expects it. Each opening draws a new incarnation, so whatever lay beyond a
// torn or damaged record can never be replayed later.
const (
	recordHeaderSize = 32
	maxRecordSize    = 2 << 20 // holds the largest request, and its parity
	maxPatchOverhead = 2 * binary.MaxVarintLen64

	minRingSize = 2 * maxRecordSize
	maxRingSize = 32 << 20
)

func ringSizeFor(driveSize int64) int64 {
	return min(max(padded(driveSize/128), minRingSize), maxRingSize)
}

func padded(n int64) int64 { return (n + blockSize - 1) &^ (blockSize - 1) }

func appendPatches(record []byte, patches []fabric.Patch) []byte {
	for _, p := range patches {
		length := uint64(wire.Extent(p)) << 1
		if p.Zeros != 0 {
			length++
		}
		record = binary.AppendUvarint(record, uint64(p.Offset))
		record = binary.AppendUvarint(record, length)
		record = append(record, p.Data...)
	}
	return record
}

var errBadRecord = errors.New("malformed log record")

// decodePatches is the inverse of appendPatches, for a space of the given size.
func decodePatches(body []byte, size uint64) (patches []fabric.Patch, err error) {
	for len(body) > 0 {
		offset, n := binary.Uvarint(body)
		if n <= 0 {
			return nil, errBadRecord
		}
		word, m := binary.Uvarint(body[n:])
		if m <= 0 {
			return nil, errBadRecord
		}
		body = body[n+m:]
		p, length := fabric.Patch{Offset: int64(offset)}, word>>1
		switch {
		case length > size || offset > size-length:
			return nil, errBadRecord
		case word&1 != 0:
			p.Zeros = int64(length)
		case length > uint64(len(body)):
			return nil, errBadRecord
		default:
			p.Data, body = body[:length], body[length:]
		}
		patches = append(patches, p)
	}
	return patches, nil
}

// A ring is the log's circular part.
type ring struct {
	area
	incarnation uint64
	hasParity   bool // for load; an earlier build may have written the log

	// The kernel reports a lost write to only one caller of fsync, so commits
	// and checkpoints take turns, and a failure is remembered for the other.
	syncing sync.Mutex
	failure error
}

// sync needs r.syncing.
func (r *ring) sync() error {
	if r.failure == nil {
		r.failure = r.file.Sync()
	}
	return r.failure
}

// transfer applies do to the one or two pieces that p makes at position.
func (r *ring) transfer(p []byte, position uint64, do func([]byte, int64) error) error {
	offset := int64(position % uint64(r.size))
	n := min(int64(len(p)), r.size-offset)
	if err := do(p[:n], offset); err != nil || n == int64(len(p)) {
		return err
	}
	return do(p[n:], 0)
}

// commit completes record, which starts with room for its header and has room
// for its whole footprint, and makes it durable at position.
func (r *ring) commit(record []byte, position, epoch uint64) error {
	blocks := record[:footprint(len(record))]
	record = makeRoomForSpill(record)
	r.putHeader(record, position, epoch)
	parityAt := len(blocks) - blockSize
	clear(blocks[len(record):parityAt])
	r.putHeader(blocks[parityAt:][:recordHeaderSize], position+uint64(parityAt), epoch)
	addParity(blocks[:parityAt], blocks[parityAt:])

	r.syncing.Lock()
	defer r.syncing.Unlock()
	if err := r.transfer(blocks, position, r.writeDirect); err != nil {
		return err
	}
	return r.sync()
}

func (r *ring) putHeader(record []byte, position, epoch uint64) {
	le.PutUint32(record[4:], uint32(len(record)))
	le.PutUint64(record[8:], r.incarnation)
	le.PutUint64(record[16:], position)
	le.PutUint64(record[24:], epoch)
	le.PutUint32(record, checksum(record[4:]))
}

func lengthOf(record []byte) uint32 { return le.Uint32(record[4:]) }
func epochOf(record []byte) uint64  { return le.Uint64(record[24:]) }

// hasHeader reports whether a block begins the record that belongs at position.
func (r *ring) hasHeader(block []byte, position uint64) bool {
	if length := lengthOf(block); length < recordHeaderSize || length > maxRecordSize {
		return false
	}
	return le.Uint64(block[8:]) == r.incarnation && le.Uint64(block[16:]) == position
}

// recordIn returns the record at the start of scratch, or nil unless it is whole and belongs at position.
func (r *ring) recordIn(scratch []byte, position uint64) []byte {
	if !r.hasHeader(scratch, position) {
		return nil
	}
	record := scratch[:lengthOf(scratch)]
	if le.Uint32(record) != checksum(record[4:]) {
		return nil
	}
	return record
}

// next returns the position that follows a record.
func (r *ring) next(position uint64, record []byte) uint64 {
	if r.hasParity {
		return position + uint64(footprint(len(record)))
	}
	return position + uint64(padded(int64(len(record))))
}

var errUnreadableRecord = errors.New("the log cannot be replayed")

// readIntact fails at a bad block, whose garbage would pass for the end of the log. Fast may
// have the later records already, so a replay that ended there would leave older bytes over them.
func (r *ring) readIntact(p []byte, offset int64) error {
	bad, err := r.readAt(p, dataStart+offset)
	if bad != nil {
		return fmt.Errorf("%w while the block at %d of %s is unreadable", errUnreadableRecord, bad[0]*blockSize, r.name)
	}
	return err
}

// load returns the record at position, in scratch, or nil if the log ends there.
func (r *ring) load(position uint64, scratch []byte) ([]byte, error) {
	err := r.transfer(scratch[:blockSize], position, r.readIntact)
	if err == nil && r.hasHeader(scratch, position) && lengthOf(scratch) > blockSize {
		err = r.transfer(scratch[blockSize:lengthOf(scratch)], position+blockSize, r.readIntact)
	}
	if errors.Is(err, errUnreadableRecord) && r.hasParity {
		return r.reconstruct(position, scratch)
	}
	if err != nil {
		return nil, err
	}
	return r.recordIn(scratch, position), nil
}
