package nfs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/maypok86/otter/v2"

	"shoal/internal/fs"
)

// A directory can be moved out of an export by a client of a wider one. Its handle would then
// lead to all that is put there later. So a call with the handle of a directory first climbs to
// the root of its export. What that finds is believed for no longer than the exports themselves.

const (
	maxExportedDirs = 256 << 10
	// maxAncestorsNoted bounds the directories that one climb adds, besides its first.
	maxAncestorsNoted = 32
)

// errLeftExport is an fs.ErrStale.
var errLeftExport = fmt.Errorf("%w: the directory has left its export", fs.ErrStale)

// An exportedDir is a directory that has been seen below the root of an export.
type exportedDir struct{ root, dir fs.Ino }

func newExportedDirs() *otter.Cache[exportedDir, time.Time] {
	return otter.Must(&otter.Options[exportedDir, time.Time]{MaximumSize: maxExportedDirs})
}

// checkHandleInExport fails with errLeftExport for a directory that has left the request's export.
func (r *request) checkHandleInExport(ino fs.Ino) error {
	if !ino.IsDirectory() {
		return nil // A file does not know its directories.
	}
	return r.checkInExport(ino, exportsExpiry)
}

// checkInExport believes what has been seen within maxAge.
func (r *request) checkInExport(dir fs.Ino, maxAge time.Duration) error {
	root := r.export.root
	if root == fs.Root {
		return nil
	}
	// asOf becomes the time of the oldest sighting that the answer rests on.
	now := time.Now()
	asOf := now
	isKnown := func(ino fs.Ino) bool {
		if ino == root {
			return true
		}
		seen, ok := r.exportedDirs.GetIfPresent(exportedDir{root, ino})
		if !ok || now.Sub(seen) >= maxAge {
			return false
		}
		asOf = seen
		return true
	}
	if isKnown(dir) {
		return nil
	}
	climbed := []fs.Ino{dir}
	isInside := false
	visit := func(above fs.Ino) bool {
		isInside = isKnown(above)
		if !isInside && len(climbed) <= maxAncestorsNoted {
			climbed = append(climbed, above)
		}
		return !isInside
	}
	// The call may be in a snapshot. But live calls believe the answer too, so it must be of the live tree.
	err := r.fs.In(r.ctx, fs.Realm{}, func(live context.Context) error { return r.fs.VisitAncestors(live, dir, visit) })
	switch {
	case errors.Is(err, fs.ErrStale):
		return nil // It has been removed, and a call that is sent again must still get its answer.
	case err != nil:
		return err
	case !isInside:
		return errLeftExport
	}
	for _, ino := range climbed {
		r.exportedDirs.Set(exportedDir{root, ino}, asOf)
	}
	return nil
}
