package fs

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/former"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	// maxReapers bounds the deleted files being freed at once. Deletes wait beyond it.
	maxReapers = 256
	// claimRate bounds the inodes that a front-end claims each second.
	claimRate = 5000
	// UploadLifetime is when an upload counts as abandoned.
	UploadLifetime = Time(7 * 24 * time.Hour)
)

// later frees garbage in the background. If that fails, Sweep will.
func (f *FS) later(free func(context.Context) error) {
	f.reapers <- struct{}{}
	go func() {
		defer func() { <-f.reapers }()
		ctx := f.session.Context()
		if err := free(ctx); err != nil && ctx.Err() == nil {
			f.session.Logger().Warn("could not free a deleted file; the sweep will try again", "error", err)
		}
	}()
}

func (f *FS) reap(r garbage) {
	if r.records != 0 {
		f.later(func(ctx context.Context) error { return f.dropGarbage(ctx, r) })
	}
}

// reapNow is reap for upkeep, which must leave the reapers to the deletes of clients.
func (f *FS) reapNow(ctx context.Context, r garbage) error {
	if r.records == 0 {
		return nil
	}
	return f.dropGarbage(ctx, r)
}

func (f *FS) dropGarbage(ctx context.Context, r garbage) error {
	return cmp.Or(f.dropUpload(ctx, r.upload, r.records), f.dropRecords(ctx, r.records))
}

// destroy deletes an inode that has no name, and then its records, unless
// doomed is given and spares it.
func (f *FS) destroy(ctx context.Context, ino Ino, doomed func(*schema.Inode) bool) error {
	var spared bool
	err := f.rewriteInode(ctx, ino, func(n *schema.Inode) error {
		if spared = doomed != nil && !doomed(n); !spared {
			n.Ino = 0
		}
		return nil
	})
	if err = ignoring(err, ErrStale); err != nil || spared {
		return err
	}
	return f.dropRecords(ctx, ino)
}

// dropUpload destroys an upload, if it was completed as the given object.
func (f *FS) dropUpload(ctx context.Context, upload, object Ino) error {
	if upload == 0 {
		return nil
	}
	if upload == object { // It is a clone.
		return f.dropBase(ctx, object)
	}
	return f.destroy(ctx, upload, func(u *schema.Inode) bool { return u.Is(schema.Completed) && u.Parent == object })
}

func (f *FS) dropPart(ctx context.Context, key []byte) error {
	value, err := f.db.Get(ctx, key)
	if err == nil && value != nil {
		err = f.destroy(ctx, decodePart(value).Ino, nil)
	}
	if err != nil {
		return err
	}
	return f.putAll(ctx, []schema.Record{{Key: key}})
}

// dropRecords deletes what followed an inode that is gone. Tombstones, receipts
// and the ids of requests stay until they are forgotten.
func (f *FS) dropRecords(ctx context.Context, ino Ino) error {
	if ino.IsDirectory() {
		if err := f.putAll(ctx, []schema.Record{{Key: ino.FenceListKey()}}); err != nil {
			return err
		}
	}
	from, _ := ino.Span(schema.BlobRecord)
	_, to := ino.Span(schema.PartRecord)
	return f.inBatches(ctx, f.db.Scan, from, to, func(keys [][]byte) error {
		var parts errgroup.Group
		parts.SetLimit(maxFills)
		var plain [][]byte
		for _, key := range keys {
			switch _, kind, _ := schema.ParseKey(key); {
			case kind == schema.EntryRecord || kind == schema.OpRecord || schema.IsReceiptsKey(key):
			case f.session.Map().Cut != 0 && schema.IsFirstLayoutKey(key):
				parts.Go(func() error { return f.dropBase(ctx, ino) })
			case kind == schema.PartRecord:
				parts.Go(func() error { return f.dropPart(ctx, key) })
			default:
				plain = append(plain, key)
			}
		}
		err := f.deleteAll(ctx, plain)
		return cmp.Or(err, parts.Wait())
	})
}

// Sweep clears away the garbage among the records of one leaf, which may be out
// of date: what sessions evicted in the sealed map m left half done, tombstones
// that are no longer needed, and abandoned uploads.
func (f *FS) Sweep(ctx context.Context, m *cluster.Map, records []txn.Record) error {
	now := f.now()
	var work errgroup.Group
	work.SetLimit(maxFills)
	examine := func(ino Ino) {
		work.Go(func() error { return ignoring(f.sweepInode(ctx, m, ino), ErrStale) })
	}
	var suspects, expiring []schema.Inode
	var expired []txn.Record
	var owner Ino // of the last record whose inode has been accounted for
	for _, r := range records {
		if r.Key[0] == keyspace.Uploads {
			work.Go(func() error { return f.sweepUpload(ctx, r, now) })
		}
		if r.Key[0] == keyspace.Settings {
			work.Go(func() error { return f.sweepSetting(ctx, r.Key) })
		}
		if r.Key[0] == keyspace.Restores && now-planBegan(r.Key) > planLifetime {
			expired = append(expired, r)
		}
		if r.Key[0] == keyspace.FormerRights && former.HasExpired(r.Key, now.Std()) {
			expired = append(expired, r)
		}
		if r.Key[0] != keyspace.Inodes && r.Key[0] != keyspace.Lanes {
			continue
		}
		switch ino, kind, _ := schema.ParseKey(r.Key); {
		case kind == 0:
			owner = ino
			n := schema.DecodeInode(ino, r.Value)
			if isDue := f.mayHaveExpired(&n, now); isDue && n.Is(schema.IsDropBox) {
				work.Go(func() error { return f.expire(ctx, &n) })
			} else if isDue {
				expiring = append(expiring, n)
			}
			if n.IsQueued() && schema.Forgotten(n.LingersFrom, now) { // Its queue may have been damaged.
				work.Go(func() error {
					_, err := f.reapIfDue(ctx, ino)
					return err
				})
			}
			if n.IsTermOverdue(now) {
				f.endTermLater(ino)
			}
			if hasBeenEmptied(&n) && n.IsClone() {
				work.Go(func() error { return f.dropUnusedBase(ctx, ino) })
			}
			if n.IsStray() {
				work.Go(func() error { return ignoring(f.adoptStray(ctx, ino), ErrNoSpace) })
			}
			if suspect := n.Is(schema.Unclaimed) && m.Evicted(ino.Session()); n.Is(schema.Truncating|schema.Completed) || suspect && n.Is(schema.IsUpload|schema.IsPart) {
				examine(ino)
			} else if suspect {
				suspects = append(suspects, n)
			}
		case kind == schema.EntryRecord || kind == schema.OpRecord:
			if f.maySweepEntry(r, now) {
				expired = append(expired, r)
			}
		case schema.IsReceiptsKey(r.Key):
			if f.sweepReceipts(ctx, r, now) {
				expired = append(expired, r)
			}
		case ino != owner:
			owner = ino
			work.Go(func() error {
				if value, err := f.db.Get(ctx, ino.Key()); err != nil || value != nil {
					return err
				}
				return f.dropRecords(ctx, ino)
			})
		}
	}
	expiring, planErr := f.withoutPlanned(ctx, expiring)
	for _, n := range expiring {
		work.Go(func() error { return f.expire(ctx, &n) })
	}
	keys := make([][]byte, len(expired))
	for i, r := range expired {
		keys[i] = r.Key
	}
	err := f.byLeaf(ctx, keys, func(m *mutation, i int) error {
		if bytes.Equal(m.Get(keys[i]), expired[i].Value) {
			m.Put(keys[i], nil)
		}
		return nil
	}, nil)
	return cmp.Or(err, planErr, f.claimNamed(ctx, suspects, examine), f.ledger.Sweep(ctx, records), f.sweepPins(ctx, records), f.sweepMarks(ctx, records), work.Wait())
}

// claimNamed claims those of a leaf's inodes that it finds under their first
// names, and passes on the rest. Every file that a session made comes here once
// the session has ended, and nearly all were named, so this is paced and batched.
// Having had a name cannot be undone, so nothing needs to be settled first.
func (f *FS) claimNamed(ctx context.Context, inodes []schema.Inode, other func(Ino)) error {
	if len(inodes) == 0 {
		return nil
	}
	if err := f.claims.WaitN(ctx, len(inodes)); err != nil {
		return err
	}
	view := f.db.View(ctx)
	var named [][]byte
	for place := range places {
		entries := make([][]byte, len(inodes))
		for i, n := range inodes {
			entries[i] = f.bothKeys(n.Parent, string(n.Name))[place]
		}
		if err := view.Prefetch(entries); err != nil {
			return err
		}
		var notFound []schema.Inode
		for i, n := range inodes {
			value, err := view.Get(entries[i])
			if err != nil {
				return err
			}
			if ino, _ := schema.DecodeTarget(value); ino == n.Ino {
				named = append(named, ino.Key())
			} else {
				notFound = append(notFound, n)
			}
		}
		inodes = notFound
	}
	for _, n := range inodes {
		other(n.Ino)
	}
	slices.SortFunc(named, bytes.Compare)
	return f.byLeaf(ctx, named, func(m *mutation, i int) error {
		m.InPlace(named[i]) // Otherwise a restart would give every new file a version.
		m.Edit(named[i], func(old []byte) ([]byte, error) {
			if old == nil {
				return nil, nil
			}
			ino, _, _ := schema.ParseKey(named[i])
			n := schema.DecodeInode(ino, old)
			f.claim(&n)
			return n.Encode(), nil
		})
		return nil
	}, nil)
}

func (f *FS) sweepInode(ctx context.Context, m *cluster.Map, ino Ino) error {
	// Its maker may have begun to change it, or to name it. Once that has been
	// settled, an evicted maker can do no more.
	value, err := f.settled(ctx, ino.Key())
	switch n := schema.DecodeInode(ino, value); {
	case err != nil:
		return err
	case n.Is(schema.Truncating):
		return f.finishTruncation(ctx, ino)
	case n.Is(schema.Completed):
		object, err := f.readInode(ctx, n.Parent)
		if err = ignoring(err, ErrStale); err != nil {
			return err
		}
		if object.Exists() && (object.BaseSize > 0 || object.Size == 0) && !hasBeenEmptied(&object) {
			return f.dropUnusedParts(ctx, &n, &object)
		}
		return f.dropUpload(ctx, ino, n.Parent)
	case n.Is(schema.Unclaimed) && m.Evicted(ino.Session()):
		return f.sweepUnclaimed(ctx, &n)
	}
	return nil
}

// hasBeenEmptied reports whether a truncation has left a file with nothing of its base. Its front-end may have stopped before it freed that.
func hasBeenEmptied(n *schema.Inode) bool { return n.BaseSize == 0 && n.Truncations() > 0 }

// dropUnusedBase frees the base of a clone that shows none of it. That may also be a copy which
// is just beginning, so it goes by way of stopClones. That counts a truncation, so it must not be called at every pass.
func (f *FS) dropUnusedBase(ctx context.Context, clone Ino) error {
	layout, err := f.scanParts(ctx, clone, schema.LayoutRecord)
	if err != nil || len(layout) == 0 {
		return err
	}
	return f.stopClones(ctx, Caller{}, clone, 0)
}

// dropUnusedParts frees the parts that a completion has left out, in case its front-end died first.
// An upload's version counts the parts that were put, so few can have any. It is cleared here, so none is searched twice.
func (f *FS) dropUnusedParts(ctx context.Context, upload, object *schema.Inode) error {
	if upload.UploadVersion() <= uint64(object.Parts) {
		return nil
	}
	layout, err := f.scanParts(ctx, object.Ino, schema.LayoutRecord)
	if err != nil {
		return err
	}
	isUsed := map[Ino]bool{}
	var size int64
	for _, p := range layout {
		isUsed[p.Ino] = true
		size += p.Size
	}
	if size < object.BaseSize || len(layout) < max(object.Parts, 1) {
		return nil // The object is going, or is damaged.
	}
	parts, err := f.scanParts(ctx, upload.Ino, schema.PartRecord)
	for _, p := range parts {
		if err == nil && !isUsed[p.Ino] {
			err = f.dropPart(ctx, upload.Ino.Numbered(schema.PartRecord, uint64(p.Number)))
		}
	}
	if err != nil {
		return err
	}
	return f.rewriteInode(ctx, upload.Ino, func(n *schema.Inode) error {
		n.Counter = 0
		return nil
	})
}

// sweepUnclaimed frees an inode whose maker died before naming it. Whatever
// takes a name away from an inode also claims or deletes it, so an unclaimed
// inode has the name that it was made for, or none.
func (f *FS) sweepUnclaimed(ctx context.Context, n *schema.Inode) error {
	named, err := f.hasFirstName(ctx, n, f.settled)
	switch {
	case err != nil:
		return err
	case !named:
		return f.destroy(ctx, n.Ino, func(n *schema.Inode) bool { return n.Is(schema.Unclaimed) })
	case n.Is(schema.IsUpload | schema.IsPart):
		return nil
	}
	return f.rewriteInode(ctx, n.Ino, func(n *schema.Inode) error { // so that no later sweep need look
		f.claim(n)
		return nil
	})
}

func (f *FS) hasFirstName(ctx context.Context, n *schema.Inode, get func(context.Context, []byte) ([]byte, error)) (bool, error) {
	switch {
	case n.Parent == 0: // a draft
		return false, nil
	case n.Is(schema.IsUpload):
		value, err := get(ctx, uploadKeyOf(n))
		return value != nil, err
	case n.Is(schema.IsPart):
		value, err := get(ctx, n.Name)
		return decodePart(value).Ino == n.Ino, err
	}
	// A record never moves, so it cannot slip from the place that is read second to the first.
	for _, key := range f.bothKeys(n.Parent, string(n.Name)) {
		value, err := get(ctx, key)
		if ino, _ := schema.DecodeTarget(value); err != nil || ino == n.Ino {
			return err == nil, err
		}
	}
	return false, nil
}

func (f *FS) settled(ctx context.Context, key []byte) (value []byte, err error) {
	err = f.db.Settle(ctx, key, append(key[:len(key):len(key)], 0), func(_, v []byte) bool {
		value = v
		return false
	})
	return value, err
}

func (f *FS) sweepUpload(ctx context.Context, r txn.Record, now Time) error {
	bucket, u := schema.BucketOfUpload(r.Key), decodeUpload(r.Key, r.Value)
	value, err := f.db.Get(ctx, bucket.Key())
	if err != nil || value != nil && now-u.Started < UploadLifetime {
		return err
	}
	return ignoring(f.abort(txn.WithoutRequest(ctx), bucket, u), ErrNoUpload)
}
