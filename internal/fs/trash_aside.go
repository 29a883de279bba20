package fs

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"shoal/internal/fs/schema"
)

// An asideTree is a removed tree of which a part was put back under another name, since its own
// had been taken. The rest is in the trash under that name too. A restore of its former path
// first moves the live part there, and then restores the rest beside that.
type asideTree struct {
	// path is where its top is now, and former where that was.
	path, former string
	removedAt    Time
	// wanted is the path that is being restored, which is former or lies below it.
	wanted string
	// parent holds its top under both names.
	parent Ino
	// emptied are its directories whose contents go into others, each after those below it.
	emptied []schema.NameIn
}

// ErrPutBackAside refuses the restore of such a tree to its former path, if others might see it there, or if that part has gone.
var ErrPutBackAside = errors.New("a part of the tree was put back under another name")

// findPutBackAside returns nil unless such a tree is what was last deleted at top.
func findPutBackAside(items []TrashItem, top string, o RestoreOptions) *asideTree {
	var member *TrashItem
	var latestHere, lastLossHere Time
	for i, item := range items {
		switch {
		case item.expired || (o.Before != 0 && item.Deleted >= o.Before):
		case isWithin(item.Path, top):
			lastLossHere = max(lastLossHere, item.Deleted)
			if item.withTree || item.Path == top {
				latestHere = max(latestHere, item.Deleted)
			}
		case item.withTree && isWithin(formerPath(item.Path), top) && (member == nil || item.Deleted > member.Deleted):
			member = &items[i]
		}
	}
	// The two times are the same if a restore has moved some of the tree, and was interrupted.
	if member == nil || member.Deleted < latestHere || member.Deleted < o.Since {
		return nil
	}
	end := asideSuffixes.FindStringIndex(member.Path)[1]
	path := strings.TrimSuffix(member.Path[:end], "/")
	t := &asideTree{path: path, former: formerPath(path), removedAt: member.Deleted, wanted: top}
	if lastLossHere > t.removedAt && t.hasBeenRestored(items) {
		return nil
	}
	return t
}

// hasBeenRestored reports whether the tree's top has been emptied and removed, as a restore leaves it.
// All that is then left of a removal in it are whole trees, which had been removed by themselves.
func (t *asideTree) hasBeenRestored(items []TrashItem) (isEmptied bool) {
	hasOwnTop := map[Time]bool{}
	for _, item := range items { // A tree's top comes before the rest of it.
		switch {
		case !isWithin(item.Path, t.path):
		case item.Path == t.path && !item.withTree:
			isEmptied = true
		case item.isTreeTop && item.Path != t.path:
			hasOwnTop[item.Deleted] = true
		case item.withTree && !hasOwnTop[item.Deleted]:
			return false
		}
	}
	return isEmptied
}

// membersAmong returns the items that went with the tree, under their former paths,
// and those that have been deleted at the wanted path since.
func (t *asideTree) membersAmong(items []TrashItem) (members []TrashItem) {
	for _, item := range items {
		isLater := item.Deleted > t.removedAt && overlap(item.Path, t.wanted)
		if isWithin(item.Path, t.path) {
			item.Path = t.former + item.Path[len(t.path):]
		}
		if isLater || (item.withTree && item.Deleted == t.removedAt) {
			members = append(members, item)
		}
	}
	slices.SortFunc(members, byPathAndAge)
	return members
}

func lastName(path string) string { return path[strings.LastIndexByte(path, '/')+1:] }

// mayTakeIn reports whether the contents of dir may go into other, which has its former name in parent.
// A new bucket may be public, whatever its mode.
func mayTakeIn(parent Ino, other, dir Attr) bool {
	return parent != Root && admitsTheSame(other, dir) && other.Project == dir.Project
}

// mayRejoin finds the tree's top, and fails with ErrPutBackAside if that cannot go back.
func (r *restorer) mayRejoin(t *asideTree) error {
	instead := t.path + strings.TrimPrefix(t.wanted, t.former)
	refusal := fmt.Errorf("%w, and what has its old name cannot take it in: restore %q", ErrPutBackAside, instead)
	hasGone := fmt.Errorf("%w, and has been removed there: restore %q first", ErrPutBackAside, instead)
	found, err := r.f.Find(r.ctx, Caller{}, t.path)
	if err != nil {
		return cmp.Or(ignoring(err, ErrNotFound, ErrNotDir, ErrStale), hasGone)
	}
	top, err := r.f.readInode(r.ctx, found.Ino)
	if err != nil || top.Kind != Directory {
		return cmp.Or(err, refusal)
	}
	t.parent = top.Parent
	other, _, err := r.f.Lookup(r.ctx, Caller{}, t.parent, lastName(t.former))
	if err == nil && !mayTakeIn(t.parent, other, found) {
		return refusal
	}
	return ignoring(err, ErrNotFound)
}

// rejoin moves the wanted part of what is live to its former path.
func (r *restorer) rejoin(t *asideTree, replace bool) error {
	return r.moveBack(t, schema.NameIn{Dir: t.parent, Name: lastName(t.path)}, t.parent, t.former, replace)
}

// moveBack moves an entry into dir, where its path is to be the given one. If it is a directory and its
// name is taken by one like it, its entries are moved instead, and its part of the trash is sent there too.
func (r *restorer) moveBack(t *asideTree, from schema.NameIn, dir Ino, path string, replace bool) error {
	f, name := r.f, lastName(path)
	moving, _, err := f.Lookup(r.ctx, Caller{}, from.Dir, from.Name)
	if err != nil {
		return ignoring(err, ErrNotFound)
	}
	mayReplace := moving.Kind != Directory && (replace || path == t.wanted)
	_, _, err = f.Rename(r.ctx, Caller{NeverReplaces: !mayReplace}, from.Dir, from.Name, dir, name)
	if !errors.Is(err, ErrExists) && !errors.Is(err, ErrIsDir) {
		return ignoring(err, ErrNotFound) // The rename of an interrupted restore may only now have taken effect.
	}
	other, _, err := f.Lookup(r.ctx, Caller{}, dir, name)
	if ignoring(err, ErrNotFound) != nil || other.Ino == moving.Ino {
		return err
	}
	if !mayTakeIn(dir, other, moving) {
		r.homes[moving.Ino] = 0
		r.done.Skipped = append(r.done.Skipped, path)
		return nil
	}
	r.homes[moving.Ino] = other.Ino
	var cookie uint64
	for page := (DirPage{}); !page.End; {
		if page, err = f.readDir(r.ctx, Caller{}, moving.Ino, cookie, walkPage); err != nil {
			return err
		}
		for _, e := range page.Entries {
			cookie = e.Cookie
			below := path + "/" + e.Name
			if !overlap(below, t.wanted) {
				continue
			}
			if err := r.moveBack(t, schema.NameIn{Dir: moving.Ino, Name: e.Name}, other.Ino, below, replace); err != nil {
				return err
			}
		}
	}
	if isWithin(path, t.wanted) {
		t.emptied = append(t.emptied, from)
	}
	return nil
}

// removeEmptied comes last, since a restore that is run again needs those directories.
func (r *restorer) removeEmptied(t *asideTree) error {
	if len(r.done.Skipped) > 0 {
		return nil
	}
	for _, e := range t.emptied {
		_, err := r.f.Rmdir(r.ctx, Caller{}, e.Dir, e.Name)
		if err = ignoring(err, ErrNotEmpty, ErrNotFound, ErrNotDir, ErrStale); err != nil {
			return err
		}
	}
	return nil
}
