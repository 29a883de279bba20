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
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	// maxReapers bounds the deleted files being freed at once. Deletes wait beyond it.
	maxReapers = 256
	// claimRate bounds the inodes that a front-end claims each second.
	claimRate = 5000
	// uploadLifetime is when an upload counts as abandoned.
	uploadLifetime = Time(7 * 24 * time.Hour)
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

func (f *FS) reap(r remains) {
	f.release(r.extents)
	if r.records != 0 {
		f.later(func(ctx context.Context) error { return f.dropRemains(ctx, r) })
	}
}

// reapNow is reap for upkeep, which must leave the reapers to the deletes of clients.
func (f *FS) reapNow(ctx context.Context, r remains) error {
	f.release(r.extents)
	if r.records == 0 {
		return nil
	}
	return f.dropRemains(ctx, r)
}

func (f *FS) dropRemains(ctx context.Context, r remains) error {
	return cmp.Or(f.dropUpload(ctx, r.upload, r.records), f.dropRecords(ctx, r.records))
}

// destroy deletes an inode that has no name, and then its records, unless
// doomed is given and spares it.
func (f *FS) destroy(ctx context.Context, ino Ino, doomed func(*inode) bool) error {
	var spared bool
	err := f.rewriteInode(ctx, ino, func(n *inode) error {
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
	return f.destroy(ctx, upload, func(u *inode) bool { return u.is(completed) && u.parent == object })
}

func (f *FS) dropPart(ctx context.Context, key []byte) error {
	value, err := f.db.Get(ctx, key)
	if err == nil && value != nil {
		err = f.destroy(ctx, decodePart(value).ino, nil)
	}
	if err != nil {
		return err
	}
	return f.putAll(ctx, []record{{key: key}})
}

// dropRecords deletes what followed an inode that is gone. Tombstones, receipts
// and the ids of requests stay until they are forgotten.
func (f *FS) dropRecords(ctx context.Context, ino Ino) error {
	from, _ := ino.span(blobRecord)
	_, to := ino.span(partRecord)
	return f.inBatches(ctx, f.db.Scan, from, to, func(keys [][]byte) error {
		var parts errgroup.Group
		parts.SetLimit(maxFills)
		var plain [][]byte
		for _, key := range keys {
			switch _, kind, _ := parseKey(key); {
			case kind == entryRecord || kind == opRecord || isReceiptsKey(key):
			case kind == partRecord:
				parts.Go(func() error { return f.dropPart(ctx, key) })
			default:
				plain = append(plain, key)
			}
		}
		freed := make([]extents, len(plain))
		var dropped []extents
		err := f.byLeaf(ctx, plain, func(tx *txn.Tx, i int) error {
			tx.Edit(plain[i], func(old []byte) ([]byte, error) {
				if _, kind, _ := parseKey(plain[i]); kind == chunkRecord {
					freed[i] = decodeChunk(keyOffset(plain[i]), old).stored()
				}
				return nil, nil
			})
			return nil
		}, func(i int) { dropped = append(dropped, freed[i]) })
		f.release(joinChunks(dropped))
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
	var suspects, expiring []inode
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
		switch ino, kind, _ := parseKey(r.Key); {
		case kind == 0:
			owner = ino
			n := decodeInode(ino, r.Value)
			if isDue := f.mayHaveExpired(&n, now); isDue && n.is(isDropBox) {
				work.Go(func() error { return f.expire(ctx, &n) })
			} else if isDue {
				expiring = append(expiring, n)
			}
			if n.isQueued() && forgotten(n.lingersFrom, now) { // Its queue may have been damaged.
				work.Go(func() error {
					_, err := f.reapIfDue(ctx, ino)
					return err
				})
			}
			if n.isStray() {
				work.Go(func() error { return ignoring(f.adoptStray(ctx, ino), ErrNoSpace) })
			}
			if suspect := n.is(unclaimed) && m.Evicted(ino.session()); n.is(cutting|completed) || suspect && n.is(isUpload|isPart) {
				examine(ino)
			} else if suspect {
				suspects = append(suspects, n)
			}
		case kind == entryRecord || kind == opRecord:
			if e := decodeEntry(r.Value); (e.ino == 0 || kind == opRecord) && forgotten(e.written, now) {
				expired = append(expired, r)
			}
		case isReceiptsKey(r.Key):
			all := decodeReceipts(r.Value)
			if !forgotten(all.latest(), now) {
				continue
			}
			// Its writer was lost between the two steps, and the write was never sent again.
			if kind == chunkRecord && all.endsUnfinished() && f.announceWrite(ctx, ino, 0) != nil {
				continue
			}
			expired = append(expired, r)
		case ino != owner:
			owner = ino
			work.Go(func() error {
				if value, err := f.db.Get(ctx, ino.key()); err != nil || value != nil {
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
	err := f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
		if bytes.Equal(tx.Get(keys[i]), expired[i].Value) {
			tx.Put(keys[i], nil)
		}
		return nil
	}, nil)
	return cmp.Or(err, planErr, f.claimNamed(ctx, suspects, examine), f.ledger.Sweep(ctx, records), work.Wait())
}

// claimNamed claims those of a leaf's inodes that it finds under their first
// names, and passes on the rest. Every file that a session made comes here once
// the session has ended, and nearly all were named, so this is paced and batched.
// Having had a name cannot be undone, so nothing needs to be settled first.
func (f *FS) claimNamed(ctx context.Context, inodes []inode, other func(Ino)) error {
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
			entries[i] = f.bothKeys(n.parent, string(n.name))[place]
		}
		if err := view.Prefetch(entries); err != nil {
			return err
		}
		var notFound []inode
		for i, n := range inodes {
			value, err := view.Get(entries[i])
			if err != nil {
				return err
			}
			if ino, _ := decodeTarget(value); ino == n.Ino {
				named = append(named, ino.key())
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
	return f.byLeaf(ctx, named, func(tx *txn.Tx, i int) error {
		tx.Edit(named[i], func(old []byte) ([]byte, error) {
			if old == nil {
				return nil, nil
			}
			ino, _, _ := parseKey(named[i])
			n := decodeInode(ino, old)
			n.claim()
			return n.encode(), nil
		})
		return nil
	}, nil)
}

func (f *FS) sweepInode(ctx context.Context, m *cluster.Map, ino Ino) error {
	// Its maker may have begun to change it, or to name it. Once that has been
	// settled, an evicted maker can do no more.
	value, err := f.settled(ctx, ino.key())
	switch n := decodeInode(ino, value); {
	case err != nil:
		return err
	case n.is(cutting):
		return f.finishCut(ctx, ino)
	case n.is(completed):
		object, err := f.readInode(ctx, n.parent)
		if err = ignoring(err, ErrStale); err != nil {
			return err
		}
		if object.exists() && (object.baseSize > 0 || object.Size == 0) {
			return f.dropUnusedParts(ctx, &n, &object)
		}
		return f.dropUpload(ctx, ino, n.parent)
	case n.is(unclaimed) && m.Evicted(ino.session()):
		return f.sweepUnclaimed(ctx, &n)
	}
	return nil
}

// dropUnusedParts frees the parts that a completion has left out, in case its front-end died first.
// An upload's cuts count the parts that were put, so few can have any. They are cleared here, so none is searched twice.
func (f *FS) dropUnusedParts(ctx context.Context, upload, object *inode) error {
	if upload.cuts <= uint64(object.parts) {
		return nil
	}
	layout, err := f.scanParts(ctx, object.Ino, layoutRecord)
	if err != nil {
		return err
	}
	isUsed := map[Ino]bool{}
	var size int64
	for _, p := range layout {
		isUsed[p.ino] = true
		size += p.Size
	}
	if size < object.baseSize || len(layout) < max(object.parts, 1) {
		return nil // The object is going, or is damaged.
	}
	parts, err := f.scanParts(ctx, upload.Ino, partRecord)
	for _, p := range parts {
		if err == nil && !isUsed[p.ino] {
			err = f.dropPart(ctx, upload.Ino.numbered(partRecord, uint64(p.Number)))
		}
	}
	if err != nil {
		return err
	}
	return f.rewriteInode(ctx, upload.Ino, func(n *inode) error {
		n.cuts = 0
		return nil
	})
}

// sweepUnclaimed frees an inode whose maker died before naming it. Whatever
// takes a name away from an inode also claims or deletes it, so an unclaimed
// inode has the name that it was made for, or none.
func (f *FS) sweepUnclaimed(ctx context.Context, n *inode) error {
	named, err := f.hasFirstName(ctx, n, f.settled)
	switch {
	case err != nil:
		return err
	case !named:
		return f.destroy(ctx, n.Ino, func(n *inode) bool { return n.is(unclaimed) })
	case n.is(isUpload | isPart):
		return nil
	}
	return f.rewriteInode(ctx, n.Ino, func(n *inode) error { // so that no later sweep need look
		n.claim()
		return nil
	})
}

func (f *FS) hasFirstName(ctx context.Context, n *inode, get func(context.Context, []byte) ([]byte, error)) (bool, error) {
	switch {
	case n.parent == 0: // a draft
		return false, nil
	case n.is(isUpload):
		value, err := get(ctx, uploadKey(n.parent, n.Ino))
		return value != nil, err
	case n.is(isPart):
		value, err := get(ctx, n.name)
		return decodePart(value).ino == n.Ino, err
	}
	// A record never moves, so it cannot slip from the place that is read second to the first.
	for _, key := range f.bothKeys(n.parent, string(n.name)) {
		value, err := get(ctx, key)
		if ino, _ := decodeTarget(value); err != nil || ino == n.Ino {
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
	bucket, id := parseUploadKey(r.Key)
	value, err := f.db.Get(ctx, bucket.key())
	if err != nil || value != nil && now-decodeUpload(id, r.Value).Started < uploadLifetime {
		return err
	}
	return ignoring(f.abort(txn.WithoutRequest(ctx), bucket, id), ErrNoUpload)
}
