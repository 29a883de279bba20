package fs

import (
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A chunkEdit is a txn.Edit that is given a chunk's extents. It returns the chunk's new record.
type chunkEdit func(old schema.Extents) ([]byte, error)

// editChunk changes the chunk that has the given key. The bytes that it no longer points at are
// released after the commit. The record gets no stamp, since each of its extents keeps its own.
func (m *mutation) editChunk(key []byte, edit chunkEdit) {
	m.Rewrite(key, m.declareChunk(key, m.releasing(key, edit)))
}

// repointChunk is editChunk for bytes that the data layer has moved. It accounts for their old place itself.
func (m *mutation) repointChunk(key []byte, edit chunkEdit) { m.Edit(key, m.declareChunk(key, edit)) }

// put sets any record but an entry, or deletes it if value is nil.
func (m *mutation) put(key, value []byte) {
	if !schema.IsChunkKey(key) {
		m.Put(key, value)
		return
	}
	replace := func(schema.Extents) ([]byte, error) { return value, nil }
	m.Edit(key, m.declareChunk(key, m.releasing(key, replace)))
}

func (m *mutation) declareChunk(key []byte, edit chunkEdit) txn.Edit {
	m.declared = append(m.declared, key)
	return func(old []byte) ([]byte, error) { return edit(schema.DecodeChunk(schema.KeyOffset(key), old)) }
}

// releasing returns an edit that also notes which bytes the chunk loses.
func (m *mutation) releasing(key []byte, edit chunkEdit) chunkEdit {
	dropped := new(schema.Extents)
	m.dropped = append(m.dropped, dropped)
	return func(old schema.Extents) ([]byte, error) {
		value, err := edit(old)
		*dropped = nil
		if err == nil && len(old) > 0 {
			*dropped = old.Without(schema.DecodeChunk(schema.KeyOffset(key), value))
		}
		return value, err
	}
}

// A writeCommit is what points a file at the stored bytes of one or more writes.
type writeCommit struct {
	// file is the inode as watchForWrite has returned it.
	file    *schema.Inode
	extents schema.Extents
	// overlay returns the record of a chunk once top, its share of extents, is laid over it.
	overlay func(key []byte, old, top schema.Extents) ([]byte, error)
	// receipts are left for the writes, of which findReceipt has found none.
	receipts []receiptPlace
	// touch is the edit of the inode. If it is nil, the caller changes the inode in a second step.
	touch func(*schema.Inode) error
	// isInodeSpared says that no second step is needed either, since the file is busy.
	isInodeSpared bool
}

// A receiptPlace is the id of a write, and the offset under which its receipt is filed.
type receiptPlace struct {
	id     uint64
	offset int64
}

// commitWrite adds the chunks, the receipts and perhaps the inode.
func (m *mutation) commitWrite(w writeCommit) {
	ino := w.file.Ino
	m.NeedsRoom(growthTrace)
	for left := w.extents; len(left) > 0; {
		start := schema.ChunkStart(left[0].Offset)
		key, top := ino.ChunkKey(start), left.Within(start, start+schema.ChunkSize)
		m.editChunk(key, func(old schema.Extents) ([]byte, error) { return w.overlay(key, old, top) })
		left = left.Within(start+schema.ChunkSize, MaxFileSize)
	}
	for _, r := range w.receipts {
		receipt := schema.Receipt{Id: r.id, Unfinished: w.touch == nil && !w.isInodeSpared, Truncations: w.file.Truncations()}
		m.f.leaveReceipt(m.ctx, m.Tx, ino, r.offset, receipt)
	}
	if w.touch != nil {
		mergeInode(m.Tx, ino, w.touch)
	}
}

// byLeaf calls write with every index of keys, which are in order, in one
// transaction for each leaf. Each index is then passed to committed, if that is
// not nil. The changes must be ones that no client can see.
func (f *FS) byLeaf(ctx context.Context, keys [][]byte, write func(m *mutation, i int) error, committed func(i int)) error {
	const maxBatch = 48
	ctx = txn.WithoutRequest(ctx)
	for start, end := 0, 0; start < len(keys); start = end {
		m := f.newMutation(ctx, Caller{})
		err := m.run(func() error {
			for end = start; end == start || end < min(len(keys), start+maxBatch) && m.Together(keys[start], keys[end]); end++ {
				if err := write(m, end); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i := start; i < end && committed != nil; i++ {
			committed(i)
		}
	}
	return nil
}

func (f *FS) putAll(ctx context.Context, records []schema.Record) error {
	keys := make([][]byte, len(records))
	for i, r := range records {
		keys[i] = r.Key
	}
	return f.byLeaf(ctx, keys, func(m *mutation, i int) error {
		m.put(keys[i], records[i].Value)
		return nil
	}, nil)
}

func (f *FS) release(list schema.Extents) {
	for _, e := range schema.Extents(nil).Join(list...) {
		if e.Inline == nil {
			f.data.Release(e.Ref)
		}
	}
}

// deleteAll deletes records, whose keys are in order, as byLeaf does.
func (f *FS) deleteAll(ctx context.Context, keys [][]byte) error {
	return f.byLeaf(ctx, keys, func(m *mutation, i int) error {
		m.put(keys[i], nil)
		return nil
	}, nil)
}
