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

// TruncateBase hides a file's base from the given size on. The file holds all of it until it shows none.
func (n *Inode) TruncateBase(size int64) {
	if size < n.BaseSize {
		n.ClonedSize = max(n.ClonedSize, n.BaseSize)
	}
	n.BaseSize = min(n.BaseSize, size)
	if n.BaseSize == 0 {
		n.ClonedSize = 0
	}
}

// LayoutKey is the key of the part of a file's base that ends at the given offset.
func (i Ino) LayoutKey(end int64, index int) []byte {
	return binary.BigEndian.AppendUint32(i.Numbered(LayoutRecord, uint64(end)), uint32(index))
}

// LayoutIndex returns the index in a key that LayoutKey has made.
func LayoutIndex(key []byte) int { return int(binary.BigEndian.Uint32(key[len(key)-4:])) }

// IsFirstLayoutKey reports whether a key of the Inodes range is that of a file's first part, which may be the source of a clone.
func IsFirstLayoutKey(key []byte) bool {
	ino, kind, _ := ParseKey(key)
	return kind == LayoutRecord && bytes.Equal(key, ino.LayoutKey(int64(KeyNumber(key)), 0))
}

// A Pin holds the records of one inode as they were at a cut, for the sake of a clone.
//
//	| Pins | source | clone |  ->  | cut | [ from | to ] |
type Pin struct {
	Source, Clone Ino
	Cut           uint64
	// From and To bound the bytes whose chunks it holds. If To is 0, it holds them all.
	From, To int64
}

// Covers reports whether the pin is for one of its source's records.
func (p Pin) Covers(key []byte) bool {
	if p.To == 0 || !IsChunkKey(key) {
		return true
	}
	start := KeyOffset(key)
	return start < p.To && p.From-start < ChunkSize
}

// PinsPrefix starts the keys of an inode's pins.
func PinsPrefix(source Ino) []byte { return codec.Writer{keyspace.Pins}.Word(uint64(source)) }

// Record returns the pin as it is stored.
func (p Pin) Record() Record {
	value := codec.Writer(nil).Uint(p.Cut)
	if p.To != 0 {
		value = value.Int(p.From).Int(p.To)
	}
	return Record{Key: codec.Writer(PinsPrefix(p.Source)).Word(uint64(p.Clone)), Value: value}
}

// IsPinKey reports whether any key of the tree is that of a pin.
func IsPinKey(key []byte) bool { return key[0] == keyspace.Pins && len(key) == numberedPrefixSize+8 }

// DecodePin undoes Record.
func DecodePin(key, value []byte) Pin {
	r := codec.NewReader(value)
	p := readPin(&r)
	p.Source, p.Clone = Ino(binary.BigEndian.Uint64(key[1:])), Ino(binary.BigEndian.Uint64(key[numberedPrefixSize:]))
	return p
}

func readPin(r *codec.Reader) Pin {
	p := Pin{Cut: r.Uint()}
	if r.More() {
		p.From, p.To = r.Int(), r.Int()
		r.Require(0 <= p.From && p.From < p.To)
	}
	return p
}

// LastCopyCutKey is the key of the time at which a front-end last set out to make a cut for a client's copy.
func LastCopyCutKey() []byte { return []byte{keyspace.Pins} }

// CheckPin is the txn.Format of the pins, and of that time.
func CheckPin(key, value []byte) error {
	r := codec.NewReader(value)
	r.Require(readPin(&r).Cut != 0 && (IsPinKey(key) || len(key) == len(LastCopyCutKey())))
	return r.End()
}
