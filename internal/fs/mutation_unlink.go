package fs

import (
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// unlink drops the link from a slot to its inode. With its last link that goes, or starts to linger.
func (m *mutation) unlink(s *slot) error {
	f, c, d := m.f, m.c, s.parent
	if err := c.mayDisplace(m.Tx, d.Inode, s); err != nil {
		return err
	}
	if err := m.spareProjects(s); err != nil {
		return err
	}
	if s.Kind == Directory {
		if err := f.requireVacant(m.ctx, m.Tx, s.Ino, &m.vacancy); err != nil {
			return err
		}
	}
	if isKept, err := m.unlinkToTrash(s); isKept || err != nil {
		return err
	}
	lingers := f.letsLinger(s.Kind)
	if lingers {
		f.queueLingering(m.Tx, s.Ino)
	}
	key, first := s.Ino.Key(), s.Ino.ChunkKey(0)
	past := schema.DecodeInode(s.Ino, m.Peek(key))
	withChunk := !lingers && past.Links == 1 && past.KeptNames == 0 && past.IsOneChunk() && m.Together(key, first)
	if withChunk {
		m.put(first, nil)
	}
	m.Edit(key, func(old []byte) ([]byte, error) {
		n := schema.DecodeInode(s.Ino, old)
		m.garbage = garbage{}
		switch {
		case !n.Exists():
			return nil, dangling(s.Ino)
		case n.IsHardLinked() && withChunk:
			return nil, txn.Retry()
		case n.Kind != Directory && n.Links > 1:
			n.LoseName(s.name)
			f.loseLink(c, &n, d.Inode, s)
			return n.Encode(), nil
		case n.KeptNames > 0 || lingers:
			n.LoseName(s.name)
			n.MarkLinked()
			n.LinkGeneration++
			if n.KeptNames > 0 {
				n.LeaveToTrash(f.now())
			}
			if lingers {
				startLingering(&n, c, f.now())
			}
			return n.Encode(), nil
		}
		m.garbage.noteRecords(&n, withChunk)
		return nil, nil
	})
	return nil
}

// loseLink takes away one of several names.
func (f *FS) loseLink(c Caller, n, dir *schema.Inode, s *slot) {
	n.Links--
	n.LinkGeneration++
	leaveCount(n, dir, s)
	n.LeaveProjectIfOutside()
	f.namesChanged(c, n)
}

// mayDisplace applies the sticky bit.
func (c Caller) mayDisplace(tx *txn.Tx, d *schema.Inode, s *slot) error {
	if d.Mode&schema.Sticky != 0 && !c.owns(d.Attr) && !c.owns(watchInode(tx, s.Ino, nil).Attr) {
		return ErrNotOwner
	}
	return nil
}

// garbage is what is left to free once an inode has been deleted.
type garbage struct {
	records Ino // whose records may still be there
	upload  Ino // that it was completed from
}

// noteRecords is for an inode that is being deleted.
func (r *garbage) noteRecords(n *schema.Inode, withChunk bool) {
	hasExtents := n.Kind == Regular && (n.Size > schema.ChunkSize || n.Size > 0 && !withChunk || n.Is(schema.Truncating))
	hasOthers := n.BlobSize > len(n.Blob) || n.Xattrs.Size > 0 || n.MapLeases.Held > 0 || n.Is(schema.HasForeignNames|schema.HasFenceList)
	if hasExtents || hasOthers || n.Upload != 0 {
		r.records, r.upload = n.Ino, n.Upload
	}
}
