package fs

import (
	"bytes"
	"context"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// mutateInode commits body's change to an inode, after the unstable writes that this front-end holds for it.
// The Delta is empty if the request has taken effect before.
func (f *FS) mutateInode(ctx context.Context, c Caller, ino Ino, body func(*mutation) error) (Delta, error) {
	if err := f.flush(ctx, ino); err != nil {
		return Delta{}, err
	}
	m := f.newMutation(ctx, c)
	err := m.run(func() error {
		if err := m.openInode(ino); err != nil {
			return err
		}
		return body(m)
	})
	if !m.isCommitted {
		return Delta{}, err
	}
	return m.ofInode, err
}

// openInode is open for a change to an inode that its client knows by a handle. The body must check the caller's rights.
func (m *mutation) openInode(ino Ino) error {
	if isRepeated := m.f.noteRequestBeside(m.Tx, m.c, ino); isRepeated {
		return errAlreadyDone
	}
	if m.c.findsTreeRemovedAbove(m.Tx, ino) {
		return ErrStale
	}
	m.TraceOn(ino.Key())
	return nil
}

// noteRequestBeside leaves the id of c's request beside an inode, unless another copy of the request has done so.
func (f *FS) noteRequestBeside(tx *txn.Tx, c Caller, ino Ino) (isRepeated bool) {
	if c.OpID == 0 {
		return false
	}
	if tx.Get(ino.Numbered(schema.OpRecord, c.OpID)) != nil {
		return true
	}
	recordOp(tx, ino, schema.Op{Id: c.OpID, At: f.now(), Ino: ino})
	return false
}

// notingDelta returns an edit of the opened inode that mutateInode will tell of.
func (m *mutation) notingDelta(edit func(n *schema.Inode, now Time) error) func(*schema.Inode) error {
	return func(n *schema.Inode) error {
		now := m.f.now()
		before := n.AttrAt(now)
		err := edit(n, now)
		m.ofInode = Delta{Before: before, After: n.AttrAt(now)}
		return err
	}
}

// setXattrs replaces the encoding of an inode's extended attributes. past is the inode that old was read with.
func (m *mutation) setXattrs(past *schema.Inode, old, next []byte) error {
	if len(next) > schema.MaxXattrBytes {
		return ErrXattrsFull
	}
	if err := m.f.findRoomForXattrs(m.Tx, past, len(next)); err != nil {
		return err
	}
	for offset := 0; offset < max(len(old), len(next)); offset += txn.MaxValue {
		if record := schema.XattrRecordAt(next, offset); !bytes.Equal(record, schema.XattrRecordAt(old, offset)) {
			key := past.Ino.XattrKey(offset)
			m.declared = append(m.declared, key)
			m.Put(key, record)
		}
	}
	editInode(m.Tx, past.Ino, m.notingDelta(func(n *schema.Inode, now Time) error {
		if !past.SameAccessAndXattrs(n) {
			return txn.Retry()
		}
		n.Changed(now)
		n.Xattrs = schema.DigestXattrs(next)
		n.Flags &^= schema.Implied // Otherwise it would go with its last key.
		return nil
	}))
	return nil
}
