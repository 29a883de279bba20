package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// SnapshotsName leads from any directory of a project to its snapshots. It is never listed, and cannot
// be made. An entry that had the name before hides them.
const SnapshotsName = ".snapshot"

// A Realm says in which tree inode numbers are read. The zero Realm is the live tree.
type Realm struct {
	// Dir is the DIR of DIR/.snapshot/NAME, and so the top of the realm.
	Project, Dir Ino
	// Snapshot is the ID of that snapshot. It is 0 for DIR/.snapshot itself.
	Snapshot Ino
}

// IsLive reports whether the realm can be changed.
func (r Realm) IsLive() bool { return r == Realm{} }

func (r Realm) isList() bool { return r.Dir != 0 && r.Snapshot == 0 }

// FileID is the number under which clients are shown an inode. Programs such as diff take
// two files with one number for the same, so each realm has numbers of its own.
func (r Realm) FileID(ino Ino) uint64 {
	if r.IsLive() {
		return uint64(ino)
	}
	if r.isList() && ino != r.Dir { // It is the ID of a snapshot, from a listing.
		r.Snapshot, ino = ino, r.Dir
	}
	mask := xxhash.Sum64(make(codec.Writer, 0, 16).Word(uint64(r.Snapshot)).Word(uint64(r.Dir)))
	return 1<<63 | (uint64(ino) ^ mask)
}

// A realmView is what a context carries inside In.
type realmView struct {
	Realm
	created Time
	// pathDepth is how many of an S3 path's directories lead to the top of the realm.
	pathDepth int
}

type realmKey struct{}

func realmOf(ctx context.Context) realmView {
	view, _ := ctx.Value(realmKey{}).(realmView)
	return view
}

// nowIn is the time by which busy inodes are shown. In a snapshot it stands still.
func (f *FS) nowIn(ctx context.Context) Time {
	if created := realmOf(ctx).created; created != 0 {
		return created
	}
	return f.now()
}

// In calls read with a context in which the methods that only read do so in a realm. If that is a snapshot
// which has been deleted, even during the call, it fails with ErrStale, and what was read may be wrong.
func (f *FS) In(ctx context.Context, realm Realm, read func(context.Context) error) error {
	return f.inView(ctx, realmView{Realm: realm}, read)
}

func (f *FS) inView(ctx context.Context, view realmView, read func(context.Context) error) error {
	s, err := f.snapshotOf(ctx, view.Realm)
	if err != nil {
		return err
	}
	if view.created = s.Created; view != realmOf(ctx) {
		ctx = txn.AsOf(context.WithValue(ctx, realmKey{}, view), s.Cut)
	}
	return f.unlessDeleted(ctx, read(ctx))
}

// unlessDeleted returns the outcome of some reads, or ErrStale if those may have missed trimmed versions.
// Nothing is trimmed until Map.Dropped has risen, and a session learns of that before it can read such a page.
func (f *FS) unlessDeleted(ctx context.Context, outcome error) error {
	_, err := f.snapshotOf(ctx, realmOf(ctx).Realm)
	return cmp.Or(err, outcome)
}

// readySnapshots are those that have been seen to be ready since Map.Dropped last rose.
type readySnapshots struct {
	dropped uint64
	byID    sync.Map // of readySnapshot
}

// A readySnapshot is believed for as long as its deletion would wait. A session that
// has just been paused may not have heard of a deletion that has been acked.
type readySnapshot struct {
	Snapshot
	askedAt time.Time
}

// snapshotOf returns the zero Snapshot for a realm that is none.
func (f *FS) snapshotOf(ctx context.Context, realm Realm) (Snapshot, error) {
	if realm.Snapshot == 0 {
		return Snapshot{}, nil
	}
	known := f.readySnapshots.Load()
	if dropped := f.session.Map().Dropped; known == nil || known.dropped != dropped {
		known = &readySnapshots{dropped: dropped}
		f.readySnapshots.Store(known)
	}
	if s, isKnown := known.byID.Load(realm.Snapshot); isKnown && time.Since(s.(readySnapshot).askedAt) < SnapshotNameLease {
		return s.(readySnapshot).Snapshot, nil
	}
	askedAt := time.Now()
	list, err := f.scanSnapshots(ctx, schema.SnapshotsPrefix(realm.Project))
	if err != nil {
		return Snapshot{}, err
	}
	var found Snapshot
	for _, s := range list {
		if s.State != schema.SnapshotReady {
			continue
		}
		known.byID.Store(s.ID, readySnapshot{s, askedAt})
		if s.ID == realm.Snapshot {
			found = s
		}
	}
	if found.ID == 0 {
		return found, ErrStale
	}
	return found, nil
}

// leadsToSnapshots reports whether a name that has no entry stands for the snapshots of its directory.
func (f *FS) leadsToSnapshots(tx *txn.Tx, dir Ino, name string) bool {
	return name == SnapshotsName && f.showsSnapshots(watchInode(tx, dir, nil).Attr)
}

func (f *FS) showsSnapshots(dir Attr) bool {
	return dir.Project != 0
}

// Located is an inode, and the realm that it is in.
type Located struct {
	Attr
	Realm Realm
}

// LookupAcross is Lookup, but also leads into snapshots and out of them. c has come down from
// within, and is shown a directory only as of a time when that was below it.
func (f *FS) LookupAcross(ctx context.Context, c Caller, dir Ino, name string, within Ino) (found Located, dirAttr Attr, err error) {
	here := realmOf(ctx).Realm
	found.Realm = here
	if here.isList() {
		return f.lookupSnapshot(ctx, c, name, within)
	}
	isLeaving := name == ".." && dir == here.Dir
	if isLeaving {
		name = "."
	}
	found.Attr, dirAttr, err = f.Lookup(ctx, c, dir, name)
	switch {
	case isLeaving && err == nil:
		found, err = f.locateIn(ctx, Realm{Project: here.Project, Dir: dir}, dir)
	case name == SnapshotsName && errors.Is(err, ErrNotFound) && here.IsLive() && f.showsSnapshots(dirAttr):
		found, err = Located{f.asSnapshotList(dirAttr), Realm{Project: dirAttr.Project, Dir: dir}}, nil
	}
	return found, dirAttr, err
}

// FindAcross is LookupAcross for each name of a path, which starts in the live directory from.
func (f *FS) FindAcross(ctx context.Context, c Caller, from Ino, path string) (found Located, err error) {
	found.Attr, err = f.GetAttr(ctx, from)
	for name := range namesIn(path) {
		if err != nil {
			break
		}
		err = f.In(ctx, found.Realm, func(ctx context.Context) (err error) {
			found, _, err = f.LookupAcross(ctx, c, found.Ino, name, from)
			return err
		})
	}
	return found, err
}

// GetAttrIn is GetAttr in a realm.
func (f *FS) GetAttrIn(ctx context.Context, realm Realm, ino Ino) (attr Attr, _ error) {
	err := f.In(ctx, realm, func(ctx context.Context) (err error) {
		attr, err = f.GetAttr(ctx, ino)
		return err
	})
	if err != nil {
		return Attr{}, err
	}
	return attr, nil
}

func (f *FS) locateIn(ctx context.Context, realm Realm, ino Ino) (Located, error) {
	attr, err := f.GetAttrIn(ctx, realm, ino)
	return Located{attr, realm}, err
}

// asSnapshotList returns the attributes of dir/.snapshot. Its times follow the clock, so that clients cache none of its names.
func (f *FS) asSnapshotList(dir Attr) Attr {
	now := f.now()
	dir.Mode &= 0o555
	dir.Links = 1 // by convention, unknown
	dir.Mtime, dir.Ctime = now, now
	return dir
}

// openSnapshotList returns the attributes of the context's DIR/.snapshot, if c has the given right there.
func (f *FS) openSnapshotList(ctx context.Context, c Caller, want Permission) (Attr, error) {
	attr, err := f.GetAttr(ctx, realmOf(ctx).Dir)
	if err == nil && !c.May(attr, want) {
		err = ErrAccess
	}
	return attr, err
}

func (f *FS) lookupSnapshot(ctx context.Context, c Caller, name string, within Ino) (found Located, dirAttr Attr, err error) {
	list := realmOf(ctx).Realm
	if dirAttr, err = f.openSnapshotList(ctx, c, MayExecute); err != nil {
		return found, dirAttr, err
	}
	var next Realm
	switch name {
	case "..":
	case ".":
		next = list
	default:
		next, err = f.findSnapshot(ctx, c, list, name, within)
	}
	if err == nil {
		found, err = f.locateIn(ctx, next, list.Dir)
	}
	return found, dirAttr, err
}

// findSnapshot returns the realm of a name in a list of snapshots, if c may enter it.
func (f *FS) findSnapshot(ctx context.Context, c Caller, list Realm, name string, within Ino) (Realm, error) {
	if err := checkName(name); err != nil {
		return Realm{}, err
	}
	s, err := f.readSnapshot(ctx, list.Project, name)
	if s.ID == 0 || s.IsTemporary() {
		return Realm{}, cmp.Or(err, ErrNotFound)
	}
	// What lies above the project's top is no part of the snapshot. Its modes have been checked live.
	if outer, err := f.readInode(ctx, within); err != nil {
		return Realm{}, err
	} else if outer.Project != list.Project {
		if err := f.requireProjectWasWithin(ctx, s, within); err != nil {
			return Realm{}, err
		}
		within = list.Project
	}
	realm := list
	realm.Snapshot = s.ID
	err = f.In(ctx, realm, func(ctx context.Context) error {
		return f.run(ctx, func(tx *txn.Tx) error { return c.mayHaveReached(tx, realm, within) })
	})
	if errors.Is(err, ErrStale) {
		err = ErrNotFound
	}
	return realm, err
}

// requireProjectWasWithin fails with ErrAccess unless a snapshot's project is known to have lain below a directory then.
func (f *FS) requireProjectWasWithin(ctx context.Context, s Snapshot, within Ino) error {
	if within == Root || s.Ancestors.Has(within) {
		return nil
	}
	above, err := f.findAncestors(ctx, s.Project, s.Cut, s.Created)
	if err == nil && !slices.Contains(above, within) {
		return ErrAccess
	}
	return err
}

// findAncestors returns directories that lay above a project's top at a cut, which was made at about the given time.
// The cut has the top's parent. Those above are taken from the live tree, as far as none has been moved since.
func (f *FS) findAncestors(ctx context.Context, project Ino, cut uint64, since Time) (above []Ino, _ error) {
	top, err := f.readInode(txn.AsOf(ctx, cut), project)
	if errors.Is(err, ErrStale) {
		return nil, ErrNotFound // The snapshot has just been deleted.
	}
	if err != nil {
		return nil, err
	}
	err = f.run(ctx, func(tx *txn.Tx) error {
		above = []Ino{top.Parent}
		for _, dir := range watchAncestors(tx, top.Parent, maxAncestors, nil) {
			if !dir.Exists() || dir.Is(schema.Removed) {
				break
			}
			if wasEverMoved := dir.LinkGeneration != 0; wasEverMoved {
				key, _ := f.locate(tx, dir.Parent, dir.OwnName())
				if e := schema.DecodeEntry(tx.Get(key)); e.Ino != dir.Ino || e.Written > since {
					break
				}
			}
			above = append(above, dir.Parent)
		}
		return nil
	})
	return above, err
}

// mayHaveReached checks that c could have come down from within to the top of a realm, at the time of its snapshot.
// The directory may have been private then, and have been emptied before it was moved to where it is now.
func (c Caller) mayHaveReached(tx *txn.Tx, realm Realm, within Ino) error {
	wasWithin, maySearch := false, true
	for ino, dir := range watchAncestors(tx, realm.Dir, maxAncestors, nil) {
		if !dir.MayBeNamedIn(realm.Project) {
			break
		}
		wasWithin = wasWithin || ino == within
		maySearch = maySearch && (ino == realm.Dir || c.May(dir.Attr, MayExecute))
		if ino != realm.Project {
			continue
		}
		if wasWithin && maySearch {
			return nil
		}
		return ErrAccess
	}
	return ErrNotFound
}

// snapshotsShowing returns the snapshots in which a list's directory can be found.
func (f *FS) snapshotsShowing(ctx context.Context, list Realm) (showing []Snapshot, _ error) {
	all, err := f.Snapshots(ctx, list.Project)
	if err != nil || list.Dir == list.Project {
		return all, err
	}
	for _, s := range all {
		err := f.run(txn.AsOf(ctx, s.Cut), func(tx *txn.Tx) error { return Caller{}.mayHaveReached(tx, list, list.Project) })
		if err == nil {
			showing = append(showing, s)
		} else if !errors.Is(err, ErrNotFound) {
			return nil, err
		}
	}
	return showing, nil
}

// readSnapshotList is ReadDir for DIR/.snapshot.
func (f *FS) readSnapshotList(ctx context.Context, c Caller, cookie uint64, limit int) (DirPage, error) {
	attr, err := f.openSnapshotList(ctx, c, MayRead)
	if err != nil {
		return DirPage{}, err
	}
	snapshots, err := f.snapshotsShowing(ctx, realmOf(ctx).Realm)
	page := DirPage{Dir: attr, Parent: attr.Ino, End: true}
	for _, s := range snapshots {
		if e := (DirEntry{s.Name, s.ID, Directory, f.cookie(s.Name)}); e.Cookie > cookie {
			page.Entries = append(page.Entries, e)
		}
	}
	page.sortAndLimit(limit)
	return page, err
}
