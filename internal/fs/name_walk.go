package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
)

const (
	// maxWalkers bounds the directories that a walk reads at once.
	maxWalkers = 16
	// walkPage and maxWalkDepth bound the memory of each.
	walkPage     = 512
	maxWalkDepth = maxAncestors
	// maxChangesPerWalker bounds the files of one directory that are changed at once.
	maxChangesPerWalker = 32
)

var errTooDeep = fmt.Errorf("%w: directories are nested more than %d deep", ErrNameTooLong, maxWalkDepth)

// A walker visits what is below a directory. It is no snapshot, and its functions are
// called from several goroutines.
type walker struct {
	f   *FS
	ctx context.Context
	c   Caller // who lists the directories
	// enter says whether to go into a subdirectory, and leave follows if it was entered.
	enter func(parent Ino, dir DirEntry) (bool, error)
	leave func(parent Ino, dir DirEntry) error
	// files is given some of the entries of dir that are not directories.
	files func(dir Ino, files []DirEntry) error
	// unlisted is told why a directory could not be listed. If it returns nil, the walk goes on.
	unlisted func(error) error
	// tooDeep, if not nil, is told instead of a directory that lies below maxWalkDepth.
	tooDeep func(dir Ino) error

	helpers chan struct{} // a semaphore
}

// newWalker returns a walker that goes everywhere, and does nothing.
func (f *FS) newWalker(ctx context.Context, c Caller) *walker {
	return &walker{
		f: f, ctx: ctx, c: c, helpers: make(chan struct{}, maxWalkers-1),
		enter:    func(Ino, DirEntry) (bool, error) { return true, nil },
		leave:    func(Ino, DirEntry) error { return nil },
		files:    func(Ino, []DirEntry) error { return nil },
		unlisted: func(err error) error { return ignoring(err, ErrStale) },
	}
}

func (w *walker) walk(top Ino) error { return w.walkAt(top, 0) }

func (w *walker) walkAt(dir Ino, depth int) error {
	if depth > maxWalkDepth && w.tooDeep != nil {
		return w.tooDeep(dir)
	}
	if depth > maxWalkDepth {
		return w.unlisted(errTooDeep)
	}
	for cookie := uint64(0); ; {
		page, err := w.f.readDir(w.ctx, w.c, dir, cookie, walkPage)
		if err != nil {
			return w.unlisted(err)
		}
		if err := w.visit(dir, page.Entries, depth); err != nil || page.End {
			return err
		}
		cookie = page.Entries[len(page.Entries)-1].Cookie
	}
}

func (w *walker) visit(dir Ino, entries []DirEntry, depth int) error {
	isDirectory := func(e DirEntry) bool { return e.Kind == Directory }
	if files := slices.DeleteFunc(slices.Clone(entries), isDirectory); len(files) > 0 {
		if err := w.files(dir, files); err != nil {
			return err
		}
	}
	var helpers errgroup.Group
	var err error
	for _, e := range entries {
		if !isDirectory(e) || err != nil {
			continue
		}
		// To wait for a helper could be to wait for ever, since they all may be waiting too.
		select {
		case w.helpers <- struct{}{}:
			helpers.Go(func() error {
				defer func() { <-w.helpers }()
				return w.descend(dir, e, depth+1)
			})
		default:
			err = w.descend(dir, e, depth+1)
		}
	}
	return cmp.Or(helpers.Wait(), err)
}

func (w *walker) descend(parent Ino, dir DirEntry, depth int) error {
	if wanted, err := w.enter(parent, dir); err != nil || !wanted {
		return err
	}
	if err := w.walkAt(dir.Ino, depth); err != nil {
		return err
	}
	return w.leave(parent, dir)
}

// Find returns what is at a clean, absolute path. It follows no symbolic links.
func (f *FS) Find(ctx context.Context, c Caller, path string) (Attr, error) {
	found, err := f.GetAttr(ctx, Root)
	for name := range namesIn(path) {
		if err == nil {
			found, _, err = f.Lookup(ctx, c, found.Ino, name)
		}
	}
	return found, err
}

func namesIn(path string) iter.Seq[string] {
	return strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' })
}

// orphanage is where an inode is said to be if its directory no longer exists.
const orphanage = "/lost+found"

// maxSpeltPath is the length beyond which an atlas shortens a path. Any user can nest
// directories without end, and their whole paths add up to the square of their number.
const maxSpeltPath = 4096

// An atlas finds the paths of directories, even of those that have been removed. It
// is for one goroutine, and reads each directory once.
type atlas struct {
	f      *FS
	places map[Ino]place
	// parents has those of all the places that exist.
	parents map[Ino]Ino
	// putBack holds those that were in a removed tree, and are not in the trash.
	putBack map[Ino]bool
	// hidden holds those that a mount has removed, and keeps for a file that is still open.
	hidden []schema.Inode
}

// A place is where a directory is.
type place struct {
	// path is its own, or that of the first directory above it that is longer than maxSpeltPath.
	path string
	// below is how many levels it lies below that one.
	below int
	// tree is the top of the nearest tree that has been put back, at the directory or above it, or 0.
	tree Ino
}

func (p place) child(name string) place {
	if len(p.path) > maxSpeltPath {
		return place{p.path, p.below + 1, p.tree}
	}
	return place{path: p.path + "/" + name, tree: p.tree}
}

func (f *FS) newAtlas() *atlas {
	return &atlas{f: f, places: map[Ino]place{Root: {}}, parents: map[Ino]Ino{}, putBack: map[Ino]bool{}}
}

// pathIn returns the path of a name in a directory. In a very long one, the middle
// stands as the depth and the number of dir. So two names never share a path, and
// a directory's still sorts before those of its contents.
func (a *atlas) pathIn(ctx context.Context, dir Ino, name []byte) (string, error) {
	at, err := a.placeOf(ctx, dir)
	if len(at.path) > maxSpeltPath {
		return fmt.Sprintf("%s/...%09d-levels-%x/%s", at.path, at.below, uint64(dir), name), err
	}
	return at.path + "/" + string(name), err
}

func (a *atlas) placeOf(ctx context.Context, dir Ino) (place, error) {
	type step struct {
		ino       Ino
		name      string
		isTreeTop bool
	}
	var climbed []step
	at, known := a.places[dir]
	for !known {
		// Renames between the reads could otherwise lead round in a circle.
		a.places[dir] = place{path: orphanage}
		n, err := a.f.readInode(ctx, dir)
		if ignoring(err, ErrStale) != nil {
			return place{}, err
		}
		if n.Is(schema.InRemovedTree) && !n.Is(schema.Removed) {
			a.putBack[dir] = true
		}
		if n.HasFormerName() && !n.Is(schema.Removed) {
			a.hidden = append(a.hidden, n)
		}
		if err == nil {
			climbed = append(climbed, step{dir, n.OwnName(), n.Is(schema.WasTreeTop)})
			a.parents[dir] = n.Parent
			dir = n.Parent
		}
		at, known = a.places[dir]
	}
	for _, e := range slices.Backward(climbed) {
		at = at.child(e.name)
		// One that has been moved out of its tree counts as a tree of its own.
		if a.putBack[e.ino] && (e.isTreeTop || at.tree == 0) {
			at.tree = e.ino
		}
		a.places[e.ino] = at
	}
	return at, nil
}

// PathOf returns the path of a directory, for people to read. It reads each one above it,
// up to maxAncestors, and a path that has more starts with "...". It checks no permissions.
func (f *FS) PathOf(ctx context.Context, dir Ino) (string, error) {
	var names []string
	top := "..."
	for len(names) < maxAncestors && (dir != Root || names == nil) {
		n, err := f.readInode(ctx, dir)
		if errors.Is(err, ErrStale) && names != nil {
			top = orphanage
			break
		}
		if err != nil {
			return "", err
		}
		if n.Kind != Directory {
			return "", ErrNotDir
		}
		names = append(names, n.OwnName())
		dir = n.Parent
	}
	if dir == Root {
		top = ""
	}
	slices.Reverse(names)
	return top + "/" + strings.Join(names, "/"), nil
}

// VisitAncestors visits the parent of a directory, and so on up to Root, until visit returns
// false. It ends early at one that no longer exists, and fails with ErrStale if dir is such.
func (f *FS) VisitAncestors(ctx context.Context, dir Ino, visit func(Ino) bool) error {
	// viewDepth keeps the view small. It also ends any circle that renames between its reads have made.
	const viewDepth = 256
	view := f.db.View(ctx)
	for depth := 0; dir != Root; depth++ {
		if depth%viewDepth == 0 {
			view.Forget()
		}
		n, err := viewInode(view, dir)
		if err != nil && depth > 0 {
			return ignoring(err, ErrStale)
		}
		if err != nil || !visit(n.Parent) {
			return err
		}
		dir = n.Parent
	}
	return nil
}

// isWithin reports whether a clean path is top, or lies below it.
func isWithin(path, top string) bool {
	rest, ok := strings.CutPrefix(path, strings.TrimSuffix(top, "/"))
	return ok && (rest == "" || rest[0] == '/')
}

func overlap(a, b string) bool { return isWithin(a, b) || isWithin(b, a) }
