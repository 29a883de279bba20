package fs

import (
	"encoding/binary"

	"shoal/internal/keyspace"
)

// The kinds of record that follow an inode.
const (
	opRecord      = 'a'
	blobRecord    = 'b'
	chunkRecord   = 'c'
	deadEndRecord = 'd'
	entryRecord   = 'e'
	layoutRecord  = 'l'
	foreignRecord = 'n'
	partRecord    = 'p'
	// The receipts that have not been spilled are among the chunks: see writeonce.go.
	spilledReceiptRecord = 'w'

	inodeKeySize = 9
	laneSize     = 2
	laneKeySize  = 1 + laneSize + 8 // without the name
)

func (i Ino) key() []byte { return i.keyWithRoom(0) }

func (i Ino) keyWithRoom(room int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, inodeKeySize+room), keyspace.Inodes), uint64(i))
}

func (i Ino) numbered(kind byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(i.keyWithRoom(9), kind), n)
}

// span bounds the inode's records of one kind.
func (i Ino) span(kind byte) (from, to []byte) {
	return append(i.keyWithRoom(1), kind), append(i.keyWithRoom(1), kind+1)
}

// homeKey and laneKey are the two places for an entry: see wide.go.
func (i Ino) homeKey(lane uint16, name string) []byte {
	return append(binary.BigEndian.AppendUint16(append(i.keyWithRoom(3+len(name)), entryRecord), lane), name...)
}

func (i Ino) laneKey(lane uint16, name string) []byte {
	key := append(make([]byte, 0, laneKeySize+len(name)), keyspace.Lanes)
	key = binary.BigEndian.AppendUint16(key, lane)
	key = binary.BigEndian.AppendUint64(key, uint64(i))
	return append(key, name...)
}

// parseKey splits a key of the Inodes or the Lanes range. The kind of an inode's
// own key is 0.
func parseKey(key []byte) (ino Ino, kind byte, rest []byte) {
	if key[0] == keyspace.Lanes {
		return Ino(binary.BigEndian.Uint64(key[1+laneSize:])), entryRecord, key[laneKeySize:]
	}
	ino = Ino(binary.BigEndian.Uint64(key[1:]))
	if len(key) == inodeKeySize {
		return ino, 0, nil
	}
	return ino, key[inodeKeySize], key[inodeKeySize+1:]
}

func keyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[inodeKeySize+1:]) }

// keyName returns the name of an entry.
func keyName(key []byte) string {
	if key[0] == keyspace.Lanes {
		return string(key[laneKeySize:])
	}
	return string(key[inodeKeySize+1+laneSize:])
}
