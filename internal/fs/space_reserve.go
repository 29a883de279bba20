package fs

import (
	"context"
	"math"
	"time"

	"shoal/internal/cell"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A delete needs room for its tombstone and its intents before it frees any. So
// the last of the metadata space is a reserve, and requests that could make the
// tree grow are refused before they touch it. There are six ways to grow it, and
// each asks mayGrow: a new inode (writePending), a name that is made to mean
// something (setName), new extents (Write, Draft.store), a directory's label
// (mark), wider attributes (SetAttr), and extended ones (setXattrs).
const (
	// xattrLimit is the share of the cells beyond which an inode's extended attributes may not grow past bytesPerFile.
	// They can take the room of hundreds of files for very little of a quota, so they must run out first.
	xattrLimit = 0.70
	// lockLimit is the share of the cells beyond which no lock is granted. Even a client that
	// may only read can take locks, so they must run out before they can shut out writers.
	lockLimit = 0.80
	// metadataLimit is the share of the cells that may be filled with anything.
	metadataLimit = 0.85
	// clearingLimit is the share that may be filled by changes which help to make
	// room, but make an inode a few bytes longer, or keep a name in the trash. See mayWiden.
	clearingLimit = 0.90
	// guardLimit is the share that may be filled by the records which keep a held copy of a request from taking
	// effect: those of retries, and the stamps of refusals. Beyond it, a request that needs one is told to try again.
	guardLimit = 0.95
	// From lockLimit on, the sweep packs leaves, until no more than packedLimit of the cells are in use. See also keepsIDsBriefly.
	packedLimit = 0.70
	// bytesPerFile is about what a file with one extent takes in the cells.
	bytesPerFile = 280
)

// Usage measures the space left. Calling it is also what makes the FS refuse new
// files, or accept them again, as metadata fills up or drains.
func (f *FS) Usage(ctx context.Context) (Usage, error) {
	used, total, err := f.db.Cells().Usage(ctx)
	if err != nil {
		return Usage{}, translate(err)
	}
	limit := int64(float64(total) * metadataLimit)
	f.noLargeXattrs.Store(used >= int64(float64(total)*xattrLimit))
	f.noLocks.Store(used >= int64(float64(total)*lockLimit))
	f.tight.Store(used >= limit)
	f.onlyDeletes.Store(used >= int64(float64(total)*clearingLimit))
	f.noGuards.Store(used >= int64(float64(total)*guardLimit))
	if f.noLocks.Load() || len(f.census.highShares()) > 0 { // A project at its limit must get room back for what it deletes.
		f.db.SetPacking(true)
	} else if used <= int64(float64(total)*packedLimit) {
		f.db.SetPacking(false)
	}
	f.measured.Store(true)
	f.nextMeasure.Store(int64(f.now() + maxMeasureAge))
	data, err := f.data.Usage(ctx)
	if err != nil {
		return Usage{}, translate(err)
	}
	u := Usage{
		Bytes: data.Capacity, FreeBytes: data.Free,
		Files: limit * cell.Size / bytesPerFile, FreeFiles: max(0, limit-used) * cell.Size / bytesPerFile,
	}
	f.room.note(u, f.now())
	f.census.due.Store(&u)
	return u, nil
}

// PretendMetadataIsFull lets tests reach metadataLimit and clearingLimit at once. It lasts until Usage is called.
func (f *FS) PretendMetadataIsFull(tight, onlyDeletes bool) {
	f.tight.Store(tight)
	f.onlyDeletes.Store(onlyDeletes)
	f.nextMeasure.Store(math.MaxInt64)
}

// PretendNoRoomForGuards is PretendMetadataIsFull for guardLimit.
func (f *FS) PretendNoRoomForGuards() {
	f.PretendMetadataIsFull(true, true)
	f.noGuards.Store(true)
}

// maxMeasureAge is how long a removal goes by what Usage last found.
const maxMeasureAge = Time(2 * time.Second)

// measureIfDue is for work that can fill the reserve in a tool's session, which does no upkeep.
func (f *FS) measureIfDue(ctx context.Context) error {
	if int64(f.now()) < f.nextMeasure.Load() {
		return nil
	}
	_, err := f.Usage(ctx)
	return err
}

func (f *FS) mayGrow() error {
	if f.tight.Load() {
		return translate(txn.ErrFull)
	}
	return nil
}

// The refusals for lack of room leave their traces on two dead ends of the root, which no key leads to.
// The changes that help to make room have their own, or the refusals of others would starve them.
var (
	growthTrace   = Root.Numbered(schema.DeadEndRecord, 0)
	clearingTrace = Root.Numbered(schema.DeadEndRecord, 1)
)

// grow refuses a transaction unless the tree may grow.
func (f *FS) grow(tx *txn.Tx) {
	tx.NeedsRoom(growthTrace)
	tx.Refuse(f.mayGrow())
}

// mayWiden is mayGrow for a change of attributes. An inode's numbers are varints,
// so nearly any change can make it longer, and changing every file could double the
// tree. But whoever has to make room may need to shorten a file, or to chmod a
// directory before emptying it, so those two go on for longer.
func (f *FS) mayWiden(n *schema.Inode, change Change) error {
	if change.helpsToClear(n) && !f.onlyDeletes.Load() {
		return nil
	}
	return f.mayGrow()
}

func (change Change) helpsToClear(n *schema.Inode) bool {
	shortens := change.Size != nil && *change.Size < n.Size
	unlocks := n.Kind == Directory && change.Mode != nil
	return shortens || unlocks
}

// findRoomForXattrs is for a change that leaves the extended attributes of n with the given size.
func (f *FS) findRoomForXattrs(tx *txn.Tx, n *schema.Inode, size int) error {
	if size < n.Xattrs.Size {
		tx.NeedsRoom(clearingTrace)
		if f.onlyDeletes.Load() {
			return f.mayGrow()
		}
		return nil
	}
	f.grow(tx)
	if size > max(n.Xattrs.Size, bytesPerFile) && f.noLargeXattrs.Load() {
		return ErrNoSpace
	}
	if size == n.Xattrs.Size {
		return f.withinHeldLimit(n.Project) // It is an overwrite.
	}
	return f.withinQuota(n.Project)
}

// store stores a block of a draft. A body that began while there was room may
// be endless, and each block leaves back-references and extents in the tree.
func (d *Draft) store(ctx context.Context, offset int64, data []byte) (pendingData, error) {
	if err := d.f.mayGrow(); err != nil {
		return pendingData{}, err
	}
	return d.f.store(ctx, d.ino, offset, data)
}
