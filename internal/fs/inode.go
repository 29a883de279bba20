package fs

import (
	"bytes"
	"cmp"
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

// inBatches scans a range, and hands its keys to do a batch at a time.
func (f *FS) inBatches(ctx context.Context, scan scanner, from, to []byte, do func(keys [][]byte) error) error {
	const batchSize = 1024
	var keys [][]byte
	var failure error
	err := scan(ctx, from, to, func(key, _ []byte) bool {
		if keys = append(keys, key); len(keys) == batchSize {
			failure, keys = do(keys), nil
		}
		return failure == nil
	})
	if err = cmp.Or(err, failure); err != nil {
		return err
	}
	return do(keys)
}
