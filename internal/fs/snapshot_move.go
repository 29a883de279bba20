package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// An overfullVersion has no room for its extents to point elsewhere.
type overfullVersion struct{ txn.Version }

func (*overfullVersion) Error() string { return "a version of a chunk has too many extents" }

// moveVersions is the part of Move that follows the live chunks. A version that is made in between
// is a copy of one of those, so in this order none is missed. It returns the extents that it has moved.
func (f *FS) moveVersions(ctx context.Context, from stripe.Piece, to stripe.Ref) (moved schema.Extents, _ error) {
	if f.session.Map().Cut == 0 {
		return nil, nil // Should that be out of date, the survey that follows a move still finds the old bytes live.
	}
	var versions []txn.Version
	first, end := Ino(from.File).ChunkSpan(from.Offset, pieceEnd(from))
	err := f.db.ScanVersions(ctx, first, end, func(v txn.Version) bool {
		if v.Died != 0 {
			versions = append(versions, v)
		}
		return true
	})
	for err == nil {
		var were []txn.Version
		were, err = f.db.EditVersions(ctx, versions, func(v txn.Version) ([]byte, error) {
			list := extentsOfVersion(v)
			value := list.Overlay(list.Repointed(from, to)).EncodeChunk()
			if len(value) > txn.MaxValue {
				return nil, &overfullVersion{v}
			}
			return value, nil
		})
		for _, v := range were {
			moved = moved.Overlay(extentsOfVersion(v).Repointed(from, to))
		}
		overfull, isOverfull := errors.AsType[*overfullVersion](err)
		if !isOverfull {
			break
		}
		err = f.defragmentVersion(ctx, overfull.Version)
	}
	return moved, err
}

// defragmentVersion is defragment for a version. Its holes are filled as its oldest holder
// sees them. A later one can see less of the file's parts, but only beyond its end.
func (f *FS) defragmentVersion(ctx context.Context, v txn.Version) error {
	cut, err := f.oldestCutHolding(ctx, v)
	if err != nil {
		return err
	}
	if cut == 0 {
		return f.dropUnpinned(ctx, []txn.Version{v})
	}
	d, err := f.storeAsOne(txn.AsOf(ctx, cut), v.Key, extentsOfVersion(v))
	if err != nil {
		return err
	}
	// Had that holder gone, the file's parts might have been read as holes, and another may hold v too.
	cutAfterwards, err := f.oldestCutHolding(ctx, v)
	if err == nil && cutAfterwards != cut {
		err = &overfullVersion{v}
	}
	var were []txn.Version
	if err == nil {
		were, err = f.db.EditVersions(ctx, []txn.Version{v}, func(current txn.Version) ([]byte, error) {
			if !bytes.Equal(current.Value, v.Value) {
				return current.Value, nil
			}
			return d.EncodeChunk(), nil
		})
	}
	f.settle(d, len(were) > 0)
	return err
}

// oldestCutHolding returns 0 if neither a snapshot nor a pin holds a version.
func (f *FS) oldestCutHolding(ctx context.Context, v txn.Version) (uint64, error) {
	judge, err := f.readHolders(ctx)
	if err != nil {
		return 0, err
	}
	holder, err := judge.first(slices.All(judge.snapshots), v)
	if err != nil {
		return 0, err
	}
	pins := pinReader{view: f.db.View(ctx)}
	pinned, err := pins.pinnedAt(v)
	switch {
	case holder == nil:
		return pinned, err
	case holder.State == schema.SnapshotPending:
		return 0, &overfullVersion{v} // The move is tried again later.
	}
	return min(holder.Cut, cmp.Or(pinned, holder.Cut)), err
}
