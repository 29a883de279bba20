package fs

import (
	"cmp"
	"context"
	"fmt"

	"shoal/internal/cluster"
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
		r.Require(len(key) == inodeKeySize && n.Kind >= Regular && n.Kind <= FIFO && n.layout <= wide && n.seal <= sealed)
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
	case foreignRecord:
		readForeignName(&r)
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

// CheckFormat refuses a cluster that numbers the chunks of its files upwards. Some builds
// before commit ad61e82 did, under the same versions as this one. Its files would read as
// holes, and upkeep would free their data. All its chunks are numbered alike, so one tells.
//
// It must be called before Open. Any number of empty files may come before that chunk, so ctx should have no deadline.
func CheckFormat(ctx context.Context, m *cluster.Map, db *txn.DB) error {
	// A cluster that has a feature was formatted by a later build, or has passed this check in its upgrade.
	if len(m.Features) > 0 {
		return nil
	}
	var refusal error
	inodes := []byte{keyspace.Inodes}
	err := db.Salvage(ctx, inodes, keyspace.End(inodes), func(key, _ []byte) bool {
		if len(key) != len(Root.chunkKey(0)) || key[inodeKeySize] != chunkRecord {
			return true
		}
		if keyNumber(key) < MaxFileSize/chunkSize {
			refusal = fmt.Errorf("%w: its files have the format of a build before commit ad61e82; copy the data out with that build, and format again",
				cluster.ErrFormatVersion)
		}
		return false
	}, func([]byte, error) {}) // Damage is for fsck to report.
	return cmp.Or(refusal, err)
}
