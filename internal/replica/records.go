package replica

import (
	"encoding/binary"
	"fmt"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
)

// These are the records of an index. Inodes have the numbers that they had in the project, in 8 bytes.
//
//	| 'd' | pack (16) |                   the last copy needed this pack of data, and this one does not
//	| 'i' | ino |                         an inode
//	| 'i' | ino | 'e' | name |            an entry of a directory: | ino |
//	| 'i' | ino | 'n' | dir | name |      one of the inode's own names
//	| 'i' | ino | 'x' | end (8) |         an extent of a file
//	| 'o' | ino |                         an inode that has lost a name. A finished copy has none
//	| 'p' | pack (16) |                   how many bytes of a pack of data are in use
const (
	deadPacks = "d"
	inodes    = "i"
	orphans   = "o"
	livePacks = "p"

	entryRecord  = 'e'
	nameRecord   = 'n'
	extentRecord = 'x'

	inodeKeySize = 1 + 8
)

// isKey reports whether a key has one of those shapes.
func isKey(key string) bool {
	const packKeySize = 1 + 16
	switch key[:min(1, len(key))] {
	case deadPacks, livePacks:
		return len(key) == packKeySize
	case orphans:
		return len(key) == inodeKeySize
	case inodes:
		rest := len(key) - inodeKeySize - 1
		kind := kindOf(key)
		return len(key) == inodeKeySize || (kind == entryRecord && rest > 0) || (kind == nameRecord && rest > 8) || (kind == extentRecord && rest == 8)
	}
	return false
}

// present is the value of a record whose key says all.
var present = []byte{1}

func word(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func wordAt(key string, offset int) uint64 {
	return binary.BigEndian.Uint64([]byte(key[offset : offset+8]))
}

func inodeKey(ino fs.Ino) string { return inodes + word(uint64(ino)) }

func orphanKey(ino fs.Ino) string { return orphans + word(uint64(ino)) }

// kindKey starts the keys of an inode's records of one kind, and so ends those of the kind before.
func kindKey(ino fs.Ino, kind byte) string { return inodeKey(ino) + string(kind) }

func entryKey(dir fs.Ino, name string) string { return kindKey(dir, entryRecord) + name }

func nameKey(ino, dir fs.Ino, name string) string {
	return kindKey(ino, nameRecord) + word(uint64(dir)) + name
}

func extentKey(ino fs.Ino, end int64) string { return kindKey(ino, extentRecord) + word(uint64(end)) }

func packKey(prefix string, p packID) string { return prefix + word(p.number) + word(p.random) }

func packOfKey(key string) packID { return packID{wordAt(key, 1), wordAt(key, 9)} }

// after returns the least string above all that start with one of the prefixes.
func after(prefix string) string { return string(prefix[0] + 1) }

// kindOf takes a key of the inodes. It returns 0 for that of an inode itself.
func kindOf(key string) byte {
	if len(key) <= inodeKeySize {
		return 0
	}
	return key[inodeKeySize]
}

func encodeNumber(n uint64) []byte { return codec.Writer(nil).Uint(n) }

// decodeNumber returns 0 for nil.
func decodeNumber(value []byte) uint64 {
	n, _ := binary.Uvarint(value)
	return n
}

func malformed(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: the record %x of its index: %w", ErrDamaged, key, err)
}

// An inode has its times relative to its ctime.
//
//	| number | kind | flags | mode | uid | gid | size | device | ctime | atime | mtime | last mtime | tag | blob | xattrs |
type inode struct {
	fs.Description
	// number is that of the copy that last wrote it.
	number uint64
}

func (n *inode) flags() []*bool {
	return []*bool{&n.IsShared, &n.IsKey, &n.IsImplied, &n.KeepsFirstOwner, &n.IsBusyFile}
}

func (n *inode) encode() []byte {
	var flags uint64
	for bit, isSet := range n.flags() {
		if *isSet {
			flags |= 1 << bit
		}
	}
	return codec.Writer(nil).Uint(n.number).Byte(byte(n.Kind)).Uint(flags).
		Uint(uint64(n.Mode)).Uint(uint64(n.UID)).Uint(uint64(n.GID)).Int(n.Size).Uint(n.Device).
		Int(int64(n.Ctime)).Int(int64(n.Atime - n.Ctime)).Int(int64(n.Mtime - n.Ctime)).Int(int64(n.LastMtime - n.Ctime)).
		Bytes(n.Tag).Bytes(n.Blob).Bytes(n.Xattrs.Encode())
}

func decodeInode(rec record) (n inode, err error) {
	r := codec.NewReader(rec.value)
	n.number, n.Kind = r.Uint(), fs.Kind(r.Byte())
	flags := r.Uint()
	for bit, isSet := range n.flags() {
		*isSet = flags&(1<<bit) != 0
	}
	n.Mode, n.UID, n.GID, n.Size, n.Device = uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint()), r.Int(), r.Uint()
	n.Ctime = fs.Time(r.Int())
	n.Atime, n.Mtime, n.LastMtime = n.Ctime+fs.Time(r.Int()), n.Ctime+fs.Time(r.Int()), n.Ctime+fs.Time(r.Int())
	n.Tag, n.Blob = r.Bytes(), r.Bytes()
	if xattrs := r.Bytes(); len(xattrs) > 0 {
		n.Xattrs, err = schema.DecodeXattrs(xattrs)
	}
	r.Require(err == nil && n.Size >= 0 && n.Size <= fs.MaxFileSize && n.Mode <= 0o7777)
	return n, malformed(rec.key, r.End())
}

// An extent is some bytes of a file, which are those of a blob from skip on.
//
//	| length | skip | blob |
type extent struct {
	fs.ByteRange
	skip int64
	blob blob
}

func (e extent) length() int64 { return e.To - e.From }

func (e extent) encode() []byte {
	return e.blob.appendTo(codec.Writer(nil).Int(e.length()).Int(e.skip))
}

func decodeExtent(rec record) (e extent, _ error) {
	r := codec.NewReader(rec.value)
	e.To = int64(wordAt(rec.key, inodeKeySize+1))
	e.From = e.To - r.Int()
	e.skip, e.blob = r.Int(), readBlob(&r)
	r.Require(0 <= e.From && e.From < e.To && e.skip >= 0 && e.length() <= e.blob.length-e.skip)
	return e, malformed(rec.key, r.End())
}

// within returns the part of e in a range, which may be empty.
func (e extent) within(from, to int64) extent {
	from, to = max(from, e.From), min(to, e.To)
	return extent{fs.ByteRange{From: from, To: max(from, to)}, e.skip + from - e.From, e.blob}
}
