package schema

import (
	"encoding/binary"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
)

// The kinds of record that follow an inode.
const (
	FenceListRecord = 'F'
	OpRecord        = 'a'
	BlobRecord      = 'b'
	ChunkRecord     = 'c'
	DeadEndRecord   = 'd'
	EntryRecord     = 'e'
	LayoutRecord    = 'l'
	MapLeaseRecord  = 'm'
	ForeignRecord   = 'n'
	XattrRecord     = 'o'
	PartRecord      = 'p'
	// The receipts that have not been spilled are among the chunks: see ../data_writeonce.go.
	spilledReceiptRecord = 'w'

	InodeKeySize = 9
	laneSize     = 2
	LaneKeySize  = 1 + laneSize + 8 // without the name
)

func (i Ino) Key() []byte { return i.keyWithRoom(0) }

func (i Ino) keyWithRoom(room int) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, InodeKeySize+room), keyspace.Inodes), uint64(i))
}

func (i Ino) Numbered(kind byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(i.keyWithRoom(9), kind), n)
}

// Span bounds the inode's records of one kind.
func (i Ino) Span(kind byte) (from, to []byte) {
	return append(i.keyWithRoom(1), kind), append(i.keyWithRoom(1), kind+1)
}

// HomeKey and LaneKey are the two places for an entry: see ../name_wide.go.
func (i Ino) HomeKey(lane uint16, name string) []byte {
	return append(binary.BigEndian.AppendUint16(append(i.keyWithRoom(3+len(name)), EntryRecord), lane), name...)
}

func (i Ino) LaneKey(lane uint16, name string) []byte {
	key := append(make([]byte, 0, LaneKeySize+len(name)), keyspace.Lanes)
	key = binary.BigEndian.AppendUint16(key, lane)
	key = binary.BigEndian.AppendUint64(key, uint64(i))
	return append(key, name...)
}

// ParseKey splits a key of the Inodes or the Lanes range. The kind of an inode's
// own key is 0.
func ParseKey(key []byte) (ino Ino, kind byte, rest []byte) {
	if key[0] == keyspace.Lanes {
		return Ino(binary.BigEndian.Uint64(key[1+laneSize:])), EntryRecord, key[LaneKeySize:]
	}
	ino = Ino(binary.BigEndian.Uint64(key[1:]))
	if len(key) == InodeKeySize {
		return ino, 0, nil
	}
	return ino, key[InodeKeySize], key[InodeKeySize+1:]
}

func KeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[InodeKeySize+1:]) }

// KeyName returns the name of an entry.
func KeyName(key []byte) string {
	if key[0] == keyspace.Lanes {
		return string(key[LaneKeySize:])
	}
	return string(key[InodeKeySize+1+laneSize:])
}

// KeyLane returns the lane of an entry.
func KeyLane(key []byte) uint16 {
	if key[0] == keyspace.Lanes {
		return binary.BigEndian.Uint16(key[1:])
	}
	return binary.BigEndian.Uint16(key[InodeKeySize+1:])
}

func (i Ino) AppendNoticeKey() []byte { return i.Numbered(OpRecord, 0) }

const SessionShift = 40

const FileBit = 1 << (SessionShift - 1)

// NoInode is the number of a directory that is never made. The records of requests that belong to no inode lie beside it.
const NoInode = Ino(cluster.MaxSessionID)<<SessionShift | (FileBit - 1)

func (i Ino) Session() cluster.SessionID { return cluster.SessionID(i >> SessionShift) }

// IsDirectory needs no read, since the number tells.
func (i Ino) IsDirectory() bool { return i&FileBit == 0 }
