package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// TendSnapshots finishes the commands that were interrupted, and frees what deleted snapshots have held.
// One session should call it, though several may.
func (f *FS) TendSnapshots(ctx context.Context) error {
	noted, err := f.notedSnapshots(ctx) // A note is younger than its snapshot's record, so this comes first.
	if err != nil {
		return err
	}
	all, err := f.scanSnapshots(ctx, allSnapshots)
	if err != nil {
		return err
	}
	for _, s := range all {
		isAbandoned := (s.State == schema.SnapshotPending || s.IsTemporary()) && f.session.Map().Evicted(s.ID.Session())
		if isAbandoned || s.State == schema.SnapshotDeleted {
			err = errors.Join(err, f.dropSnapshot(ctx, s))
		}
	}
	for _, id := range noted {
		if !slices.ContainsFunc(all, func(s Snapshot) bool { return s.ID == id }) {
			err = errors.Join(err, f.trimNoted(ctx, id))
		}
	}
	return err
}

// notedSnapshots returns those that have notes. It reads one note of each.
func (f *FS) notedSnapshots(ctx context.Context) (ids []Ino, _ error) {
	view, end := f.db.View(ctx), keyspace.End([]byte{keyspace.SnapshotNotes})
	for last := Ino(0); ; {
		var next Ino
		err := view.Scan(schema.NotesPrefix(last+1), end, func(key, _ []byte) bool {
			next, _ = schema.ParseNoteKey(key)
			return false
		})
		if err != nil || next <= last {
			return ids, translate(err)
		}
		ids, last = append(ids, next), next
	}
}

// trimNoted trims wherever a snapshot that has gone has held versions, and deletes its notes.
func (f *FS) trimNoted(ctx context.Context, id Ino) error {
	prefix := schema.NotesPrefix(id)
	return f.inBatches(ctx, f.db.Scan, prefix, keyspace.End(prefix), func(keys [][]byte) error {
		err := parallel.Each(keys, maxTrimsAtOnce, func(key []byte) error {
			_, neighbourhood := schema.ParseNoteKey(key)
			return ignoring(f.trimNeighbourhood(ctx, neighbourhood), ErrDamaged) // That is for fsck to report.
		})
		if err != nil {
			return err
		}
		return f.deleteAll(ctx, keys)
	})
}

// SnapshotUsage is how many snapshots a project has, and how much data only those hold.
type SnapshotUsage struct {
	Snapshots     int   `json:"snapshots"`
	SnapshotBytes int64 `json:"snapshot_bytes"`
}

// SnapshotUsage returns what was last measured, by project.
func (f *FS) SnapshotUsage(ctx context.Context) (map[Ino]SnapshotUsage, error) {
	all, err := f.Snapshots(ctx, 0)
	usage := map[Ino]SnapshotUsage{}
	for _, s := range all {
		u := usage[s.Project]
		usage[s.Project] = SnapshotUsage{u.Snapshots + 1, u.SnapshotBytes + s.Bytes}
	}
	return usage, err
}

// MeasureSnapshots brings the Bytes of each snapshot up to date. It reads all that their notes name.
func (f *FS) MeasureSnapshots(ctx context.Context) error {
	judge, err := f.readHolders(ctx)
	if err != nil {
		return err
	}
	for _, s := range judge.snapshots {
		if s.State == schema.SnapshotReady && !s.IsTemporary() {
			err = errors.Join(err, f.measureSnapshot(ctx, s, judge))
		}
	}
	return err
}

func (f *FS) measureSnapshot(ctx context.Context, s Snapshot, judge *holders) error {
	var total int64
	prefix := schema.NotesPrefix(s.ID)
	err := f.inBatches(ctx, f.db.Scan, prefix, keyspace.End(prefix), func(keys [][]byte) error {
		for _, key := range keys {
			_, neighbourhood := schema.ParseNoteKey(key)
			held, err := f.bytesHeld(ctx, s, neighbourhood, judge)
			if err != nil {
				return err
			}
			total += held
		}
		return nil
	})
	if err != nil || total == s.Bytes {
		return translate(err)
	}
	return f.editSnapshot(ctx, s.Project, s.Name, func(found *Snapshot) error {
		if found.ID == s.ID {
			found.Bytes = total
		}
		return nil
	})
}

// bytesHeld sums what each version points at and its successor does not, of those whose newest holder is s.
func (f *FS) bytesHeld(ctx context.Context, s Snapshot, n schema.Neighbourhood, judge *holders) (total int64, _ error) {
	var successor txn.Version
	var failure error
	from, to := n.Span()
	err := f.db.ScanVersions(ctx, from, to, func(v txn.Version) bool {
		newer := successor
		successor = v
		if v.Died == 0 || !schema.IsChunkKey(v.Key) {
			return true
		}
		holder, err := judge.newest(v)
		if failure = err; err != nil || holder == nil || holder.ID != s.ID {
			return err == nil
		}
		var kept schema.Extents
		if bytes.Equal(newer.Key, v.Key) {
			kept = extentsOfVersion(newer)
		}
		for _, e := range extentsOfVersion(v).Without(kept) {
			total += int64(e.Ref.Length)
		}
		return true
	})
	return total, cmp.Or(err, failure)
}
