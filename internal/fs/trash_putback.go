package fs

// A restore puts back each item that it has chosen by itself, after the directories that the item needs.

import (
	"cmp"
	"context"
	"errors"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// home returns the directory into which the former contents of dir go, or 0 if there is
// none. If dir is in the trash, it is restored first.
func (r *restorer) home(dir Ino) (home Ino, err error) {
	if home, known := r.homes[dir]; known {
		return home, nil
	}
	if item := r.trashedDirs[dir]; item != nil {
		if home, err = r.home(item.parent); err == nil {
			home, err = r.restore(item, home, false)
		}
	} else {
		home, err = r.liveHome(dir)
	}
	r.homes[dir] = home
	return home, err
}

func (r *restorer) liveHome(dir Ino) (Ino, error) {
	_, err := r.f.readInode(r.ctx, dir)
	if errors.Is(err, ErrStale) {
		found, err := r.f.lostAndFound(r.ctx, Root)
		return found.Ino, err
	}
	return dir, err
}

// errNameHasMoved ends a restore whose file has come back, got another name and lost them all, since it was listed.
var errNameHasMoved = errors.New("another restore has changed the names of a file that had hard links")

// restore puts an item into dir. It returns what then stands for it there, or 0.
func (r *restorer) restore(item *TrashItem, dir Ino, replace bool) (Ino, error) {
	n, err := r.f.readUndeleted(r.ctx, item.Ino)
	name, size := lastName(item.Path), item.Size
	switch {
	case err != nil:
	case item.isKey():
		err = r.f.restoreKey(r.ctx, item.Ino)
	case item.hiddenName != "" && n.HasFormerName() && !n.Is(schema.Removed):
		if err = r.unhide(item, dir); errors.Is(err, ErrNotFound) {
			item.hiddenName = "" // It has gone to the trash, or been restored, just now.
			return r.restore(item, dir, replace)
		}
	case !n.Is(schema.Removed):
		return item.Ino, nil // Another restore has taken it.
	case n.Is(schema.Nameless):
		return 0, errNameHasMoved
	case dir == 0 || !n.Is(schema.Trashed):
		err = ErrExists
	case n.StandsFor != 0:
		size, err = r.f.restoreName(r.ctx, &n, dir, replace)
	default:
		n.SetFlag(schema.Marked, n.Is(schema.Marked) || (n.Is(schema.WasMarked) && item.isChosen && r.wantsKey(item)))
		// The rest of its tree is still in the trash, as if this had been put back: see withoutEarlierLosses.
		n.SetFlag(schema.InRemovedTree, n.Kind == Directory && item.withTree && !item.isChosen)
		err = r.f.relink(r.ctx, &n, dir, name, replace, nil)
	}
	if errors.Is(err, ErrStale) || errors.Is(err, ErrExists) {
		current, again := r.f.readUndeleted(r.ctx, item.Ino)
		if errors.Is(again, ErrStale) && !r.f.isLinkedAgain(r.ctx, item, dir) {
			r.mu.Lock()
			r.done.MayBeIncomplete = true
			r.mu.Unlock()
		}
		if again != nil {
			return 0, ignoring(again, ErrStale) // It has been purged since it was listed, or its name restored.
		}
		isStillHidden := item.hiddenName != "" && current.HasFormerName()
		if !current.Is(schema.Removed) && !item.isKey() && !isStillHidden {
			return item.Ino, nil // Another restore has taken it.
		}
	}
	if errors.Is(err, ErrExists) && item.Kind == Directory && !item.isKey() && dir != 0 && dir != Root {
		// The contents may go into the directory that has taken its name, but only if
		// that shows them to nobody who could not see them before. A new bucket may be public,
		// whatever its mode.
		other, _, lookupErr := r.f.Lookup(r.ctx, Caller{}, dir, name)
		// Nor may a project that was below it come to lie inside another.
		wouldNest := n.Is(schema.WasAboveTrash) && !n.IsProjectTop() && other.Project != 0 && other.Project != n.Project
		if lookupErr == nil && !wouldNest && admitsTheSame(other, n.Attr) {
			return other.Ino, nil
		}
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case errors.Is(err, errUnlinkable):
		r.done.Unlinkable = append(r.done.Unlinkable, item.Path)
		return 0, nil
	case errors.Is(err, ErrStale) && item.isKey():
		r.done.MayBeIncomplete = true // No other run could find it.
		return 0, nil
	case errors.Is(err, ErrStale):
		r.hasLostDirectory = true
		return 0, nil
	case err != nil:
		r.done.Skipped = append(r.done.Skipped, item.Path)
		return 0, ignoring(err, ErrExists)
	case item.Kind == Directory:
		r.done.Directories++
	default:
		r.done.Files++
		r.done.Bytes += size
	}
	return item.Ino, nil
}

func (r *restorer) unhide(item *TrashItem, dir Ino) error {
	if dir == 0 {
		return ErrExists
	}
	_, _, err := r.f.Rename(r.ctx, Caller{NeverReplaces: true}, item.parent, item.hiddenName, dir, lastName(item.Path))
	return err
}

// admitsTheSame reports whether other lets in the same users as dir, and lets no more of them write.
func admitsTheSame(other, dir Attr) bool {
	if other.Shared && !dir.Shared {
		return false // Everybody with a grant could replace the files there.
	}
	return other.Kind == Directory && dir.Kind == Directory && other.Mode == dir.Mode && other.UID == dir.UID && other.GID == dir.GID
}

// wantsKey reports whether a chosen directory is to be a key again, as it was before that was deleted.
func (r *restorer) wantsKey(item *TrashItem) bool {
	wasWanted := r.oldestKey != 0 && item.keyDeleted >= r.oldestKey
	return wasWanted || (item.keyDeleted != 0 && !item.keyExpired && item.keyDeleted >= r.since)
}

// isLinkedAgain reports whether the file of an item has that name again in dir.
func (f *FS) isLinkedAgain(ctx context.Context, item *TrashItem, dir Ino) bool {
	if dir == 0 {
		return false
	}
	found, _, err := f.Lookup(ctx, Caller{}, dir, lastName(item.Path))
	return err == nil && found.Ino == cmp.Or(item.standsFor, item.Ino)
}

var (
	errUnlinkable  = errors.New("the file cannot be given another name there")
	errFileChanges = errors.New("the file has been deleted or restored meanwhile")
)

// restoreName gives a file back a kept name, and returns the file's length.
func (f *FS) restoreName(ctx context.Context, kept *schema.Inode, dir Ino, replace bool) (int64, error) {
	for {
		file, err := f.readUndeleted(ctx, kept.StandsFor)
		if errors.Is(err, ErrStale) {
			_, err = f.readInode(ctx, kept.Ino) // The name may have been purged, and have taken the file along.
			err = cmp.Or(err, errUnlinkable)
		}
		if err != nil {
			return 0, err
		}
		err = f.relink(ctx, &file, dir, string(kept.Name), replace, func(tx *txn.Tx) error {
			name := schema.DecodeInode(kept.Ino, tx.Get(kept.Ino.Key()))
			if !name.Exists() {
				return ErrStale
			}
			if current := schema.DecodeInode(file.Ino, tx.Get(file.Ino.Key())); !current.IsPlacedAs(&file) {
				return errFileChanges
			}
			if file.Is(schema.Trashed) && !file.Is(schema.Nameless) {
				f.keepName(tx, &file) // See trash_takeover.go.
			}
			editInode(tx, file.Ino, func(n *schema.Inode) error {
				n.Flags &^= schema.Nameless
				return nil
			})
			f.dropKeptName(tx, &name, new(purging))
			return nil
		})
		if !errors.Is(err, errFileChanges) {
			used := file.Usage()
			return max(used.Bytes, used.TrashBytes), err
		}
	}
}

// relink gives a name to an inode, usually a removed one, that is still as past shows it. With replace, it
// takes the place of a file, if that can go to the trash. also, if not nil, adds to the transaction.
func (f *FS) relink(ctx context.Context, past *schema.Inode, dir Ino, name string, replace bool, also func(*txn.Tx) error) error {
	ctx = f.begin(ctx, Caller{})
	var c Caller
	if past.Is(schema.RemovedTreeTop) {
		// Leftovers go back even into a tree that has been removed around them, which then spares them.
		c.removal = new(removal)
	}
	m := f.newMutation(ctx, c)
	return m.run(func() error {
		s, err := m.openWithoutID(dir, name)
		if err != nil {
			return err
		}
		s.isRegained = true
		if s.Ino == past.Ino && !past.Is(schema.Removed) {
			return also(m.Tx) // It has been linked there again.
		}
		if name == SnapshotsName && s.parent.IsProjectTop() {
			if hidden, err := f.Snapshots(ctx, dir); err != nil || len(hidden) > 0 {
				return cmp.Or(err, ErrExists) // They have the name now.
			}
		}
		if s.Ino != 0 {
			mayReplace := replace && s.Kind != Directory && past.Kind != Directory
			if !mayReplace {
				return ErrExists
			}
			if isKept, err := m.unlinkToTrash(s); !isKept {
				return cmp.Or(err, ErrExists)
			}
		}
		if also != nil {
			if err := also(m.Tx); err != nil {
				return err
			}
		}
		id := s.parent.Project
		mayCross := past.Is(schema.HasForeignNames) && id != 0
		if mayCross {
			f.noteForeignName(m.Tx, past.Ino, schema.NameIn{Dir: dir, Name: name})
		}
		editInode(m.Tx, past.Ino, func(n *schema.Inode) error {
			if !n.IsPlacedAs(past) {
				return ErrStale
			}
			if !n.Is(schema.Removed) {
				if n.Project == 0 && id != 0 && n.Is(schema.HasLeftProject) {
					n.Project, n.NamesOutside = id, n.Links
					n.Flags &^= schema.HasLeftProject
				}
				if (n.Project != id && !mayCross) || n.Links >= MaxLinks {
					return errUnlinkable
				}
				n.Links++
				if n.Project != id && n.Project != 0 {
					n.NamesOutside++
				}
			}
			if n.Is(schema.Removed) && !n.IsProjectTop() && n.Project != id {
				if n.Is(schema.RemovedTreeTop) {
					return ErrCrossProject // What is below it must be adopted first.
				}
				n.Project = id
			}
			if n.Is(schema.Trashed) {
				n.Flags |= past.Flags & schema.Marked
				n.SetFlag(schema.InRemovedTree, past.Is(schema.InRemovedTree))
				n.Flags &^= schema.MayBeRemoved
			}
			if n.Is(schema.Removed) {
				n.Changed(f.now())
			} else {
				f.namesChanged(c, n)
			}
			if n.Is(schema.Marked) || !n.Is(schema.KeyInTrash) {
				n.Flags &^= schema.WasMarked | schema.KeyInTrash
			}
			n.Flags &^= schema.Removed | schema.RemovedWithTree | schema.WasTreeTop
			n.SetFlag(schema.WasTreeTop, past.Is(schema.RemovedTreeTop) || (past.Is(schema.WasTreeTop) && past.Is(schema.InRemovedTree)))
			n.Parent, n.Name, n.Dying = dir, []byte(name), 0
			n.MarkLinked()
			f.hintAtName(n, dir, name)
			return nil
		})
		m.setName(s, schema.Entry{Link: past.Link()})
		return nil
	})
}
