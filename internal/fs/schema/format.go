package schema

import (
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// CheckRecord is the txn.Format of every record in this package. The decoders
// named decodeX see only what has passed it, and so return no error.
func CheckRecord(key, value []byte) error {
	r := codec.NewReader(value)
	if key[0] == keyspace.Uploads {
		if !IsUploadKey(key) {
			return txn.ErrMalformed
		}
		ReadUpload(&r, key)
		return r.End()
	}
	if len(key) < InodeKeySize || (key[0] == keyspace.Lanes && len(key) <= LaneKeySize) {
		return txn.ErrMalformed
	}
	const numberSize, indexSize = 8, 4
	switch ino, kind, rest := ParseKey(key); kind {
	case 0:
		n := readInodeRecord(&r, ino)
		r.Require(len(key) == InodeKeySize && n.Kind >= Regular && n.Kind <= FIFO && n.Layout <= Wide && n.Seal <= Sealed)
	case BlobRecord:
		r.Require(len(rest) == numberSize)
		return r.Err() // Any bytes will do, and readBlob checks how many there are.
	case XattrRecord:
		r.Require(len(rest) == 1)
		return r.Err() // The inode has their hash.
	case spilledReceiptRecord:
		readReceipts(&r)
		r.Require(len(rest) == 2*numberSize)
	case ChunkRecord:
		if IsReceiptsKey(key) {
			readReceipts(&r)
			r.Require(len(rest) == numberSize+1)
			break
		}
		readChunk(&r, 0, func(e Extent) { r.Require(e.Offset >= 0 && e.End() <= ChunkSize) })
		r.Require(len(rest) == numberSize && KeyNumber(key) <= firstChunkNumber && KeyNumber(key) > chunkNumber(MaxFileSize))
	case EntryRecord:
		e := readEntry(&r)
		r.Require(key[0] == keyspace.Lanes || len(rest) > laneSize)
		r.Require(e.Kind <= FIFO && (e.Ino == 0) == (e.Kind == 0))
	case OpRecord:
		readEntry(&r)
		r.Require(len(rest) == numberSize)
	case FenceListRecord:
		readFenceList(&r)
		r.Require(len(rest) == 0)
	case MapLeaseRecord:
		readMapLease(&r)
		r.Require(len(rest) == numberSize)
	case ForeignRecord:
		ReadForeignName(&r)
		r.Require(len(rest) == numberSize)
	case LayoutRecord:
		ReadPart(&r)
		r.Require(len(rest) == numberSize+indexSize)
	case PartRecord:
		ReadPart(&r)
		r.Require(len(rest) == numberSize)
	default:
		return txn.ErrMalformed
	}
	return r.End()
}
