package schema

import (
	"bytes"
	"encoding/binary"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
)

// IsClone reports whether a file reads from another as of a cut. No upload owns that base, so it names itself.
func (n *Inode) IsClone() bool { return n.Exists() && n.Upload == n.Ino }

// BecomeClone makes a new file read all its bytes from its one layout record.
func (n *Inode) BecomeClone() { n.Upload, n.BaseSize = n.Ino, n.Size }

// LayoutKey is the key of the part of a file's base that ends at the given offset.
func (i Ino) LayoutKey(end int64, index int) []byte {
	return binary.BigEndian.AppendUint32(i.Numbered(LayoutRecord, uint64(end)), uint32(index))
}

// IsFirstLayoutKey reports whether a key of the Inodes range is that of a file's first part, which may be the source of a clone.
func IsFirstLayoutKey(key []byte) bool {
	ino, kind, _ := ParseKey(key)
	return kind == LayoutRecord && bytes.Equal(key, ino.LayoutKey(int64(KeyNumber(key)), 0))
}

// A Pin holds the records of one inode as they were at a cut, for the sake of a clone.
//
//	| Pins | source | clone |  ->  | cut |
type Pin struct {
	Source, Clone Ino
	Cut           uint64
}

// PinsPrefix starts the keys of an inode's pins.
func PinsPrefix(source Ino) []byte { return codec.Writer{keyspace.Pins}.Word(uint64(source)) }

// Record returns the pin as it is stored.
func (p Pin) Record() Record {
	return Record{Key: codec.Writer(PinsPrefix(p.Source)).Word(uint64(p.Clone)), Value: codec.Writer(nil).Uint(p.Cut)}
}

// IsPinKey reports whether any key of the tree is that of a pin.
func IsPinKey(key []byte) bool { return key[0] == keyspace.Pins && len(key) == numberedPrefixSize+8 }

// DecodePin undoes Record.
func DecodePin(key, value []byte) Pin {
	r := codec.NewReader(value)
	return Pin{Ino(binary.BigEndian.Uint64(key[1:])), Ino(binary.BigEndian.Uint64(key[numberedPrefixSize:])), r.Uint()}
}

// LastCopyCutKey is the key of the time at which a front-end last set out to make a cut for a client's copy.
func LastCopyCutKey() []byte { return []byte{keyspace.Pins} }

// CheckPin is the txn.Format of the pins, and of that time.
func CheckPin(key, value []byte) error {
	r := codec.NewReader(value)
	r.Require(r.Uint() != 0 && (IsPinKey(key) || len(key) == len(LastCopyCutKey())))
	return r.End()
}
