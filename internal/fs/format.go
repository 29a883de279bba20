package fs

import (
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// checkRecord is the txn.Format of every record in this package. The decoders
// named decodeX see only what has passed it, and so return no error.
func checkRecord(key, value []byte) error {
	r := codec.NewReader(value)
	if key[0] == keyspace.Uploads {
		readUpload(&r, 0)
		r.Require(len(key) == uploadKeySize)
		return r.End()
	}
	if len(key) < inodeKeySize || (key[0] == keyspace.Lanes && len(key) <= laneKeySize) {
		return txn.ErrMalformed
	}
	const numberSize, indexSize = 8, 4
	switch ino, kind, rest := parseKey(key); kind {
	case 0:
		n := readInodeRecord(&r, ino)
		r.Require(len(key) == inodeKeySize && n.Kind >= Regular && n.Kind <= FIFO && n.layout <= wide)
	case blobRecord:
		r.Require(len(rest) == numberSize)
		return r.Err() // Any bytes will do, and readBlob checks how many there are.
	case spilledReceiptRecord:
		readReceipts(&r)
		r.Require(len(rest) == 2*numberSize)
	case chunkRecord:
		if isReceiptsKey(key) {
			readReceipts(&r)
			r.Require(len(rest) == numberSize+1)
			break
		}
		readChunk(&r, 0, func(e extent) { r.Require(e.offset >= 0 && e.end() <= chunkSize) })
		r.Require(len(rest) == numberSize && keyNumber(key) <= firstChunkNumber && keyNumber(key) > chunkNumber(MaxFileSize))
	case entryRecord:
		e := readEntry(&r)
		r.Require(key[0] == keyspace.Lanes || len(rest) > laneSize)
		r.Require(e.kind <= FIFO && (e.ino == 0) == (e.kind == 0))
	case opRecord:
		readEntry(&r)
		r.Require(len(rest) == numberSize)
	case layoutRecord:
		readPart(&r)
		r.Require(len(rest) == numberSize+indexSize)
	case partRecord:
		readPart(&r)
		r.Require(len(rest) == numberSize)
	default:
		return txn.ErrMalformed
	}
	return r.End()
}
