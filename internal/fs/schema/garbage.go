package schema

import "shoal/internal/codec"

// IsShortLived reports whether a record of the Inodes or the Lanes range is kept only for TombstoneTTL.
func IsShortLived(key, value []byte) bool {
	if value == nil {
		return false
	}
	_, kind, _ := ParseKey(key)
	if kind == EntryRecord {
		ino, _ := DecodeTarget(value)
		return ino == 0
	}
	return kind == OpRecord || IsReceiptsKey(key)
}

// IsDraft reports whether an inode has been written before its name is known.
func (n *Inode) IsDraft() bool { return n.Is(Unclaimed) && n.Parent == 0 }

// MayBeDraftOrTrash decodes only an inode's flags, since every change to one is asked about.
func MayBeDraftOrTrash(value []byte) bool {
	r := codec.NewReader(value)
	r.Byte()
	flags := Flags(r.Uint())
	return flags&(Unclaimed|hasParent) == Unclaimed || flags&(Trashed|KeyInTrash) != 0
}
