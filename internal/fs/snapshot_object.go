package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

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
}

func (*intoSnapshots) Error() string { return ErrReadOnly.Error() }
func (*intoSnapshots) Unwrap() error { return ErrReadOnly }

// stopAtSnapshots takes a trail that has come as far as DIR.
func stopAtSnapshots(tx *txn.Tx, c Caller, t trail, p path) *intoSnapshots {
	at := &intoSnapshots{list: Realm{Project: watchInode(tx, t.last(), nil).Project, Dir: t.last()}, depth: len(t.dirs)}
	if at.depth < len(p.dirs) {
		at.name = p.dirs[at.depth]
	}
	// A prefix that goes on through .snapshot grants that, wherever its directory was.
	top, prefix := max(slices.Index(t.dirs, at.list.Project), 0), t.grantedFrom(c, p.key())
	if top < prefix && prefix < at.depth {
		at.granted = p.dirs[top:prefix]
	}
	return at
}

// inSnapshot is In for the snapshot that a path names. In it, follow starts at the top of the realm.
func (f *FS) inSnapshot(ctx context.Context, c Caller, at *intoSnapshots, read func(context.Context) error) error {
	if at.name == "" {
		return ErrNotFound
	}
	realm, err := f.findSnapshot(ctx, c, at.list, at.name, Root)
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
		page, more, err = f.List(ctx, c, bucket, q)
		return err
	})
	// A client that has had some pages must not take the snapshot's deletion for the end of its keys.
	if errors.Is(err, ErrNotFound) && !strings.HasPrefix(q.After, q.Prefix) {
		return nil, false, nil
	}
	return page, more, err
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

// IsInSnapshot reports whether Get or List has found the object below .snapshot.
func (o Object) IsInSnapshot() bool { return !o.realm.IsLive() }

// placeIn notes where an object was found. A busy file may have had one ctime in
// several snapshots, and other bytes in each. So it shows the time of its snapshot.
func (o *Object) placeIn(view realmView, n *schema.Inode) {
	o.realm = view.Realm
	if o.IsInSnapshot() && n.IsBusyFile() {
		o.Attr = n.AttrAt(view.created)
		o.Changed = max(o.Changed, o.Ctime)
	}
}
