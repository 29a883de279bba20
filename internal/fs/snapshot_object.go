package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// intoSnapshots is the error with which follow stops at DIR/.snapshot. Get and List carry on
// from there. To every other operation on a key it is a refusal.
type intoSnapshots struct {
	list Realm
	// depth is how many of the path's directories lead to the list.
	depth int
	// name is the next directory of the path, or empty.
	name string
	// granted are the names that lead from the project's top to the prefix that the caller was granted.
	granted []string
	// within is the granted bucket, or the last directory of that prefix, if it lies above the project's top. Otherwise it is Root.
	within Ino
}

func (*intoSnapshots) Error() string { return ErrReadOnly.Error() }
func (*intoSnapshots) Unwrap() error { return ErrReadOnly }

// stopAtSnapshots takes a trail that has come as far as DIR.
func stopAtSnapshots(tx *txn.Tx, c Caller, t trail, p path) *intoSnapshots {
	at := &intoSnapshots{list: Realm{Project: watchInode(tx, t.last(), nil).Project, Dir: t.last()}, depth: len(t.dirs), within: Root}
	if at.depth < len(p.dirs) {
		at.name = p.dirs[at.depth]
	}
	// A prefix that goes on through .snapshot grants that, wherever its directory was.
	top, prefix := max(slices.Index(t.dirs, at.list.Project), 0), t.grantedFrom(c, p.key())
	if top < prefix && prefix < at.depth {
		at.granted = p.dirs[top:prefix]
	}
	if isConfined := c.Grants != nil && !c.Grants.ReadsEveryBucket(); isConfined && prefix < top {
		at.within = t.dirs[prefix]
	}
	return at
}

// inSnapshot is In for the snapshot that a path names. In it, follow starts at the top of the realm.
func (f *FS) inSnapshot(ctx context.Context, c Caller, at *intoSnapshots, read func(context.Context) error) error {
	if at.name == "" {
		return ErrNotFound
	}
	realm, err := f.findSnapshot(ctx, c, at.list, at.name, at.within)
	if err != nil {
		return err
	}
	return f.inView(ctx, realmView{Realm: realm, pathDepth: at.depth + 1}, func(ctx context.Context) error {
		if err := f.requireWasGranted(ctx, c, realm, at.granted); err != nil {
			return err
		}
		return read(ctx)
	})
}

// requireWasGranted refuses a snapshot in which DIR lay outside c's prefix. A grant goes by names, so it looks those up.
func (f *FS) requireWasGranted(ctx context.Context, c Caller, realm Realm, granted []string) error {
	if len(granted) == 0 {
		return nil
	}
	return f.run(ctx, func(tx *txn.Tx) error {
		within := realm.Project
		for _, name := range granted {
			key, _ := f.locate(tx, within, name)
			ino, kind := schema.DecodeTarget(tx.Get(key))
			if kind != Directory {
				return ErrAccess
			}
			within = ino
		}
		return c.mayHaveReached(tx, realm, within)
	})
}

// listSnapshots is List for a prefix that leads through DIR/.snapshot.
func (f *FS) listSnapshots(ctx context.Context, c Caller, bucket string, q Query, at *intoSnapshots) (page []Listed, more bool, _ error) {
	if at.name == "" {
		return f.listEverySnapshot(ctx, c, bucket, q, at.list)
	}
	err := f.inSnapshot(ctx, c, at, func(ctx context.Context) (err error) {
		id := realmOf(ctx).Snapshot
		if q.AfterIn != 0 && q.AfterIn != id {
			return ErrNoSnapshot // It has been made again.
		}
		page, more, err = f.List(ctx, c, bucket, q)
		for i := range page {
			page[i].Snapshot = id
		}
		return err
	})
	if errors.Is(err, ErrNotFound) {
		err = ErrNoSnapshot
	}
	return page, more, err
}

// listThroughLink is List for a prefix whose base leads into a snapshot by a symbolic link.
func (f *FS) listThroughLink(ctx context.Context, c Caller, bucket string, q Query, link *linkIntoSnapshots) ([]Listed, bool, error) {
	base := q.base()
	direct := q
	direct.Prefix, direct.After = link.key+q.Prefix[len(base):], ""
	if rest, isInside := strings.CutPrefix(q.After, base); isInside {
		direct.After = link.key + rest
	} else if q.After > base {
		return nil, false, nil
	}
	page, more, err := f.List(ctx, c, bucket, direct)
	for i, item := range page {
		page[i].Key = base + strings.TrimPrefix(item.Key, link.key)
		page[i].Object = link.leadTo(item.Object)
	}
	return page, more, err
}

// leadTo returns an object as it is under the key that has the link.
func (link *linkIntoSnapshots) leadTo(o Object) Object {
	o.Changed, o.isLinked = max(o.Changed, link.named), true
	return o
}

// requireNoSnapshotMissed is for a prefix that leads to no directory. It fails with
// ErrNoSnapshot if the walk has ended before a .snapshot through which the listing needs to go.
func (f *FS) requireNoSnapshotMissed(ctx context.Context, t trail, q Query) error {
	names := strings.Split(t.bucketName+"/"+q.base(), "/")
	unreached := names[min(len(t.dirs)-1, len(names)):]
	at := slices.Index(unreached, SnapshotsName)
	if at < 0 || !t.isLive() {
		return nil
	}
	name := unreached[at+1]
	if isLaterPage := strings.HasPrefix(q.After, q.Prefix); name == "" && !isLaterPage {
		return nil
	}
	last, err := f.readInode(ctx, t.last())
	if err != nil || f.showsSnapshots(last.Attr) || q.AfterIn != 0 {
		return cmp.Or(ignoring(err, ErrStale), ErrNoSnapshot)
	}
	// Outside projects the name is like any other. But a missing directory may be a project's top that has been renamed.
	if at == 0 {
		return nil
	}
	all, err := f.Snapshots(ctx, 0)
	if slices.ContainsFunc(all, func(s Snapshot) bool { return s.Name == name }) {
		return ErrNoSnapshot
	}
	return err
}

// listEverySnapshot is for a prefix that ends in DIR/.snapshot/, or in a part of a snapshot's name.
func (f *FS) listEverySnapshot(ctx context.Context, c Caller, bucket string, q Query, list Realm) ([]Listed, bool, error) {
	err := f.In(ctx, list, func(ctx context.Context) error {
		_, err := f.openSnapshotList(ctx, c, MayRead)
		return err
	})
	if err != nil {
		return nil, false, err
	}
	snapshots, err := f.snapshotsShowing(ctx, list)
	if err != nil {
		return nil, false, err
	}
	if name, isInside := q.snapshotOfAfter(); isInside {
		isThatOne := func(s Snapshot) bool { return s.Name == name && (q.AfterIn == 0 || q.AfterIn == s.ID) }
		if !slices.ContainsFunc(snapshots, isThatOne) {
			return nil, false, ErrNoSnapshot
		}
	}
	slices.SortFunc(snapshots, func(a, b Snapshot) int { return cmp.Compare(a.Name+"/", b.Name+"/") })
	l := &lister{Query: q}
	for _, s := range snapshots {
		inside := l.Query
		inside.Prefix = q.base() + s.Name + "/"
		if l.full() || !strings.HasPrefix(inside.Prefix, q.Prefix) || l.isPast(inside.Prefix) {
			continue
		}
		if common := l.commonPrefix(inside.Prefix); common != "" {
			l.emit(Listed{Key: common, Common: true})
			continue
		}
		inside.AfterIn = s.ID
		inside.narrowedBy = len(inside.Prefix) - len(q.Prefix)
		inside.Limit = q.Limit + 1 - len(l.page)
		keys, _, err := f.List(ctx, c, bucket, inside)
		if err != nil {
			return nil, false, err
		}
		for _, key := range keys {
			l.emit(key)
		}
	}
	return l.page[:min(len(l.page), q.Limit)], l.full(), nil
}

// snapshotOfAfter is for a prefix whose base ends in .snapshot/. It returns the name of the snapshot among whose keys the last page has ended.
func (q Query) snapshotOfAfter() (name string, isInside bool) {
	if !strings.HasPrefix(q.After, q.Prefix) {
		return "", false
	}
	name, rest, _ := strings.Cut(q.After[len(q.base()):], "/")
	return name, rest != "" || q.AfterIn != 0
}

// HasSnapshotMarkers reports whether every front-end knows the markers of cluster.SnapshotMarkers.
func (f *FS) HasSnapshotMarkers() bool { return f.session.Map().Has(cluster.SnapshotMarkers) }

// IsInSnapshot reports whether Get or List has found the object below .snapshot.
func (o Object) IsInSnapshot() bool { return !o.realm.IsLive() }

// placeIn notes where an object was found. A key in a snapshot is no older than that, since
// another snapshot may have had the name. A busy file may have had one ctime in
// several snapshots, and other bytes in each. So it shows the time of its snapshot.
func (o *Object) placeIn(view realmView, n *schema.Inode) {
	o.realm = view.Realm
	o.Changed = max(o.Changed, view.created)
	if o.IsInSnapshot() && n.IsBusyFile() {
		o.Attr = n.AttrAt(view.created)
		o.Changed = max(o.Changed, o.Ctime)
	}
}
