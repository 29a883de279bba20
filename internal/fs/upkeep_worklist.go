package fs

import (
	"cmp"
	"context"
	"errors"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/internal/worklist"
)

// A sweep of a large namespace takes hours. So every transaction puts the places where it leaves
// garbage on the work list, and those leaves are swept when that can go.
//
// A session that dies loses what it had yet to save. Whatever of that holds bytes is found through records that were written anyway:
//
//	a deleted file       it is in the session's queue of lingering files
//	one in a trash       its inode is in a zone that the session has marked for the ledger
//	an inode, unnamed    it is among the session's latest numbers: see saveLatestInodes
//
// The tombstones and receipts of its last seconds wait for the sweep. They must be kept for a day in any case: see mayForget.

// garbageDelay is how long after a change its tombstones, receipts and ids can go, on any clock.
const garbageDelay = schema.TombstoneTTL + time.Second

// listGarbage is a txn.Inspector.
func (f *FS) listGarbage(key, old, new []byte) error {
	isDeleted := old != nil && new == nil // Its leaf may be worth merging.
	if key[0] != keyspace.Inodes && key[0] != keyspace.Lanes {
		return nil
	}
	switch ino, kind, _ := schema.ParseKey(key); {
	case isDeleted && schema.IsShortLived(key, old): // The sweep is at work.
	case ino == schema.NoInode && kind == schema.EntryRecord: // An attempt's note is dated ahead.
		f.work.AddAt(key, schema.DecodeEntry(new).Written.Std().Add(garbageDelay))
	case isDeleted || schema.IsShortLived(key, new):
		f.work.Add(key)
	case kind == 0 && schema.MayBeDraftOrTrash(new):
		f.listInode(schema.DecodeInode(ino, new))
	}
	return nil
}

// listInode lists a draft, whose maker may die before naming it, or an item of a trash.
func (f *FS) listInode(n schema.Inode) {
	if n.IsDraft() {
		f.work.Add(n.Ino.Key())
	}
	if due, isItem := f.purgeTime(&n); isItem {
		f.work.AddAt(n.Ino.Key(), due)
	}
}

// purgeTime returns when an item of a trash may be purged, by the period that the session remembers.
func (f *FS) purgeTime(n *schema.Inode) (_ time.Time, isItem bool) {
	item := n.AsInTrash()
	if !item.Is(schema.Trashed) {
		return time.Time{}, false
	}
	return item.RemovedAt.Std().Add(f.ledger.Recall(project.ID(n.Project)).Trash).Add(PurgeDelay), true
}

// InheritAccounts counts what evicted sessions may have changed in projects, and lists what they may have put in a trash.
func (f *FS) InheritAccounts(ctx context.Context) error {
	zones, err := f.ledger.Inherit(ctx)
	return cmp.Or(err, parallel.Each(zones, maxWalkers, func(zone project.Span) error {
		return scanInodes(ctx, f.db.Scan, zone, func(ino Ino, value []byte) {
			if schema.MayBeDraftOrTrash(value) {
				f.listInode(schema.DecodeInode(ino, value))
			}
		})
	}))
}

// latestInodes are the last numbers that a session had used at some time: for a directory, and for a file.
type latestInodes [2]Ino

// saveLatestInodes has the inodes that were numbered since its last call swept if the session ends.
// An older one that still has no name is a draft, and is listed by itself. The leaves
// that are kept for the session's queue of lingering files are swept too, since every front-end reads those.
func (f *FS) saveLatestInodes(ctx context.Context) error {
	n := &f.numbers
	start := firstIno(f.session.ID())
	from := latestInodes{max(n.atLastSave[0], start), max(n.atLastSave[1], f.fileIno(0))}
	n.atLastSave = latestInodes{start | Ino(n.directories.Load()), f.fileIno(n.files.Load())}
	if from == n.saved || !f.db.Has(cluster.WorkLists) {
		return nil
	}
	err := f.work.SaveForEviction(ctx,
		worklist.Span{First: from[0].Key(), Last: (f.fileIno(0) - 1).Key()},
		worklist.Span{First: from[1].Key(), Last: (firstIno(f.session.ID()+1) - 1).Key()},
		worklist.Span{First: queueStart(f.session.ID()), Last: queueStart(f.session.ID() + 1)})
	if err == nil {
		n.saved = from
	}
	return err
}

// SaveWorkList is for a front-end to call once in each worklist.Period, from one goroutine.
func (f *FS) SaveWorkList(ctx context.Context) error {
	if f.onlyDeletes.Load() {
		return nil // The rest of the reserve is for tombstones.
	}
	return ignoring(cmp.Or(f.work.Save(ctx), f.saveLatestInodes(ctx)), txn.ErrFull)
}

// Close saves what is left of the work list, if it can do so promptly. The session should end next.
func (f *FS) Close() {
	const patience = time.Second
	ctx, cancel := context.WithTimeout(f.session.Context(), patience)
	defer cancel()
	go func() {
		defer cancel()
		if !f.onlyDeletes.Load() {
			_ = f.work.Save(ctx) // Otherwise the sweep finds that garbage.
		}
	}()
	<-ctx.Done() // A swap that is in doubt ends only with the session.
}

// SweepListed sweeps the session's share of the leaves that are due. Several goroutines call rest, one before each leaf.
func (f *FS) SweepListed(ctx context.Context, rest func()) error {
	return f.work.Visit(ctx, func(m *cluster.Map, key []byte) ([]byte, error) {
		rest()
		return f.db.TidyLeaf(ctx, m, key, func(records []txn.Record, versions []txn.Version) error {
			f.listAgain(m, records)
			return errors.Join(f.Sweep(ctx, m, records), f.Trim(ctx, versions))
		})
	})
}

// listAgain takes a leaf's records. It lists the drafts whose makers are still at work, and the item of a
// trash that will expire next. That may have been listed by a shorter period than its project has now.
func (f *FS) listAgain(m *cluster.Map, records []txn.Record) {
	var next []byte
	var nextDue time.Time
	for _, r := range records {
		if r.Key[0] != keyspace.Inodes || len(r.Key) != schema.InodeKeySize || !schema.MayBeDraftOrTrash(r.Value) {
			continue
		}
		ino, _, _ := schema.ParseKey(r.Key)
		n := schema.DecodeInode(ino, r.Value)
		if n.IsDraft() && !m.Evicted(ino.Session()) {
			f.work.Add(r.Key)
		}
		if due, isItem := f.purgeTime(&n); isItem && due.After(f.session.Now()) && (next == nil || due.Before(nextDue)) {
			next, nextDue = r.Key, due
		}
	}
	if next != nil {
		f.work.AddAt(next, nextDue)
	}
}
