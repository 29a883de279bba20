package enclosure

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A drive is a directory of four files:
//
//	shoal.log      | label | superblock | superblock | ... | ring of records  |
//	shoal.fast     | label | spares                    ... | Fast, sparse     | spares |
//	shoal.bulk     | label |                           ... | Bulk, sparse     |
//	shoal.ballast  space held back for when the host is full
//	               0       4K           8K                 64K
//
// Labels and superblocks are sealed sectors. The seal keeps its shape in every
// version, so that damage is never taken for another version:
//
//	| CRC-32C of the rest (4) | magic (8) | version (4) | words (8 each) ... | 512
//
// Numbers are little-endian.
const (
	formatVersion = 1

	logName     = "shoal.log"
	fastName    = "shoal.fast"
	bulkName    = "shoal.bulk"
	reserveName = "shoal.ballast"
	aliasName   = "shoal.opening" // a second name of each, for a moment
	// An operator makes a file of this name to have the drive open without the records that it cannot read.
	consentName = "shoal.skip-unreadable"

	sectorSize = 512
	blockSize  = 4096
	dataStart  = 64 << 10

	superblockMagic = "shoalsup"
	labelMagic      = "shoallab"
	sealSize        = 16
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// A refusal is an operator's mistake, which trying again will not cure.
type refusal string

func (r refusal) Error() string { return string(r) }

func seal(magic string, words ...*uint64) []byte {
	sector := make([]byte, sectorSize)
	copy(sector[4:], magic)
	le.PutUint32(sector[12:], formatVersion)
	for i, w := range words {
		le.PutUint64(sector[sealSize+8*i:], *w)
	}
	le.PutUint32(sector, checksum(sector[4:]))
	return sector
}

// unseal fills words from sector, if it is intact.
func unseal(sector []byte, magic string, words ...*uint64) (intact bool, err error) {
	if le.Uint32(sector) != checksum(sector[4:]) || string(sector[4:12]) != magic {
		return false, nil
	}
	if version := le.Uint32(sector[12:]); version != formatVersion {
		return false, refusal(fmt.Sprintf(
			"has format version %d, but this program knows only %d: run the release that wrote it", version, formatVersion))
	}
	for i, w := range words {
		*w = le.Uint64(sector[sealSize+8*i:])
	}
	return true, nil
}

// A superblock says what a drive is, and where in its log replay begins.
type superblock struct {
	sequence    uint64 // the higher of two intact copies counts
	media       uint64
	size        uint64 // of each space
	ringSize    uint64
	incarnation uint64 // records of any other are stale
	tail        uint64 // all records before this position are durable in Fast
	epoch       uint64 // as of tail
	owner       uint64 // as in fabric.Op; 0 until the first one writes
	checkpoint  uint64 // drawn at random; Fast's label must name it
	// Earlier builds write zeros here. They then find the moved blocks bad, as they are.
	spares spareTable
	// parity is 1 if this incarnation's records have it. Earlier builds write 0.
	parity uint64
	// farSum is 0, or vouches for the table of far spares, which follows the sector.
	farSum uint64
}

func (s *superblock) words() []*uint64 {
	words := []*uint64{&s.sequence, &s.media, &s.size, &s.ringSize, &s.incarnation, &s.tail, &s.epoch, &s.owner, &s.checkpoint}
	for i := range nearSpares {
		words = append(words, &s.spares[i])
	}
	return append(words, &s.parity, &s.farSum)
}

func farSumOf(table []byte) uint64 { return 1<<32 | uint64(checksum(table)) }

// encode returns the superblock's sector, and the rest of its block if a far spare is in use.
func (s *superblock) encode() []byte {
	var table []byte
	s.farSum = 0
	if far := s.spares[nearSpares:]; far[0] != 0 {
		for _, block := range far {
			table = le.AppendUint64(table, block)
		}
		s.farSum = farSumOf(table)
	}
	return append(seal(superblockMagic, s.words()...), table...)
}

// decode fills s from a block, if that is intact.
func (s *superblock) decode(block []byte) (intact bool, err error) {
	intact, err = unseal(block[:sectorSize], superblockMagic, s.words()...)
	if !intact || s.farSum == 0 {
		return intact, err
	}
	table := block[sectorSize:]
	for i := range farSpares {
		s.spares[nearSpares+i] = le.Uint64(table[8*i:])
	}
	return s.farSum == farSumOf(table), nil
}

func superblockOffset(which int) int64 { return int64(1+which) * blockSize }

// A label ties a file to its drive. Its stamp keeps changing while the file
// does, which gives away an old copy that is written over it, even if
// the tamper watch does not.
// The rest shows, at the next opening, that the files belong together: see continuity.go.
type label struct {
	media, stamp uint64
	// In Fast: the checkpoint that was begun last, and the one before it.
	checkpoint, formerCheckpoint uint64
	// In Bulk: the file has every write that was acked under an earlier epoch.
	epoch uint64
	// stopped is 0, or the time of modification, in Unix seconds, that a clean stop left on the file.
	// After a failure it is stoppedByFailure.
	stopped uint64
	// wear only rises. Earlier builds write 0.
	wear uint64
	// born is the file's time of birth, or 0 if that is unknown: see copied.go. Earlier builds write 0.
	born uint64
}

// How far a file's disk is worn. The bad places may be free by the next opening, so that no
// read would find them again before they were trusted with a write.
const (
	hasHadBadBlock = 1 + iota
	hasRunOutOfSpares
)

func (l *label) words() []*uint64 {
	return []*uint64{&l.media, &l.stamp, &l.checkpoint, &l.formerCheckpoint, &l.epoch, &l.stopped, &l.wear, &l.born}
}

// randomID is never 0, which guards take to mean "not checked".
func randomID() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return le.Uint64(b[:]) | 1
}
