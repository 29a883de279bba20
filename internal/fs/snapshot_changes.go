package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"shoal/internal/fs/marks"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// Changes are what turns the tree of one snapshot into that of another, by inode. So a renamed directory is two
// names, whatever is below it. They are found by reading where the change marks say: see package marks.
//
// To follow them, keep a set of inodes, and for each directory its entries. Apply the pages in any order, but forget what
// was known before of each inode that IsNew. What the top then leads to is the second tree. The rest is garbage: nothing
// is said of the contents of a directory that has gone, and if one of those comes back, it is new.
type Changes struct {
	f        *FS
	from, to *pastTree
	spans    []marks.Span
	// lost has the files that lose a name, once that has been asked for.
	lost map[Ino]bool
}

// A NameChange says that a name in a directory of the second tree means something else than in the first. 0 is nothing.
// A rename is two of these, and a hard link is one whose inode has another name.
type NameChange struct {
	Dir           Ino
	Name          string
	Before, After Ino
}

// An InodeChange is an inode as it is in the second snapshot. One may be told of several times.
type InodeChange struct {
	Attr
	// IsNew says that all of it is to be read. It is set for every inode that the first tree lacks, and may be for one
	// with several names. If it is not set, the inode belongs to the project, but need not be in either tree.
	IsNew bool
	// Written has, in order, all the bytes that may read otherwise than before, or have become holes, unless IsNew.
	Written []ByteRange

	before, after schema.Inode
	// otherRecordsDiffer is for its blob, and for chunks beyond its end.
	otherRecordsDiffer bool
}

// A ByteRange is the bytes in [From, To).
type ByteRange struct{ From, To int64 }

// A ChangePage is some of the changes.
type ChangePage struct {
	Names  []NameChange
	Inodes []InodeChange
	// Next leads to the rest, unless End is set.
	Next ChangeCursor
	End  bool
}

// A ChangeCursor says what is left to do. The zero cursor is the start. It can be stored as JSON,
// and is good in any session for as long as both snapshots exist.
type ChangeCursor struct {
	// Ino is the first inode whose marks have yet to be followed.
	Ino Ino `json:"ino"`
	// Lanes is a stack of entries to compare.
	Lanes []laneRange `json:"lanes,omitempty"`
	// Foreign are changed files of other projects, or of none, which may have names in this one.
	Foreign []Ino `json:"foreign,omitempty"`
}

// A laneRange is the lanes from First to Last of a directory.
type laneRange struct {
	Dir    Ino  `json:"dir"`
	First  int  `json:"first"`
	Last   int  `json:"last"`
	IsWide bool `json:"wide,omitempty"`
	IsNew  bool `json:"new,omitempty"`
}

// Marker returns the session's part in the change marks.
func (f *FS) Marker() *marks.Marker { return f.marker }

func (f *FS) sweepMarks(ctx context.Context, records []txn.Record) error {
	keys, err := f.marker.Needless(ctx, records)
	return cmp.Or(err, f.deleteAll(ctx, keys))
}

// OpenChanges compares two of a project's snapshots, in either order. If fromName is empty, the first tree is
// nothing at all. If the earlier has no marks, the inodes of the whole cluster are read. It checks no permissions.
func (f *FS) OpenChanges(ctx context.Context, top Ino, fromName, toName string) (*Changes, error) {
	from, fromErr := f.readSnapshot(ctx, top, fromName)
	to, toErr := f.readSnapshot(ctx, top, toName)
	if (from.ID == 0 && fromName != "") || to.ID == 0 {
		return nil, cmp.Or(fromErr, toErr, ErrNoSnapshot)
	}
	c, err := f.changesByMarks(ctx, from, to)
	if errors.Is(err, errUnmarked) {
		c.spans, err = []marks.Span{marks.Everything}, nil
	}
	return c, err
}

var errUnmarked = errors.New("the changes between the snapshots have not been marked")

func (f *FS) changesByMarks(ctx context.Context, from, to Snapshot) (*Changes, error) {
	c := &Changes{f: f, from: f.newPastTree(from), to: f.newPastTree(to)}
	if from.ID == 0 {
		return c, nil
	}
	earlier, later := from, to
	if earlier.Cut > later.Cut {
		earlier, later = later, earlier
	}
	if !earlier.IsMarked {
		return c, errUnmarked
	}
	var err error
	c.spans, err = f.marker.Between(ctx, to.Project, earlier.Cut, later.Cut)
	if err = translate(err); errors.Is(err, ErrDamaged) {
		return c, errUnmarked
	}
	return c, err
}

// From returns the first snapshot, whose ID is 0 if there is none.
func (c *Changes) From() Snapshot { return c.from.Snapshot }

// To returns the second snapshot.
func (c *Changes) To() Snapshot { return c.to.Snapshot }

// Next returns a page, which may be empty. It fails with ErrStale if either snapshot has been deleted.
// It must not be called concurrently.
func (c *Changes) Next(ctx context.Context, at ChangeCursor) (ChangePage, error) {
	page, err := c.next(ctx, at)
	if err = cmp.Or(c.Confirm(ctx), translate(err)); err != nil {
		return ChangePage{}, err
	}
	return page, nil
}

// Each visits all the pages.
func (c *Changes) Each(ctx context.Context, visit func(ChangePage) error) (err error) {
	for page := (ChangePage{}); !page.End && err == nil; {
		if page, err = c.Next(ctx, page.Next); err == nil {
			err = visit(page)
		}
	}
	return err
}

// Confirm fails with ErrStale if either snapshot has been deleted.
func (c *Changes) Confirm(ctx context.Context) error {
	if c.from.ID == 0 {
		return c.f.requireUndeleted(ctx, c.to.Snapshot)
	}
	return cmp.Or(c.f.requireUndeleted(ctx, c.from.Snapshot), c.f.requireUndeleted(ctx, c.to.Snapshot))
}

func (c *Changes) next(ctx context.Context, at ChangeCursor) (page ChangePage, err error) {
	page.Next = ChangeCursor{at.Ino, slices.Clone(at.Lanes), slices.Clone(at.Foreign)}
	switch {
	case c.from.ID == 0 && at.Ino == 0:
		page.Next.Ino = 1
		err = c.admit(ctx, &page, []Ino{c.to.Project})
	case len(at.Lanes) > 0:
		if err = c.compareLanes(ctx, &page); err == nil {
			err = c.admit(ctx, &page, gainersOf(page.Names))
		}
	case len(c.spansFrom(at.Ino)) > 0:
		err = c.followMarks(ctx, &page, []*pastTree{c.from, c.to})
	default:
		err = c.compareForeign(ctx, &page)
		page.End = true
	}
	return page, err
}

// gainersOf returns, in order, the inodes that gain names.
func gainersOf(names []NameChange) (inos []Ino) {
	for _, n := range names {
		if n.After != 0 {
			inos = append(inos, n.After)
		}
	}
	slices.Sort(inos)
	return slices.Compact(inos)
}

// admit adds to a page those of some inodes of the second tree that are new.
func (c *Changes) admit(ctx context.Context, page *ChangePage, inos []Ino) error {
	wasThere, err := c.findInFirstTree(ctx, inos)
	if err != nil {
		return err
	}
	inos = slices.DeleteFunc(inos, func(ino Ino) bool { return wasThere[ino] })
	inodes, err := c.to.readInodes(ctx, inos)
	if err != nil {
		return err
	}
	for i, n := range inodes {
		if !n.Exists() {
			return dangling(inos[i])
		}
		page.Inodes = append(page.Inodes, InodeChange{Attr: n.AttrAt(c.to.Created), IsNew: true, after: n})
		if n.Kind == Directory {
			page.Next.Lanes = append(page.Next.Lanes, laneRange{Dir: n.Ino, Last: lanes - 1, IsWide: n.Layout == schema.Wide, IsNew: true})
		}
	}
	return nil
}

// findInFirstTree takes inodes that gain names. It may miss a file whose hint is useless, and that loses no name.
func (c *Changes) findInFirstTree(ctx context.Context, inos []Ino) (map[Ino]bool, error) {
	found := map[Ino]bool{}
	if c.from.ID == 0 {
		return found, nil
	}
	inodes, err := c.from.readInodes(ctx, inos)
	if err != nil {
		return nil, err
	}
	inodes = slices.DeleteFunc(inodes, func(n schema.Inode) bool { return !n.MayBeNamedIn(c.from.Project) })
	names, err := c.from.followHints(ctx, inodes)
	if err != nil {
		return nil, err
	}
	for _, n := range inodes {
		dir := n.Ino
		if n.Kind != Directory {
			dir = names[n.Ino].Dir
		}
		if found[n.Ino], err = c.from.has(ctx, dir); err != nil {
			return nil, err
		}
		hasNoOtherName := n.Kind == Directory || n.Is(schema.Unclaimed) || (dir != 0 && n.Links == 1)
		if found[n.Ino] || hasNoOtherName {
			continue
		}
		if found[n.Ino], err = c.losesName(ctx, n.Ino); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// losesName reports whether a file loses a name in a directory of the first tree. The first call reads all that is marked.
func (c *Changes) losesName(ctx context.Context, file Ino) (bool, error) {
	if c.lost != nil {
		return c.lost[file], nil
	}
	lost := map[Ino]bool{}
	for at := (ChangeCursor{}); len(at.Lanes) > 0 || len(c.spansFrom(at.Ino)) > 0; {
		page := ChangePage{Next: at}
		var err error
		if len(at.Lanes) > 0 {
			err = c.compareLanes(ctx, &page)
		} else {
			err = c.followMarks(ctx, &page, []*pastTree{c.from})
		}
		if err != nil {
			return false, err
		}
		for _, n := range page.Names {
			lost[n.Before] = true
		}
		at = page.Next
	}
	c.lost = lost
	return lost[file], nil
}

// compareForeign is the last step. It walks the second tree, so that nothing is told of a file that is not the project's business.
func (c *Changes) compareForeign(ctx context.Context, page *ChangePage) error {
	names, err := c.to.searchFor(ctx, page.Next.Foreign)
	if err != nil {
		return err
	}
	for _, ino := range page.Next.Foreign {
		if len(names[ino]) == 0 {
			continue
		}
		found, err := c.compareInodes(ctx, []marks.Span{marks.Whole(ino, ino)})
		if err != nil {
			return err
		}
		page.Inodes = append(page.Inodes, found.files...)
	}
	page.Next.Foreign = nil
	return nil
}
