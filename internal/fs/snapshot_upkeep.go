package fs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/job"
	"shoal/internal/keyspace"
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

// trimNoted trims wherever a snapshot that has gone has held versions, and deletes its notes. Those are the items of its job.
func (f *FS) trimNoted(ctx context.Context, id Ino) error {
	prefix := schema.NotesPrefix(id)
	_, err := f.jobs.Do(ctx, job.Job{
		Kind: TrimJob, Spec: prefix, Subject: func() string { return fmt.Sprintf("<snapshot %#x>", uint64(id)) },
		Start: job.KeyRange{From: prefix, To: keyspace.End(prefix)}.Cursor(), Step: f.trimSomeNoted,
	})
	if err == nil {
		err = ignoring(f.db.MergeEmpty(ctx, prefix, keyspace.End(prefix)), txn.ErrFull)
	}
	return ignoring(translate(err), job.ErrCancelled)
}

// openTrim is a job.Opener.
func (f *FS) openTrim(context.Context, []byte) (job.Step, error) { return f.trimSomeNoted, nil }

func (f *FS) trimSomeNoted(ctx context.Context, s *job.Slice, cursor []byte) (job.Progress, error) {
	// The files of a neighbourhood have about four leaves, which are read and then changed.
	const costOfNote = 8 * job.ChangeCost
	return s.StepThroughKeys(ctx, cursor, maxTrimsAtOnce, func(notes []txn.Record) (job.Counts, error) {
		var keys [][]byte
		for _, note := range notes {
			keys = append(keys, note.Key)
		}
		err := job.Each(ctx, s, keys, costOfNote, func(key []byte) error {
			_, neighbourhood := schema.ParseNoteKey(key)
			return ignoring(f.trimNeighbourhood(ctx, neighbourhood), ErrDamaged) // That is for fsck to report.
		})
		if err != nil {
			return job.Counts{}, err
		}
		return job.Counts{Items: int64(len(keys))}, f.deleteAll(ctx, keys)
	})
}
