package importer

import (
	"context"
	"errors"
	"io"
	"math"
	"path"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lane"
)

// A Source is a tree to import.
type Source interface {
	// origin is the same each time that this tree is imported.
	origin() string
	// walk visits the top, and then each directory before all that lies in it, depth first.
	// Of the other entries it visits those that belong to a part.
	walk(ctx context.Context, part Part, visit func(*entry) error) error
}

// An entry is a name in a source.
type entry struct {
	// path is below the top, whose own is empty.
	path string
	// refusal, if not nil, is why it is left out. Then only path is set.
	refusal error
	fs.Description
	// version changes whenever anything about a file does.
	version uint64
	etag    string
	// hasNoAttrs is set for a directory that keys imply.
	hasNoAttrs bool
	// A file with several names has the same id under each.
	id    fileID
	names int
	// open returns the bytes of a regular file. It first fills in what a listing does not tell.
	open func(context.Context) (io.ReadCloser, error)
	// losesACL may be set by open too.
	losesACL bool
}

type fileID struct{ device, inode uint64 }

// nearestTime does not wrap around beyond the years 1677 and 2262.
func nearestTime(seconds, nanoseconds int64) fs.Time {
	const maxSeconds = int64(math.MaxInt64/time.Second) - 1
	return fs.Time(min(max(seconds, -maxSeconds), maxSeconds)*int64(time.Second) + nanoseconds)
}

// sparseContent is the content of a file that has holes.
type sparseContent interface {
	// eachPiece visits all that is no hole, in order.
	eachPiece(visit func(offset int64, data []byte) error) error
}

// A refusal leaves one entry out. Any other error ends the import.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

func refuse(why string) error { return refusal{errors.New(why)} }

// MaxParts is as many as can each have a share.
const MaxParts = lane.Count

// A Part is one of several importers' shares of a source. Number is from 1 to Of.
type Part struct {
	Number, Of int
	lanes      interface{ LaneOf(name string) uint16 }
}

// has goes by the path alone, so that importers agree whatever else they see of the source. A directory keeps its names in
// the order of their lanes, and each part has a range of those, so importers seldom write the same leaf. The ranges
// differ from one directory to the next, since each may have a file of the same name.
func (p Part) has(whole string) bool {
	if p.Of == 1 {
		return true
	}
	dir, name := path.Split(whole)
	place := (uint64(p.lanes.LaneOf(name)) + hashOf(dir)) % lane.Count
	return int(place)*p.Of/lane.Count == p.Number-1
}

// hasHardLinks is true of one part, since only an importer that sees all the names of a file can link them.
func (p Part) hasHardLinks() bool { return p.Number == 1 }
