package fs

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/txn"
)

// A front-end may be paused once it has claimed the top of a tree, and commit the removal much later.
// A client that has given the removal up must not make a name in the tree meanwhile, by a handle that
// leads past the top. So before its claim, the removal sees to it that such a change climbs, and
// meets the claim or the removed top. It sets mayBeRemoved, which by itself refuses nothing:
//
//   - on each directory of the tree, as far as there is time, and
//   - if that was not all of them, on the drop box of its project. Every change that adds a name
//     by a handle watches that. Upkeep takes it off once the project has no removed tree.

// maxForewarning is how much of its youth a removal spends on the directories.
const maxForewarning = 50 * time.Millisecond

// A forewarning is how far one removal has got with that.
type forewarning struct{ hasBegun, hasFlaggedAll bool }

// forewarn returns a chore unless tx may claim top, which is in the given project.
func (f *FS) forewarn(ctx context.Context, tx *txn.Tx, w *forewarning, top, project Ino) error {
	if w.hasFlaggedAll || !watchInode(tx, top, nil).mayHaveSubdirs() {
		return nil
	}
	if !w.hasBegun {
		return chore(func() error {
			w.hasBegun, w.hasFlaggedAll = true, f.flagDirectories(ctx, top)
			return nil
		})
	}
	box := watchDropBox(tx, project)
	if !box.exists() || (box.is(mayBeRemoved) && box.dying == 0) {
		return nil
	}
	return chore(func() error {
		return f.rewriteInode(ctx, box.Ino, func(n *inode) error {
			n.flags |= mayBeRemoved
			n.dying = 0
			return nil
		})
	})
}

func (n *inode) mayHaveSubdirs() bool { return n.is(uncounted) || n.Links > 2 }

// flagDirectories reports whether it has flagged all that are below top.
func (f *FS) flagDirectories(ctx context.Context, top Ino) bool {
	ctx = txn.WithoutRequest(ctx)
	inTime, cancel := context.WithTimeout(ctx, maxForewarning)
	defer cancel()
	w := f.newWalker(ctx, Caller{})
	w.files = func(Ino, []DirEntry) error { return inTime.Err() }
	w.enter = func(_ Ino, dir DirEntry) (descends bool, _ error) {
		if inTime.Err() != nil {
			return false, inTime.Err()
		}
		err := f.rewriteInode(ctx, dir.Ino, func(n *inode) error {
			n.flags |= mayBeRemoved
			descends = n.mayHaveSubdirs()
			return nil
		})
		return descends && err == nil, ignoring(err, ErrStale)
	}
	w.tooDeep = func(Ino) error { return errTooDeep }
	// A slow swap is left to finish by itself.
	var isComplete atomic.Bool
	go func() {
		defer cancel()
		isComplete.Store(w.walk(top) == nil)
	}()
	<-inTime.Done()
	return isComplete.Load()
}

// watchDropBox returns an inode that does not exist if project is 0.
func watchDropBox(tx *txn.Tx, project Ino) *inode {
	if project == 0 {
		return new(inode)
	}
	// A project's drop box never changes, but a hint may be older than the project.
	box := decodeInode(project, tx.Peek(project.key())).dropBox
	if box == 0 {
		box = watchInode(tx, project, nil).dropBox
	}
	if box == 0 {
		return new(inode)
	}
	return watchInode(tx, box, func(past, current *inode) bool { return past.dying == current.dying })
}

// openDirToAdd is openDir for a change that puts a name into a directory which its client knows by a handle.
func (f *FS) openDirToAdd(tx *txn.Tx, c Caller, dir Ino, d *dirChange) error {
	if err := f.openDir(tx, c, dir, d); err != nil {
		return err
	}
	// A project's top, and a directory just below that, can only be the top of a removed tree.
	isBelowATop := !d.isProjectTop() && d.parent != d.Project
	if isBelowATop && watchDropBox(tx, d.Project).is(mayBeRemoved) && isInRemovedTree(tx, dir) {
		return ErrStale
	}
	return nil
}

// EndForewarning takes the flag off a project's drop box, unless a removal may still need it.
func (f *FS) EndForewarning(ctx context.Context, project Ino) error {
	top, err := f.readInode(ctx, project)
	if err != nil {
		return ignoring(err, ErrStale)
	}
	box, err := f.readInode(ctx, top.dropBox)
	if err != nil || !box.is(mayBeRemoved) {
		return ignoring(err, ErrStale)
	}
	// A removal that claims its tree after the search below must first take this mark off.
	mark := f.session.Random() | 1
	err = f.rewriteInode(ctx, box.Ino, func(n *inode) error {
		n.dying = mark
		return nil
	})
	if err != nil {
		return err
	}
	trees, err := f.detachedTops(ctx)
	if err != nil {
		return err
	}
	isNeeded := slices.ContainsFunc(trees, func(tree inode) bool { return tree.Project == project })
	return f.rewriteInode(ctx, box.Ino, func(n *inode) error {
		if n.dying == mark {
			n.setFlag(mayBeRemoved, isNeeded)
			n.dying = 0
		}
		return nil
	})
}
