package fs

import (
	"bytes"
	"context"
	"fmt"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// watchInode returns a past value of an inode. The transaction counts only if
// the current value grants the same access, and satisfies also, if not nil.
func watchInode(tx *txn.Tx, ino Ino, also func(past, current *schema.Inode) bool) *schema.Inode {
	key := ino.Key()
	past := schema.DecodeInode(ino, tx.Peek(key))
	tx.Watch(key, func(value []byte) bool {
		current := schema.DecodeInode(ino, value)
		return past.SameAccess(&current) && (also == nil || also(&past, &current))
	})
	return &past
}

// inodeEdit makes an edit of a record from one of an inode. Setting its Ino to 0
// deletes it. The edit fails with ErrStale if there is none.
func inodeEdit(ino Ino, edit func(*schema.Inode) error) txn.Edit {
	return func(old []byte) ([]byte, error) {
		if old == nil {
			return nil, ErrStale
		}
		n := schema.DecodeInode(ino, old)
		if err := edit(&n); err != nil || !n.Exists() {
			return nil, err
		}
		return n.Encode(), nil
	}
}

// editInode changes an inode as it is at the commit.
func editInode(tx *txn.Tx, ino Ino, edit func(*schema.Inode) error) {
	tx.Edit(ino.Key(), inodeEdit(ino, edit))
}

// mergeInode is editInode for a change that commutes with others. See txn.Tx.Merge.
func mergeInode(tx *txn.Tx, ino Ino, edit func(*schema.Inode) error) {
	tx.Merge(ino.Key(), inodeEdit(ino, edit))
}

// mergeIntoInode is a transaction that consists of mergeInode.
func (f *FS) mergeIntoInode(ctx context.Context, ino Ino, edit func(*schema.Inode) error) error {
	return f.run(ctx, func(tx *txn.Tx) error {
		mergeInode(tx, ino, edit)
		return nil
	})
}

// rewriteInode is a transaction that changes an inode in a way that no client can see.
func (f *FS) rewriteInode(ctx context.Context, ino Ino, edit func(*schema.Inode) error) error {
	return f.mergeIntoInode(txn.WithoutRequest(ctx), ino, edit)
}

func (f *FS) readInode(ctx context.Context, ino Ino) (schema.Inode, error) {
	value, err := f.db.Get(ctx, ino.Key())
	if err == nil && value == nil {
		err = ErrStale
	}
	return schema.DecodeInode(ino, value), translate(err)
}

// viewInode is readInode through a view.
func viewInode(view *txn.View, ino Ino) (schema.Inode, error) {
	value, err := view.Get(ino.Key())
	if err == nil && value == nil {
		err = ErrStale
	}
	return schema.DecodeInode(ino, value), translate(err)
}

// dangling is the error for an entry without its inode. Both change in one
// transaction, so only stale hints or damage can show one.
func dangling(ino Ino) error { return fmt.Errorf("%w: inode %#x is missing", ErrDamaged, uint64(ino)) }

// readBlob is for a blob that never changes. See readMeta.
func readBlob(n *schema.Inode, tx *txn.Tx) ([]byte, error) {
	blob := bytes.Clone(n.Blob)
	for i := len(blob); i < n.BlobSize; i += txn.MaxValue {
		blob = append(blob, tx.Get(n.Ino.Numbered(schema.BlobRecord, uint64(i)))...)
	}
	return n.RequireWhole(blob)
}

// byLeaf calls write with every index of keys, which are in order, in one
// transaction for each leaf. Each index is then passed to committed, if that is
// not nil. The changes must be ones that no client can see.
func (f *FS) byLeaf(ctx context.Context, keys [][]byte, write func(tx *txn.Tx, i int) error, committed func(i int)) error {
	const maxBatch = 48
	ctx = txn.WithoutRequest(ctx)
	for start, end := 0, 0; start < len(keys); start = end {
		err := f.run(ctx, func(tx *txn.Tx) error {
			for end = start; end == start || end < min(len(keys), start+maxBatch) && tx.Together(keys[start], keys[end]); end++ {
				if err := write(tx, end); err != nil {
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
	return f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
		tx.Put(keys[i], records[i].Value)
		return nil
	}, nil)
}
