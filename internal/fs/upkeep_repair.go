package fs

import (
	"context"
	"fmt"

	"shoal/internal/fs/schema"
)

// lostAndFound returns the directory in top, which is Root or a project's, for inodes that have
// lost their place. That may have been private. Any user may be able to make names in top, so
// it passes over a name unless that is a directory which only root can enter.
func (f *FS) lostAndFound(ctx context.Context, top Ino) (Attr, error) {
	mode := uint32(0o700)
	name := "lost+found"
	for suffix := 1; ; suffix++ {
		_, _, err := f.Create(ctx, Caller{}, top, name, Spec{Kind: Directory, Attrs: Change{Mode: &mode}, ignoresQuota: true, flags: schema.IsLostAndFound})
		if ignoring(err, ErrExists) != nil {
			return Attr{}, err
		}
		found, _, err := f.Lookup(ctx, Caller{}, top, name)
		if ignoring(err, ErrNotFound) != nil {
			return Attr{}, err
		}
		if found.Kind == Directory && found.UID == 0 && found.Mode&0o077 == 0 {
			return found, nil
		}
		name = fmt.Sprint("lost+found.", suffix)
	}
}

// Repair mends a problem that Check found, if it can without losing anything
// that is still there, and if the inode has not changed since.
func (f *FS) Repair(ctx context.Context, p Problem) (repaired bool, err error) {
	if p.Fault == LostRecords || p.Fault == BadRecord || p.Fault == HiddenEntry || p.Fault == DanglingExtent {
		return false, nil
	}
	if p.Fault == WrongProject {
		err := f.readopt(ctx, p.dir, DirEntry{Name: p.name, Ino: p.Ino})
		return err == nil, err
	}
	var found Attr
	if p.Fault == Unreachable {
		found, err = f.lostAndFound(ctx, Root)
		if err != nil {
			return false, err
		}
	}
	m := f.newMutation(f.begin(ctx, Caller{}), Caller{})
	err = m.run(func() error {
		n := schema.DecodeInode(p.Ino, m.Get(p.Ino.Key()))
		if repaired = n.Ctime == p.ctime; !repaired {
			return nil
		}
		if p.name != "" {
			if s := f.getSlot(m.Tx, p.dir, p.name); s.Ino == p.Ino {
				m.mendName(s, schema.Link{})
				n.LinkGeneration++
				if p.dir == p.Ino { // The inode is put as a whole below.
					n.EntriesMended(f.now())
				}
			}
		}
		switch p.Fault {
		case DanglingEntry:
			return nil
		case WrongLinks:
			n.Links = p.links
		case WrongKeptNames:
			if repaired = n.KeptNames == p.keptNames; !repaired {
				return nil
			}
			n.KeptNames = p.links
		case WrongParent:
			n.Parent = p.dir
		case Unreachable:
			name := fmt.Sprintf("%x", uint64(p.Ino))
			n.Parent, n.Name = found.Ino, []byte(name)
			n.Flags &^= schema.Removed | schema.Nameless
			n.MarkLinked()
			m.mendName(f.getSlot(m.Tx, found.Ino, name), n.Link())
		}
		m.Put(p.Ino.Key(), n.Encode())
		return nil
	})
	return repaired && err == nil, err
}
