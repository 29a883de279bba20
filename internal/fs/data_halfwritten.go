package fs

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"shoal/internal/fs/schema"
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
// sweep, before it forgets an unfinished receipt. A change that rests on the ctime needs more: see data_seal.go.

const (
	// halfWrittenFor is how long after its write an extent's receipts are worth a look. The sweep has been by then.
	halfWrittenFor = Time(5 * schema.TombstoneTTL)
	// secondStepTime is ample for a writer that is not held up.
	secondStepTime = 20 * time.Millisecond
)

// finishReceipts notes that the second step of some writes is done. It is given their ids by the
// keys of their receipts. It comes before the ack: a front-end that stopped in between would have
// the file's times move long after its last write. If it fails, that is all the harm.
func (f *FS) finishReceipts(ids map[string]uint64) {
	if len(ids) == 0 {
		return
	}
	_ = f.editLastReceipts(f.session.Context(), ids, func(all *schema.Receipts) { all.Last().Unfinished = false })
}

// editLastReceipts edits the receipts under each key, if the last has the given id and is unfinished.
func (f *FS) editLastReceipts(ctx context.Context, ids map[string]uint64, edit func(*schema.Receipts)) error {
	var keys [][]byte
	for _, key := range slices.Sorted(maps.Keys(ids)) {
		keys = append(keys, []byte(key))
	}
	return f.byLeaf(ctx, keys, func(m *mutation, i int) error {
		m.Rewrite(keys[i], func(old []byte) ([]byte, error) {
			all := schema.DecodeReceipts(old)
			if !all.EndsUnfinished() || all.Last().Id != ids[string(keys[i])] {
				return bytes.Clone(old), nil
			}
			edit(&all)
			if value := all.Encode(); len(value) <= txn.MaxValue {
				return value, nil
			}
			return bytes.Clone(old), nil // The sweep will come.
		})
		return nil
	}, nil)
}

// halfWrites are the signs that a mapping may have bytes which its inode does not tell of.
type halfWrites struct {
	ino Ino
	// latest is the latest stamp of its extents.
	latest Time
	// bytes is the sum of their lengths.
	bytes int64
	// ids are those of the unfinished receipts, by their keys.
	ids map[string]uint64
}

func (*halfWrites) Error() string { return errChangedInRead.Error() }
func (*halfWrites) Unwrap() error { return errChangedInRead }

// mayBeAfter reports whether there is any sign of a write that a ctime does not tell of.
func (h *halfWrites) mayBeAfter(ctime Time) bool { return h.latest > ctime || len(h.ids) > 0 }

func (h *halfWrites) noteExtents(list schema.Extents) {
	for _, e := range list {
		h.latest = max(h.latest, timeOf(e.Written.Time()))
		h.bytes += e.End() - e.Offset
	}
}

func (h *halfWrites) noteReceipts(key, value []byte) {
	if all := schema.DecodeReceipts(value); all.EndsUnfinished() {
		h.ids[string(key)] = all.Last().Id
	}
}

// checkFinished fails with errChangedInRead, which may be halfWrites, unless the ctime of a
// mapping's inode tells of all its bytes.
func (f *FS) checkFinished(ctx context.Context, m *mapping) error {
	if len(m.Tag) > 0 {
		return nil // The write that drops a tag takes one step.
	}
	if !realmOf(ctx).IsLive() {
		return nil // A snapshot's bytes never change, whatever its ctime tells of.
	}
	found := &halfWrites{ino: m.Ino, ids: map[string]uint64{}}
	found.noteExtents(m.Extents)
	if found.latest <= m.Ctime && f.now()-found.latest > halfWrittenFor {
		return nil
	}
	first, end := m.Ino.ChunkSpan(max(0, m.from-MaxWrite), m.to) // A receipt is where its write begins.
	err := f.db.Scan(ctx, first, end, func(key, value []byte) bool {
		if schema.IsReceiptsKey(key) {
			found.noteReceipts(key, value)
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
	case found.mayBeAfter(m.Ctime):
		return found
	}
	return nil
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
	return f.editLastReceipts(ctx, half.ids, func(all *schema.Receipts) {
		all.List = append(all.List, schema.Receipt{At: all.Latest() + schema.Microsecond})
	})
}

// announceWrite tells clients that a file has changed, and no earlier than at the given time.
func (f *FS) announceWrite(ctx context.Context, ino Ino, since Time) error {
	return ignoring(f.rewriteInode(ctx, ino, func(n *schema.Inode) error {
		n.ChangedLate(max(f.now(), since))
		return nil
	}), ErrStale)
}
