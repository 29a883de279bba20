package fs

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// Between a write's two steps its bytes are there, and the file's ctime has not moved. If its
// front-end is paused or lost, that lasts. An ETag comes from the ctime, so a download must
// not show such bytes under it. There are two signs of them:
//
//  1. An extent has a later stamp than the ctime. That is not enough, since another change
//     may have moved the ctime after the write was received, and before its chunks changed.
//  2. The last receipt of a chunk is unfinished. Its writer marks it as finished after the
//     second step. Earlier receipts do not matter: the ctime has then moved since them too.
//
// A download that finds either waits a little, and then moves the ctime itself. So does the
// sweep, before it forgets an unfinished receipt, a change whose condition rests on the ctime, and a Read.

const (
	// halfWrittenFor is how long after its write an extent's receipts are worth a look. The sweep has been by then.
	halfWrittenFor = Time(5 * memory)
	// secondStepTime is ample for a writer that is not held up.
	secondStepTime = 20 * time.Millisecond
	// longestReadDelay bounds what a Read spends on a half-done write, if the inode cannot be changed.
	longestReadDelay = time.Second
	// maxWatches bounds the attempts of a Read that look at receipts in its own transaction.
	maxWatches = 2
	// mostRecordsJudged bounds what a condition reads of a file that has not been written for minutes.
	// It is 64 GiB of chunks. The request would be too old by the time that it had read terabytes.
	mostRecordsJudged = 1 << 18
)

// finishReceipts notes that the second step of some writes is done. It is given their ids by the
// keys of their receipts. It comes before the ack: a front-end that stopped in between would have
// the file's times move long after its last write. If it fails, that is all the harm.
func (f *FS) finishReceipts(ids map[string]uint64) {
	if len(ids) == 0 || !f.session.Map().Has(cluster.WriteReceipts) {
		return
	}
	_ = f.editLastReceipts(f.session.Context(), ids, func(all *receipts) { all.last().unfinished = false })
}

// editLastReceipts edits the receipts under each key, if the last has the given id and is unfinished.
func (f *FS) editLastReceipts(ctx context.Context, ids map[string]uint64, edit func(*receipts)) error {
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(ids)) {
		keys = append(keys, []byte(key))
	}
	return f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
		tx.Rewrite(keys[i], func(old []byte) ([]byte, error) {
			all := decodeReceipts(old)
			if !all.endsUnfinished() || all.last().id != ids[string(keys[i])] {
				return bytes.Clone(old), nil
			}
			edit(&all)
			if value := all.encode(); len(value) <= txn.MaxValue {
				return value, nil
			}
			return bytes.Clone(old), nil // The sweep will come.
		})
		return nil
	}, nil)
}

func (all *receipts) last() *receipt { return &all.list[len(all.list)-1] }

func (all *receipts) endsUnfinished() bool { return len(all.list) > 0 && all.last().unfinished }

// halfWrites are the signs that a mapping may have bytes which its inode does not tell of.
type halfWrites struct {
	ino Ino
	// latest is the latest stamp of its extents.
	latest Time
	// ids are those of the unfinished receipts, by their keys.
	ids map[string]uint64
}

func (*halfWrites) Error() string { return errChangedInRead.Error() }
func (*halfWrites) Unwrap() error { return errChangedInRead }

// checkFinished fails with errChangedInRead, which may be halfWrites, unless the ctime of a
// mapping's inode tells of all its bytes.
func (f *FS) checkFinished(ctx context.Context, m *mapping) error {
	if len(m.tag) > 0 {
		return nil // The write that drops a tag takes one step.
	}
	found := &halfWrites{ino: m.Ino, ids: map[string]uint64{}}
	for _, e := range m.extents {
		found.latest = max(found.latest, timeOf(e.written.Time()))
	}
	if found.latest <= m.Ctime && f.now()-found.latest > halfWrittenFor {
		return nil
	}
	first, end := m.Ino.chunkSpan(max(0, m.from-MaxWrite), m.to) // A receipt is where its write begins.
	err := f.db.Scan(ctx, first, end, func(key, value []byte) bool {
		if !isReceiptsKey(key) {
			return true
		}
		if all := decodeReceipts(value); all.endsUnfinished() {
			found.ids[string(key)] = all.last().id
		}
		return true
	})
	if err != nil {
		return translate(err)
	}
	// A write may have finished since the mapping was made.
	switch current, err := f.readInode(ctx, m.Ino); {
	case err != nil:
		return ignoring(err, ErrStale)
	case current.Ctime != m.Ctime:
		return errChangedInRead
	case found.latest > m.Ctime || len(found.ids) > 0:
		return found
	}
	return nil
}

// requireFinished is for a file that has passed a condition. It returns a chore if that may be only
// because a half-done write has not moved the ctime. NFS clients may have read that write's bytes,
// and a put with the ETag from before them would lose an update.
func (f *FS) requireFinished(ctx context.Context, tx *txn.Tx, file destination, cond Condition) error {
	if file.kind != Regular {
		return nil
	}
	n := decodeInode(file.ino, tx.Get(file.ino.key()))
	if !n.exists() || len(n.tag) > 0 {
		return nil // The write that drops a tag takes one step.
	}
	written := n
	written.changedLate(f.now())
	if cond(new(written.object(file.named))) == nil {
		return nil // It would pass anyway, and must not wait for a file that is always being written.
	}
	mayBeWritten := tx.HasStamps(file.ino.key())
	half, err := f.findHalfWrites(ctx, &n, mayBeWritten)
	if half == nil {
		return err
	}
	return chore(func() error {
		ctx := txn.WithoutRequest(ctx)
		if err := f.outwait(ctx, half, false); err != nil {
			return err
		}
		current, err := f.readInode(ctx, n.Ino)
		if err != nil || current.Ctime != n.Ctime {
			return ignoring(err, ErrStale)
		}
		if half, err = f.findHalfWrites(ctx, &n, mayBeWritten); half == nil {
			return err
		}
		return f.outwait(ctx, half, true)
	})
}

// findHalfWrites looks for both signs in all of a file, and returns nil if it finds none.
func (f *FS) findHalfWrites(ctx context.Context, n *inode, mayBeWritten bool) (*halfWrites, error) {
	found := &halfWrites{ino: n.Ino, ids: map[string]uint64{}}
	first, end := n.Ino.chunkSpan(0, n.Size)
	records := 0
	err := f.db.Scan(ctx, first, end, func(key, value []byte) bool {
		if !isReceiptsKey(key) {
			for _, e := range decodeChunk(keyOffset(key), value) {
				found.latest = max(found.latest, timeOf(e.written.Time()))
			}
		} else if all := decodeReceipts(value); all.endsUnfinished() {
			found.ids[string(key)] = all.last().id
		}
		records++
		return mayBeWritten || records < mostRecordsJudged
	})
	if err != nil || (found.latest <= n.Ctime && len(found.ids) == 0) {
		return nil, translate(err)
	}
	return found, nil
}

// outwait gives half-done writes time to finish or, if they have had that, moves the ctime for them.
func (f *FS) outwait(ctx context.Context, half *halfWrites, hadTime bool) error {
	if !hadTime {
		return pace.Sleep(ctx, secondStepTime)
	}
	if err := f.announceWrite(ctx, half.ino, half.latest); err != nil {
		return err
	}
	return f.noteAnnounced(ctx, half)
}

// noteAnnounced spares later readers the wait for writes that the ctime now tells of.
func (f *FS) noteAnnounced(ctx context.Context, half *halfWrites) error {
	// A write that is sent again must still set the size. So its receipt stays unfinished, and another follows it.
	return f.editLastReceipts(ctx, half.ids, func(all *receipts) {
		all.list = append(all.list, receipt{at: all.latest() + microsecond})
	})
}

// announceWrite tells clients that a file has changed, and no earlier than at the given time.
func (f *FS) announceWrite(ctx context.Context, ino Ino, since Time) error {
	return ignoring(f.rewriteInode(ctx, ino, func(n *inode) error {
		n.changedLate(max(f.now(), since))
		return nil
	}), ErrStale)
}

// watchForHalfWrites sets suspect unless a mapping that tx has made is seen to show neither
// sign. The receipts are read as the transaction is confirmed, which mostly costs nothing.
func (f *FS) watchForHalfWrites(tx *txn.Tx, m *mapping, attempt int, suspect *bool) {
	var latest Time
	for _, e := range m.extents {
		latest = max(latest, timeOf(e.written.Time()))
	}
	*suspect = len(m.tag) == 0 && (m.unscanned || latest > m.Ctime)
	if *suspect || len(m.tag) > 0 || f.now()-latest > halfWrittenFor {
		return
	}
	// A Read must not come to depend on another leaf. Nor may it starve: absent
	// records in two leaves that keep changing make a transaction start again.
	first := chunkStart(max(0, m.from-MaxWrite))
	if *suspect = attempt > maxWatches || !tx.Together(m.Ino.chunkKey(m.from), m.Ino.receiptsKey(first)); *suspect {
		return
	}
	for start := first; start < m.to; start += chunkSize {
		tx.Watch(m.Ino.receiptsKey(start), func(value []byte) bool {
			if all := decodeReceipts(value); all.endsUnfinished() {
				*suspect = true
			}
			return true
		})
	}
}

// awaitCtime holds a Read back until the ctime tells of its bytes. A put may have looked for
// half-done writes just before this one's first step, and only a new ctime can still stop it.
// If the put has won, the bytes must not be shown.
func (f *FS) awaitCtime(ctx context.Context, m mapping) error {
	// The mapping's inode may be older than its chunks, and only a later move of the ctime counts.
	n, err := f.readInode(ctx, m.Ino)
	if err != nil {
		return err
	}
	m.Ctime = n.Ctime
	limited, cancel := context.WithTimeout(txn.WithoutRequest(ctx), longestReadDelay)
	defer cancel()
	_ = f.finishOrAnnounce(limited, &m) // A file that cannot be changed must still be readable.
	if n, err = f.readInode(ctx, m.Ino); err == nil && n.is(removed) {
		return ErrStale
	}
	return err
}

// finishOrAnnounce waits for a mapping's half-done writes to finish, or for any change to move
// the ctime. If neither happens in secondStepTime, it moves the ctime itself.
func (f *FS) finishOrAnnounce(ctx context.Context, m *mapping) error {
	for pause := secondStepTime / 32; ; pause *= 2 {
		err := f.checkFinished(ctx, m)
		half, isHalfDone := errors.AsType[*halfWrites](err)
		if !isHalfDone {
			return ignoring(err, errChangedInRead)
		}
		if pause < secondStepTime {
			if err := pace.Sleep(ctx, pause); err != nil {
				return err
			}
			continue
		}
		err = f.rewriteInode(ctx, m.Ino, func(n *inode) error {
			if n.Ctime == m.Ctime { // A reader that was held up must not move the times long afterwards.
				n.changedLate(max(f.now(), half.latest))
			}
			return nil
		})
		if err != nil {
			return err
		}
		return f.noteAnnounced(ctx, half)
	}
}
