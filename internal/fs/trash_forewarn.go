package fs

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A front-end may be paused once it has claimed the top of a tree, and commit the removal much later.
// A client that has given the removal up must not make a name in the tree meanwhile, by a handle that
// leads past the top. So before its claim, the removal sees to it that such a change climbs, and
// meets the claim or the removed top. It sets MayBeRemoved, which by itself refuses nothing:
//
//   - on each directory of the tree, as far as there is time, and
//   - if that was not all of them, on the drop box of its project. Every change that adds a name
//     by a handle watches that. Upkeep takes it off once the project has no removed tree.

// maxForewarning is how much of its youth a removal spends on the directories.
const maxForewarning = 50 * time.Millisecond

// A forewarning is how far one removal has got with that.
type forewarning struct{ hasBegun, hasFlaggedAll bool }

// forewarn returns a prerequisite unless tx may claim top, which is in the given project.
func (f *FS) forewarn(ctx context.Context, tx *txn.Tx, w *forewarning, top, project Ino) error {
	if w.hasFlaggedAll || !watchInode(tx, top, nil).MayHaveSubdirs() {
		return nil
	}
	if !w.hasBegun {
		return prerequisite(func() error {
			w.hasBegun, w.hasFlaggedAll = true, f.flagDirectories(ctx, top)
			return nil
		})
	}
	box := watchDropBox(tx, project)
	if !box.Exists() || (box.Is(schema.MayBeRemoved) && box.Dying == 0) {
		return nil
	}
	return prerequisite(func() error {
		return f.rewriteInode(ctx, box.Ino, func(n *schema.Inode) error {
			n.Flags |= schema.MayBeRemoved
			n.Dying = 0
			return nil
		})
	})
}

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
		err := f.rewriteInode(ctx, dir.Ino, func(n *schema.Inode) error {
			n.Flags |= schema.MayBeRemoved
			descends = n.MayHaveSubdirs()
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
func watchDropBox(tx *txn.Tx, project Ino) *schema.Inode {
	if project == 0 {
		return new(schema.Inode)
	}
	// A project's drop box never changes, but a hint may be older than the project.
	box := schema.DecodeInode(project, tx.Peek(project.Key())).DropBox
	if box == 0 {
		box = watchInode(tx, project, nil).DropBox
	}
	if box == 0 {
		return new(schema.Inode)
	}
	return watchInode(tx, box, func(past, current *schema.Inode) bool { return past.Dying == current.Dying })
}

// refuseIfForewarned is asked by a change that puts a name into a directory which its client knows by a handle.
func refuseIfForewarned(tx *txn.Tx, dir *schema.Inode) error {
	// A project's top, and a directory just below that, can only be the top of a removed tree.
	isBelowATop := !dir.IsProjectTop() && dir.Parent != dir.Project
	if isBelowATop && watchDropBox(tx, dir.Project).Is(schema.MayBeRemoved) && isInRemovedTree(tx, dir.Ino) {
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
	box, err := f.readInode(ctx, top.DropBox)
	if err != nil || !box.Is(schema.MayBeRemoved) {
		return ignoring(err, ErrStale)
	}
	// A removal that claims its tree after the search below must first take this mark off.
	mark := f.session.Random() | 1
	err = f.rewriteInode(ctx, box.Ino, func(n *schema.Inode) error {
		n.Dying = mark
		return nil
	})
	if err != nil {
		return err
	}
	trees, err := f.removedTreeTops(ctx)
	if err != nil {
		return err
	}
	isNeeded := slices.ContainsFunc(trees, func(tree schema.Inode) bool { return tree.Project == project })
	return f.rewriteInode(ctx, box.Ino, func(n *schema.Inode) error {
		if n.Dying == mark {
			n.SetFlag(schema.MayBeRemoved, isNeeded)
			n.Dying = 0
		}
		return nil
	})
}
