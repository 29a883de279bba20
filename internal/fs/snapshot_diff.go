package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// If one name of a file is added or changed, its other names are changed too, so that an archive can link them.
	Changed ChangeKind = "changed"
	// Renamed is for a directory that has moved with all that is below it, but for what is listed.
	// A path that is removed is then as it was in the first snapshot, and any other as it is in the second.
	Renamed ChangeKind = "renamed"
)

// A Difference is one path, below the project's top. That of a directory ends in a slash.
type Difference struct {
	Change ChangeKind `json:"change"`
	Path   string     `json:"path"`
	// From is where a renamed directory was.
	From string `json:"from,omitempty"`
}

func (d Difference) String() string {
	if d.Change == Renamed {
		return fmt.Sprintf("{%s %s %s}", d.Change, d.From, d.Path)
	}
	return fmt.Sprintf("{%s %s}", d.Change, d.Path)
}

// DiffOptions say how to compare snapshots.
type DiffOptions struct {
	// Renames has a directory that has moved reported as Renamed, and not as removed and added with all that is below it.
	// It has no effect on a full comparison.
	Renames bool
	// Full reads all the metadata of both snapshots, as must be done if the earlier has no change marks.
	Full bool
}

// DiffSnapshots returns, in the order of their paths, what turns one of a project's snapshots into another.
// It checks no permissions.
func (f *FS) DiffSnapshots(ctx context.Context, top Ino, fromName, toName string, o DiffOptions) ([]Difference, error) {
	d := &differ{f: f, ctx: ctx}
	return d.run(top, fromName, toName, func() error {
		if o.Full {
			return d.compareAll()
		}
		c, err := f.changesByMarks(ctx, d.from, d.to)
		if err == nil {
			return d.followChanges(c, o.Renames)
		}
		if errors.Is(err, errUnmarked) {
			return d.compareAll()
		}
		return err
	})
}

// DiffObjects is DiffSnapshots as S3 sees it, where a symbolic link changes with the file that it leads to.
// It leaves out the paths that are too long for keys. It reads all the metadata of both, since no mark leads to such a link.
func (f *FS) DiffObjects(ctx context.Context, top Ino, fromName, toName string) (found []Difference, _ error) {
	d := &differ{f: f, ctx: ctx}
	err := d.followingLinks(top, func() (err error) {
		found, err = d.run(top, fromName, toName, d.compareAll)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(found, func(c Difference) bool {
		_, key := d.keyOf(c.Path)
		return len(key) > MaxKey
	}), nil
}

// followingLinks sets topPath for some work. Links are followed by their keys, and would seem to
// lead nowhere if the project were renamed meanwhile. It fails if so, even if that has been undone.
func (d *differ) followingLinks(top Ino, work func() error) (err error) {
	if d.topPath, err = d.f.PathOf(d.ctx, top); err != nil {
		return err
	}
	before, err := d.f.entriesAlong(d.ctx, d.topPath)
	if err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	after, err := d.f.entriesAlong(d.ctx, d.topPath)
	isElsewhere := len(after) == 0 || after[len(after)-1].Ino != top
	if err == nil && (isElsewhere || !slices.Equal(before, after)) {
		return fmt.Errorf("%w: the project has been renamed meanwhile", ErrChanged)
	}
	return err
}

func (d *differ) run(top Ino, fromName, toName string, compare func() error) ([]Difference, error) {
	d.toSend = map[string]Ino{}
	var fromErr, toErr error
	d.from, fromErr = d.f.readSnapshot(d.ctx, top, fromName)
	d.to, toErr = d.f.readSnapshot(d.ctx, top, toName)
	if d.from.ID == 0 || d.to.ID == 0 {
		return nil, cmp.Or(fromErr, toErr, ErrNoSnapshot)
	}
	err := compare()
	if err = cmp.Or(d.f.requireUndeleted(d.ctx, d.from), d.f.requireUndeleted(d.ctx, d.to), err); err != nil {
		return nil, err
	}
	// A path is removed before another directory is renamed to it, and that before it is changed.
	order := []ChangeKind{Removed, Renamed, Added, Changed}
	slices.SortFunc(d.found, func(a, b Difference) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), slices.Index(order, a.Change)-slices.Index(order, b.Change))
	})
	return slices.Compact(d.found), nil
}

// compareAll walks both snapshots.
func (d *differ) compareAll() error {
	if err := d.compare("./", d.to.Project, d.from.Project); err != nil {
		return err
	}
	if err := d.walk(d.from, d.to, Removed, func(string, DirEntry, Ino) error { return nil }); err != nil {
		return err
	}
	err := d.walk(d.to, d.from, Added, d.compareEntry)
	if err == nil && d.topPath == "" {
		err = d.noteOtherNames()
	}
	return err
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
	// toSend has the files that are added or changed, by their paths.
	toSend map[string]Ino
}

func (d *differ) note(change ChangeKind, path string, ino Ino) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.found = append(d.found, Difference{Change: change, Path: path})
	if change != Removed && !ino.IsDirectory() {
		d.toSend[path] = ino
	}
}

// noteOtherNames notes the names of the files to send that have not been noted yet.
func (d *differ) noteOtherNames() error {
	noted := maps.Clone(d.toSend)
	unnoted := map[Ino]int{} // the number of each file's names
	for batch := range slices.Chunk(slices.Collect(maps.Values(noted)), inodesAtOnce) {
		inodes, err := readInodes(d.f.db.View(txn.AsOf(d.ctx, d.to.Cut)), batch)
		if err != nil {
			return translate(err)
		}
		for _, n := range inodes {
			if n.Links > 1 {
				unnoted[n.Ino] = int(n.Links)
			}
		}
	}
	for _, ino := range noted {
		if unnoted[ino]--; unnoted[ino] <= 0 {
			delete(unnoted, ino)
		}
	}
	if len(unnoted) == 0 {
		return nil
	}
	return d.walk(d.to, d.to, Added, func(path string, e DirEntry, _ Ino) error {
		if unnoted[e.Ino] > 0 && noted[path] == 0 {
			d.note(Changed, path, e.Ino)
		}
		return nil
	})
}

// inodesAtOnce bounds the memory of noteOtherNames' reads.
const inodesAtOnce = 1024

// LinksOutOf returns the paths of a snapshot's symbolic links that are objects in the bucket,
// but not in the snapshot, since no link is followed out of that.
func (f *FS) LinksOutOf(ctx context.Context, top Ino, name string) (paths []string, _ error) {
	s, err := f.readSnapshot(ctx, top, name)
	if s.ID == 0 {
		return nil, cmp.Or(err, ErrNoSnapshot)
	}
	d := &differ{f: f, ctx: ctx}
	check := func(path string, e DirEntry, _ Ino) error {
		if e.Kind != Symlink {
			return nil
		}
		if ino, err := d.objectAt(s, path); ino != 0 || err != nil {
			return err
		}
		live, err := d.head(path)
		if live.Ino != 0 && (live.Project != top || live.Changed < s.Created) { // Otherwise its file came later.
			d.mu.Lock()
			defer d.mu.Unlock()
			paths = append(paths, path)
		}
		return err
	}
	err = d.followingLinks(top, func() error { return d.walk(s, s, Added, check) })
	slices.Sort(paths)
	return paths, cmp.Or(f.requireUndeleted(ctx, s), err)
}

// EachObjectIn shows visit the objects that S3 serves in a snapshot, one at a time and in no
// order. It leaves out those of directories. The paths are below the project's top.
func (f *FS) EachObjectIn(ctx context.Context, top Ino, name string, visit func(path string, o Object) error) error {
	s, err := f.readSnapshot(ctx, top, name)
	if s.ID == 0 {
		return cmp.Or(err, ErrNoSnapshot)
	}
	d := &differ{f: f, ctx: ctx}
	show := func(path string, e DirEntry, _ Ino) error {
		if e.Kind != Regular && e.Kind != Symlink {
			return nil
		}
		object, err := d.head(SnapshotsName + "/" + s.Name + "/" + path)
		if err != nil || object.Ino == 0 {
			return err
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		return visit(path, object)
	}
	err = d.followingLinks(top, func() error { return d.walk(s, s, Added, show) })
	return cmp.Or(f.requireUndeleted(ctx, s), err)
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
		if err != nil {
			return found, err
		}
		if found.ino == 0 {
			d.note(lacking, found.path, e.Ino)
			return found, nil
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
		d.note(Changed, path, inTo.Ino)
	} else if after != 0 {
		return d.compare(path, after, before)
	}
	return nil
}

// objectAt returns the file that S3 serves for a path, or 0.
func (d *differ) objectAt(s Snapshot, path string) (Ino, error) {
	object, err := d.head(SnapshotsName + "/" + s.Name + "/" + path)
	return object.Ino, err
}

func (d *differ) keyOf(path string) (bucket, key string) {
	bucket, key, _ = strings.Cut(d.topPath[1:]+"/"+path, "/")
	return bucket, key
}

// head returns the object at a path below the project's top, or nothing.
func (d *differ) head(path string) (Object, error) {
	bucket, key := d.keyOf(path)
	object, err := d.f.Head(d.ctx, Caller{}, bucket, key)
	return object, ignoring(err, ErrNotFound, ErrNameTooLong, ErrBadKey)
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
		d.note(Changed, path, inTo)
	}
	return err
}

func (d *differ) attributesDiffer(inFrom, inTo Ino) (bool, error) {
	a, errA := d.f.readInode(txn.AsOf(d.ctx, d.from.Cut), inFrom)
	b, errB := d.f.readInode(txn.AsOf(d.ctx, d.to.Cut), inTo)
	return attributesDiffer(&a, &b, d.from, d.to), cmp.Or(errA, errB)
}

// recordsDiffer looks at a file's blob and chunks. Its inode may not tell of a write that was under way at a cut.
func (d *differ) recordsDiffer(ino Ino) (differ bool, _ error) {
	first, _ := ino.Span(schema.BlobRecord)
	_, end := ino.Span(schema.ChunkRecord)
	err := d.f.db.Compare(d.ctx, [2]uint64{d.from.Cut, d.to.Cut}, first, end, func(p txn.Pair) bool {
		differ = p.Differs()
		return !differ
	})
	return differ, translate(err)
}
