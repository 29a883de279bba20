package fs

import (
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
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
