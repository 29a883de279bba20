package importer

import (
	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/s3"
)

// A note is kept in the tag of an imported inode. That is written with the inode, and dropped by any write to it.
//
//	| place: 8 | version: 8 | state: 8 |
type note struct {
	// place is a hash of the source and the path. So a file that a user has renamed or cloned is that user's.
	place uint64
	// version is the entry's.
	version uint64
	// state is stateOf the inode as it was made.
	state uint64
}

func hashOf(text string) uint64 { return xxhash.Sum64String(text) }

func (r *run) placeOf(path string) uint64 { return hashOf(r.origin + "\x00" + path) }

// tagFor returns the tag of an entry that has been opened.
func (r *run) tagFor(e *entry) []byte {
	return s3.ImportedTag(e.etag, make(codec.Writer, 0, 24).Word(r.placeOf(e.path)).Word(e.version).Word(stateOf(&e.Description)))
}

// noteOn returns the zero note for an inode that has none.
func noteOn(found *fs.Found) note {
	r := codec.NewReader(s3.ImportersNote(found.Tag))
	return note{r.Word(), r.Word(), r.Word()}
}

// stateOf is a hash of what a user can change without dropping the tag. Of a directory it takes only the owner and the mode.
func stateOf(d *fs.Description) uint64 {
	w := make(codec.Writer, 0, 64).Uint(uint64(d.Kind)).Uint(uint64(d.Mode)).Uint(uint64(d.UID)).Uint(uint64(d.GID))
	if d.Kind != fs.Directory {
		w = w.Word(uint64(d.Mtime)).Bytes(d.Blob).Bytes(d.Xattrs.Encode())
	}
	return xxhash.Sum64(w)
}
