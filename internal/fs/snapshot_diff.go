package fs

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A ChangeKind says how a path differs between two snapshots.
type ChangeKind string

const (
	Removed ChangeKind = "removed"
	Added   ChangeKind = "added"
	// Changed is for a file that has been written or replaced, or has another mode, owner, mtime, extended attributes or S3
	// metadata. A directory's mtime does not count, since the changes to its entries are listed.
	Changed ChangeKind = "changed"
)

// A Difference is one path, below the project's top. That of a directory ends in a slash.
type Difference struct {
	Change ChangeKind `json:"change"`
	Path   string     `json:"path"`
}

// DiffSnapshots returns, in the order of their paths, what turns one of a project's snapshots into another.
// It reads all the metadata of both. It checks no permissions.
func (f *FS) DiffSnapshots(ctx context.Context, top Ino, fromName, toName string) ([]Difference, error) {
	return (&differ{f: f, ctx: ctx}).run(top, fromName, toName)
}

// DiffObjects is DiffSnapshots as S3 sees it, where a symbolic link changes with the file that it leads to.
func (f *FS) DiffObjects(ctx context.Context, top Ino, fromName, toName string) ([]Difference, error) {
	topPath, err := f.PathOf(ctx, top)
	if err != nil {
		return nil, err
	}
	return (&differ{f: f, ctx: ctx, topPath: topPath}).run(top, fromName, toName)
}

func (d *differ) run(top Ino, fromName, toName string) ([]Difference, error) {
	var fromErr, toErr error
	d.from, fromErr = d.f.readSnapshot(d.ctx, top, fromName)
	d.to, toErr = d.f.readSnapshot(d.ctx, top, toName)
	if d.from.ID == 0 || d.to.ID == 0 {
		return nil, cmp.Or(fromErr, toErr, ErrNoSnapshot)
	}
	if err := d.compare("./", top, top); err != nil {
		return nil, err
	}
	if err := d.walk(d.from, d.to, Removed, func(string, DirEntry, Ino) error { return nil }); err != nil {
		return nil, err
	}
	err := d.walk(d.to, d.from, Added, d.compareEntry)
	slices.SortFunc(d.found, func(a, b Difference) int { return cmp.Compare(a.Path, b.Path) })
	return d.found, cmp.Or(d.f.requireUndeleted(d.ctx, d.from), err)
}

// A differ is one call of DiffSnapshots.
type differ struct {
	f        *FS
	ctx      context.Context
	from, to Snapshot
	// topPath is set if symbolic links are followed.
	topPath string

	mu    sync.Mutex
	found []Difference
}

func (d *differ) note(change ChangeKind, path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.found = append(d.found, Difference{change, path})
}

// A counterpart is a path, and the inode that it has in the other snapshot, or 0.
type counterpart struct {
	path string
	ino  Ino
}

// walk notes each path of one snapshot that the other lacks, and calls inBoth for the rest.
func (d *differ) walk(one, other Snapshot, lacking ChangeKind, inBoth func(path string, inOne DirEntry, inOther Ino) error) error {
	var dirs sync.Map // the counterparts of those that are being walked
	dirs.Store(one.Project, counterpart{ino: other.Project})
	match := func(dir Ino, e DirEntry) (counterpart, error) {
		parent, _ := dirs.Load(dir)
		found, err := d.find(other, parent.(counterpart), e)
		if err != nil || found.ino == 0 {
			d.note(lacking, found.path)
			return found, err
		}
		return found, inBoth(found.path, e, found.ino)
	}
	return d.f.In(d.ctx, Realm{Project: one.Project, Dir: one.Project, Snapshot: one.ID}, func(ctx context.Context) error {
		w := d.f.newWalker(ctx, Caller{})
		w.unlisted = func(err error) error { return err }
		w.enter = func(parent Ino, e DirEntry) (bool, error) {
			found, err := match(parent, e)
			dirs.Store(e.Ino, found)
			return true, err
		}
		w.leave = func(_ Ino, e DirEntry) error {
			dirs.Delete(e.Ino)
			return nil
		}
		w.files = func(dir Ino, files []DirEntry) error {
			return parallel.Each(files, maxChangesPerWalker, func(e DirEntry) error {
				_, err := match(dir, e)
				return err
			})
		}
		return w.walk(one.Project)
	})
}

// find returns the counterpart of an entry, given that of its directory.
func (d *differ) find(in Snapshot, dir counterpart, e DirEntry) (counterpart, error) {
	found := counterpart{path: dir.path + e.Name}
	if e.Kind == Directory {
		found.path += "/"
	}
	if dir.ino == 0 {
		return found, nil
	}
	err := d.f.run(txn.AsOf(d.ctx, in.Cut), func(tx *txn.Tx) error {
		key, _ := d.f.locate(tx, dir.ino, e.Name)
		if ino, kind := schema.DecodeTarget(tx.Get(key)); (kind == Directory) == (e.Kind == Directory) {
			found.ino = ino
		}
		return nil
	})
	return found, err
}

func (d *differ) compareEntry(path string, inTo DirEntry, inFrom Ino) error {
	if inTo.Kind != Symlink || inTo.Ino != inFrom || d.topPath == "" {
		return d.compare(path, inTo.Ino, inFrom)
	}
	before, fromErr := d.objectAt(d.from, path)
	after, toErr := d.objectAt(d.to, path)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	if before != after {
		d.note(Changed, path)
	} else if after != 0 {
		return d.compare(path, after, before)
	}
	return nil
}

// objectAt returns the file that S3 serves for a path, or 0.
func (d *differ) objectAt(s Snapshot, path string) (Ino, error) {
	bucket, key, _ := strings.Cut(d.topPath[1:]+"/"+SnapshotsName+"/"+s.Name+"/"+path, "/")
	object, err := d.f.Head(d.ctx, Caller{}, bucket, key)
	return object.Ino, ignoring(err, ErrNotFound, ErrNameTooLong)
}

func (d *differ) compare(path string, inTo, inFrom Ino) (err error) {
	isChanged := inTo != inFrom && !inTo.IsDirectory()
	if !isChanged {
		isChanged, err = d.attributesDiffer(inFrom, inTo)
	}
	if !isChanged && err == nil && !inTo.IsDirectory() {
		isChanged, err = d.recordsDiffer(inTo)
	}
	if isChanged {
		d.note(Changed, path)
	}
	return err
}

func (d *differ) attributesDiffer(inFrom, inTo Ino) (bool, error) {
	a, errA := d.f.readInode(txn.AsOf(d.ctx, d.from.Cut), inFrom)
	b, errB := d.f.readInode(txn.AsOf(d.ctx, d.to.Cut), inTo)
	sameRights := a.Mode == b.Mode && a.UID == b.UID && a.GID == b.GID
	sameLabel := bytes.Equal(a.Blob, b.Blob) && a.Is(schema.Marked) == b.Is(schema.Marked)
	sameFile := a.Size == b.Size && a.BaseSize == b.BaseSize && a.AttrAt(d.from.Created).Mtime == b.AttrAt(d.to.Created).Mtime
	return !sameRights || !sameLabel || a.Xattrs != b.Xattrs || (a.Kind != Directory && !sameFile), cmp.Or(errA, errB)
}

// recordsDiffer looks at a file's blob and chunks. Its inode may not tell of a write that was under way at a cut.
func (d *differ) recordsDiffer(ino Ino) (differ bool, _ error) {
	first, _ := ino.Span(schema.BlobRecord)
	_, end := ino.Span(schema.ChunkRecord)
	err := d.f.db.ScanVersions(d.ctx, first, end, func(v txn.Version) bool {
		differ = v.IsSeenBy(d.from.Cut) != v.IsSeenBy(d.to.Cut)
		return !differ
	})
	return differ, translate(err)
}
