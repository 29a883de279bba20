package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
)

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
		usage[s.Project] = SnapshotUsage{u.Snapshots + 1, project.AddBytes(u.SnapshotBytes, s.Bytes)}
	}
	return usage, err
}

// MeasureSnapshots brings the Bytes of each snapshot up to date, and then the projects' sums. It reads all that their notes name.
func (f *FS) MeasureSnapshots(ctx context.Context) error {
	return f.measureChosen(ctx, func(Snapshot, int) bool { return true })
}

// MeasureGrowingSnapshots is the part of MeasureSnapshots that limits need soon. Deletes add only to a project's
// latest snapshot. The one before that may have been the latest until just now.
func (f *FS) MeasureGrowingSnapshots(ctx context.Context) error {
	return f.measureChosen(ctx, func(s Snapshot, later int) bool {
		return later < 2 && f.ledger.Recall(project.ID(s.Project)).MaxHeld() > 0
	})
}

// measureChosen tells isChosen how many later snapshots the same project has.
func (f *FS) measureChosen(ctx context.Context, isChosen func(s Snapshot, later int) bool) error {
	judge, err := f.readHolders(ctx)
	if err != nil {
		return err
	}
	seen := map[Ino]int{}
	for _, s := range slices.Backward(judge.snapshots) {
		if s.State != schema.SnapshotReady || s.IsTemporary() {
			continue
		}
		if isChosen(s, seen[s.Project]) {
			err = errors.Join(err, f.measureSnapshot(ctx, s, judge))
		}
		seen[s.Project]++
	}
	return errors.Join(err, f.sumSnapshots(ctx))
}

// sumSnapshots copies the sums into the projects' records, which every front-end reads.
func (f *FS) sumSnapshots(ctx context.Context) error {
	projects, projectsErr := f.ledger.Refresh(ctx)
	usage, err := f.SnapshotUsage(ctx)
	if err = cmp.Or(err, translate(projectsErr)); err != nil {
		return err
	}
	for id, p := range projects {
		if sum := usage[Ino(id)].SnapshotBytes; sum != p.InSnapshots {
			err = errors.Join(err, translate(f.ledger.NoteSnapshots(ctx, id, sum)))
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
			total = project.AddBytes(total, held)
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

// bytesHeld sums what each version points at and its successor does not, of those that are charged to s.
// A file that only waits out its grace counts too, by its length: its chunks are about to become versions.
func (f *FS) bytesHeld(ctx context.Context, s Snapshot, n schema.Neighbourhood, judge *holders) (total int64, _ error) {
	var successor txn.Version
	var doomed schema.Inode
	var failure error
	from, to := n.Span()
	err := f.db.ScanVersions(ctx, from, to, func(v txn.Version) bool {
		newer := successor
		successor = v
		ino, kind, _ := schema.ParseKey(v.Key)
		if kind == 0 && v.Died == 0 {
			doomed = schema.DecodeInode(ino, v.Value)
		}
		isOfDoomed := kind == 0 && ino == doomed.Ino && doomed.IsInGrace()
		mayHoldBytes := kind == schema.XattrRecord || kind == schema.LayoutRecord || schema.IsChunkKey(v.Key)
		if v.Died == 0 || !(isOfDoomed || mayHoldBytes) {
			return true
		}
		var holder *Snapshot
		if holder, failure = judge.charged(v); failure != nil || holder == nil {
			return failure == nil
		}
		var held int64
		switch {
		case isOfDoomed:
			held = min(doomed.HeldSize(), new(schema.DecodeInode(ino, v.Value)).HeldSize())
			doomed = schema.Inode{} // Its older versions have older holders.
		case kind == schema.XattrRecord:
			held = int64(len(v.Value))
		case kind == schema.LayoutRecord:
			held = bytesCloned(v, newer)
		default:
			held = bytesBeyond(v, newer)
		}
		if holder.ID == s.ID {
			total = project.AddBytes(total, held)
		}
		return true
	})
	return total, cmp.Or(err, failure)
}

// bytesCloned returns the length of a clone's base, for the last version of its layout record.
// An object's parts add nothing here, since their own chunks count.
func bytesCloned(v, newer txn.Version) int64 {
	if base := decodePart(v.Value); base.Cut != 0 && !bytes.Equal(newer.Key, v.Key) {
		return base.Size
	}
	return 0
}

// bytesBeyond returns what a version of a chunk points at, and its successor does not. A record of another key is no successor.
func bytesBeyond(v, newer txn.Version) (total int64) {
	var kept schema.Extents
	if bytes.Equal(newer.Key, v.Key) {
		kept = extentsOfVersion(newer)
	}
	for _, e := range extentsOfVersion(v).Without(kept) {
		total += int64(e.Ref.Length)
	}
	return total
}
