package fs

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"shoal/internal/cluster"
	"shoal/internal/txn"
)

// A file that was adopted before the features NamesOutside and ForeignNames has no count of its
// names outside, and no notes of those in other projects. Nothing leads from a file to its names,
// so only a walk of everything can make them. It raises a count to the names that it has seen outside
// while the file lost none. That keeps the invariant of outside.go, however often it is done.

// maxRecounts bounds how often the names of one file are counted, if it keeps losing some.
const maxRecounts = 8

// CountNamesOutside gives those files their counts and notes. It may be stopped at any point.
// It can miss a name that is moved meanwhile.
func (f *FS) CountNamesOutside(ctx context.Context) error {
	if m := f.session.Map(); !m.Has(cluster.NamesOutside) || !m.Has(cluster.ForeignNames) {
		return ErrInvalid
	}
	ctx = txn.WithoutRequest(ctx)
	projects, err := f.Projects(ctx)
	if err != nil || len(projects) == 0 {
		return err
	}
	for _, p := range projects {
		if err := f.Adopt(ctx, Ino(p.ID)); err != nil {
			return err
		}
	}
	found, err := f.findNamesOutside(ctx)
	if err != nil {
		return err
	}
	for file, names := range found {
		if err := ignoring(f.countNames(ctx, file, names), ErrStale); err != nil {
			return err
		}
	}
	return translate(f.ledger.Recount(ctx))
}

// findNamesOutside returns, by file, the names whose directories are not in that file's project.
func (f *FS) findNamesOutside(ctx context.Context) (map[Ino]map[nameIn]bool, error) {
	var mu sync.Mutex
	found := map[Ino]map[nameIn]bool{}
	due := []Ino{Root}
	w := f.newWalker(ctx, Caller{})
	w.tooDeep = func(dir Ino) error {
		mu.Lock()
		defer mu.Unlock()
		due = append(due, dir)
		return nil
	}
	w.files = func(dir Ino, files []DirEntry) error {
		inos := []Ino{dir}
		for _, e := range files {
			inos = append(inos, e.Ino)
		}
		inodes, err := readInodes(f.db.View(ctx), inos)
		if err != nil {
			return translate(err)
		}
		mu.Lock()
		defer mu.Unlock()
		for i, e := range files {
			if inodes[1+i].Project == inodes[0].Project {
				continue
			}
			if found[e.Ino] == nil {
				found[e.Ino] = map[nameIn]bool{}
			}
			found[e.Ino][nameIn{dir, e.Name}] = true
		}
		return nil
	}
	for i := 0; i < len(due); i++ {
		if err := w.walk(due[i]); err != nil {
			return nil, err
		}
	}
	return found, nil
}

func (f *FS) countNames(ctx context.Context, file Ino, names map[nameIn]bool) error {
	for name := range names {
		dir, err := f.readInode(ctx, name.dir)
		if err == nil && dir.Project != 0 {
			err = f.adoptEntry(ctx, name.dir, DirEntry{Name: name.name, Ino: file})
		}
		if ignoring(err, ErrStale) != nil {
			return err
		}
	}
	for range maxRecounts {
		if err := f.raiseCount(ctx, file, names); !errors.Is(err, errFileChanges) {
			return cmp.Or(err, f.adoptIfStray(ctx, file))
		}
	}
	return ErrChanged
}

// raiseCount fails with errFileChanges if the file has lost a name meanwhile.
func (f *FS) raiseCount(ctx context.Context, file Ino, names map[nameIn]bool) error {
	past, err := f.readInode(ctx, file)
	if err != nil || past.Project == 0 || past.is(removed) {
		return err
	}
	// Until an adoption has ended, a directory with no project may be inside. One that has begun since has the features.
	if top, err := f.readInode(ctx, past.Project); ignoring(err, ErrStale) != nil || top.is(adopting) {
		return err
	}
	var outside uint32
	for name := range names {
		named, dir, err := f.Lookup(ctx, Caller{}, name.dir, name.name)
		if ignoring(err, ErrNotFound, ErrStale) != nil {
			return err
		}
		if err == nil && named.Ino == file && dir.Project != past.Project {
			outside++
		}
	}
	if outside <= past.namesOutside {
		return nil
	}
	return f.rewriteInode(ctx, file, func(n *inode) error {
		if !n.isPlacedAs(&past) || n.Project != past.Project {
			return errFileChanges
		}
		n.namesOutside = max(n.namesOutside, outside)
		n.leaveProjectIfOutside()
		return f.mayGrow()
	})
}

func (f *FS) adoptIfStray(ctx context.Context, file Ino) error {
	n, err := f.readInode(ctx, file)
	if err != nil || !n.isStray() {
		return err
	}
	return f.adoptStray(ctx, file)
}
