package schema

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/txn"
)

// Xattrs are the values of an inode's extended attributes, by name. They are encoded together, in the order
// of their names, and that encoding is divided among records of txn.MaxValue bytes.
//
//	{ name | value } ...
//
// The records come after a file's chunks, so that the last of those still share the inode's leaf.
type Xattrs map[string][]byte

// MaxXattrBytes bounds that encoding, which one transaction may have to replace.
// It has room for a value of Linux's greatest length, and for 8 KiB more.
const MaxXattrBytes = 72 << 10

// An XattrDigest is what an inode knows of that encoding. It is zero if there are no attributes.
// It tells a reader whether records that were read one after another belong together.
type XattrDigest struct {
	Size int
	Hash uint64
}

func DigestXattrs(encoded []byte) XattrDigest {
	if len(encoded) == 0 {
		return XattrDigest{}
	}
	return XattrDigest{len(encoded), xxhash.Sum64(encoded)}
}

// XattrKey is that of the record which holds the encoding's byte at offset.
func (i Ino) XattrKey(offset int) []byte {
	const _ = byte(MaxXattrBytes / txn.MaxValue)
	return append(i.keyWithRoom(2), XattrRecord, byte(offset/txn.MaxValue))
}

// XattrRecordAt returns the record that begins at offset, or nil if the encoding ends before that.
func XattrRecordAt(encoded []byte, offset int) []byte {
	if offset >= len(encoded) {
		return nil
	}
	return encoded[offset:min(offset+txn.MaxValue, len(encoded))]
}

// Names returns the names in order.
func (x Xattrs) Names() []string { return slices.Sorted(maps.Keys(x)) }

func (x Xattrs) Encode() []byte {
	var w codec.Writer
	for _, name := range x.Names() {
		w = w.Bytes([]byte(name)).Bytes(x[name])
	}
	return w
}

// DecodeXattrs returns values that alias encoded.
func DecodeXattrs(encoded []byte) (Xattrs, error) {
	x := Xattrs{}
	r := codec.NewReader(encoded)
	for r.More() {
		name := string(r.Bytes())
		x[name] = r.Bytes()
	}
	return x, r.End()
}

// SameAccessAndXattrs reports whether a change of attributes that was worked out from one inode holds for the other.
func (n *Inode) SameAccessAndXattrs(o *Inode) bool { return n.SameAccess(o) && n.Xattrs == o.Xattrs }
