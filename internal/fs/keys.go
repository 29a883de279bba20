package fs

import (
	"encoding/binary"

	"shoal/internal/keyspace"
)

// The kinds of record that follow an inode.
const (
	blobRecord   = 'b'
	chunkRecord  = 'c'
	entryRecord  = 'e'
	layoutRecord = 'l'
	opRecord     = 'o'
	partRecord   = 'p'

	inodeKeySize = 9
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

func (i Ino) entryKey(lane uint16, name string) []byte {
	return append(binary.BigEndian.AppendUint16(append(i.keyWithRoom(3+len(name)), entryRecord), lane), name...)
}

// parseKey splits a key of the Inodes range. The kind of an inode's own key is 0.
func parseKey(key []byte) (ino Ino, kind byte, rest []byte) {
	ino = Ino(binary.BigEndian.Uint64(key[1:]))
	if len(key) == inodeKeySize {
		return ino, 0, nil
	}
	return ino, key[inodeKeySize], key[inodeKeySize+1:]
}

func keyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[inodeKeySize+1:]) }
func keyName(key []byte) string   { return string(key[inodeKeySize+3:]) }
