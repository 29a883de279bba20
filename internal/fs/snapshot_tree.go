package fs

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A pastTree is what the top of a project leads to in one snapshot. It finds the way up from inodes.
//
// An inode can have the project and yet not be in the tree: it may be waiting for its name, or lie in a removed tree. The snapshot
// does not hold all versions of the rest. A record that is found there was as it reads, but one that is missing may have been trimmed.
type pastTree struct {
	Snapshot
	f *FS

	mu sync.Mutex
	// dirs has the name of each directory that has been looked for, which is zero if that is not in the tree.
	dirs map[Ino]schema.NameIn
}

// maxKnownDirs bounds pastTree.dirs.
const maxKnownDirs = 1 << 20

func (f *FS) newPastTree(s Snapshot) *pastTree {
	return &pastTree{Snapshot: s, f: f, dirs: map[Ino]schema.NameIn{}}
}

func (t *pastTree) asOf(ctx context.Context) context.Context { return txn.AsOf(ctx, t.Cut) }

func (t *pastTree) realm() Realm { return Realm{Project: t.Project, Dir: t.Project, Snapshot: t.ID} }

// readInodes takes sorted numbers.
func (t *pastTree) readInodes(ctx context.Context, inos []Ino) ([]schema.Inode, error) {
	batches, err := parallel.Map(slices.Collect(slices.Chunk(inos, pastInodesAtOnce)), maxWalkers, func(batch []Ino) ([]schema.Inode, error) {
		return readInodes(t.f.db.View(t.asOf(ctx)), batch)
	})
	return slices.Concat(batches...), err
}

// has reports whether a directory is in the tree.
func (t *pastTree) has(ctx context.Context, dir Ino) (bool, error) {
	if dir == 0 || t.ID == 0 {
		return false, nil
	}
	name, err := t.nameOf(ctx, dir)
	return name.Dir != 0, err
}

func (t *pastTree) recall(dir Ino) (name schema.NameIn, isKnown bool) {
	if dir == t.Project {
		return schema.NameIn{Dir: dir}, true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	name, isKnown = t.dirs[dir]
	return name, isKnown
}

func (t *pastTree) remember(dir Ino, name schema.NameIn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.dirs) >= maxKnownDirs {
		clear(t.dirs)
	}
	t.dirs[dir] = name
}

// nameOf returns the zero name for a directory that is not in the tree. The top is its own parent.
func (t *pastTree) nameOf(ctx context.Context, dir Ino) (schema.NameIn, error) {
	ctx = t.asOf(ctx)
	var climbed []schema.Inode
	isClimbed := map[Ino]bool{} // Only damage makes a circle.
	name, isKnown := t.recall(dir)
	for !isKnown && !isClimbed[dir] {
		n, err := t.f.readInode(ctx, dir)
		if err != nil || !n.MayBeNamedIn(t.Project) || n.Is(schema.IsDropBox) {
			if err = ignoring(err, ErrStale); err != nil {
				return name, err
			}
			t.remember(dir, name)
			break
		}
		climbed, isClimbed[dir] = append(climbed, n), true
		dir = n.Parent
		name, isKnown = t.recall(dir)
	}
	for _, n := range slices.Backward(climbed) {
		if name.Dir != 0 {
			var err error
			if name, err = t.findInParent(ctx, &n); err != nil {
				return name, err
			}
		}
		t.remember(n.Ino, name)
	}
	return name, nil
}

// findInParent takes a context that is as of the cut.
func (t *pastTree) findInParent(ctx context.Context, dir *schema.Inode) (found schema.NameIn, _ error) {
	for _, key := range t.f.bothKeys(dir.Parent, dir.OwnName()) {
		value, err := t.f.db.Get(ctx, key)
		if ino, _ := schema.DecodeTarget(value); err != nil || ino == dir.Ino {
			return schema.NameIn{Dir: dir.Parent, Name: dir.OwnName()}, err
		}
	}
	if dir.Is(schema.Unclaimed) {
		return found, nil // It has the name that it was made for, or none.
	}
	// An early mount has hidden it, or fsck has mended it.
	name, _, err := t.f.findEntry(ctx, dir)
	if err != nil {
		return found, ignoring(err, ErrChanged)
	}
	return schema.NameIn{Dir: dir.Parent, Name: name}, nil
}

// followHints returns a name for each of some files whose hint is right. That name need not be in the tree.
func (t *pastTree) followHints(ctx context.Context, inodes []schema.Inode) (map[Ino]schema.NameIn, error) {
	hints, isWanted := map[schema.NameHint]bool{}, map[Ino]bool{}
	for _, n := range inodes {
		if hint := t.f.nameHint(&n); hint.Dir != 0 && n.Kind != Directory {
			hints[hint], isWanted[n.Ino] = true, true
		}
	}
	var mu sync.Mutex
	names := map[Ino]schema.NameIn{}
	err := parallel.Each(slices.Collect(maps.Keys(hints)), maxScansPerPage, func(hint schema.NameHint) (err error) {
		for _, lane := range [places][]byte{hint.Dir.HomeKey(hint.Lane, ""), hint.Dir.LaneKey(hint.Lane, "")} {
			err = cmp.Or(err, t.f.db.Scan(t.asOf(ctx), lane, keyspace.End(lane), func(key, value []byte) bool {
				if ino, _ := schema.DecodeTarget(value); isWanted[ino] {
					mu.Lock()
					defer mu.Unlock()
					names[ino] = schema.NameIn{Dir: hint.Dir, Name: schema.KeyName(key)}
				}
				return true
			}))
		}
		return err
	})
	return names, err
}

// walk visits what is below a directory of the tree, one call at a time. It enters the directories for which visit returns true.
func (t *pastTree) walk(ctx context.Context, top Ino, visit func(schema.NameIn, Ino) (bool, error)) error {
	var mu sync.Mutex
	return t.f.In(ctx, t.realm(), func(ctx context.Context) error {
		w := t.f.newWalker(ctx, Caller{})
		w.unlisted = func(err error) error { return err }
		w.enter = func(parent Ino, e DirEntry) (bool, error) {
			name := schema.NameIn{Dir: parent, Name: e.Name}
			t.remember(e.Ino, name)
			mu.Lock()
			defer mu.Unlock()
			return visit(name, e.Ino)
		}
		w.files = func(dir Ino, files []DirEntry) error {
			mu.Lock()
			defer mu.Unlock()
			for _, e := range files {
				if _, err := visit(schema.NameIn{Dir: dir, Name: e.Name}, e.Ino); err != nil {
					return err
				}
			}
			return nil
		}
		return w.walk(top)
	})
}

// searchFor returns all the names that some files have in the tree. Unless there are no files, it reads every directory.
func (t *pastTree) searchFor(ctx context.Context, files []Ino) (map[Ino][]schema.NameIn, error) {
	if len(files) == 0 {
		return nil, nil
	}
	names := map[Ino][]schema.NameIn{}
	for _, ino := range files {
		names[ino] = nil
	}
	return names, t.walk(ctx, t.Project, func(name schema.NameIn, ino Ino) (bool, error) {
		if found, isWanted := names[ino]; isWanted {
			names[ino] = append(found, name)
		}
		return true, nil
	})
}

// attributesDiffer compares inodes that one path leads to in two snapshots.
func attributesDiffer(a, b *schema.Inode, from, to Snapshot) bool {
	sameRights := a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID
	sameLabel := bytes.Equal(a.Blob, b.Blob) && a.Is(schema.Marked) == b.Is(schema.Marked)
	sameFile := a.Size == b.Size && a.BaseSize == b.BaseSize && a.AttrAt(from.Created).Mtime == b.AttrAt(to.Created).Mtime
	return !sameRights || !sameLabel || a.Xattrs != b.Xattrs || (a.Kind != Directory && !sameFile)
}

// pastInodesAtOnce is small because a snapshot's leaves are fetched into the hints. Those of all the
// walkers must fit into a tool's at once, even if each has only one of the inodes, or they are fetched again one by one.
const pastInodesAtOnce = 128
