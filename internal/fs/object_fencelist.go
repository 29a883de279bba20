package fs

import (
	"context"
	"fmt"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A change by key must not land after a directory on its path has been renamed. Usually it claims its
// records to see to that, which takes two swaps in place of one. In a busy directory the rename pays instead.
//
// Invariant: a change by key goes without a claim only while its directory is on the fence list of
// every directory on its path, its own included. No directory moves unless its list is empty.
//
// A directory leaves a list in three steps, which anybody may take:
//
//  1. Its listing is marked as withdrawn. A change that sees the mark claims its records.
//  2. Its entries are fenced. A change that has not seen the mark has then landed, or starts again.
//  3. The listing is dropped.
//
// A listing cannot simply expire, since a front-end may be paused for any time between its watch and
// its swap. Nor could a rename find the busy directories by itself: they may be at any depth below it.

const (
	// maxListedDirs bounds the directories that a rename must fence.
	maxListedDirs = 16
	// A full list gives up a directory that has not been busy for minIdleTime.
	minIdleTime = Time(10 * time.Second)
	// That takes a thousand swaps. So only one in claimsPerRoom of the changes that find no room tries to make some.
	claimsPerRoom = 256
	// listClosedFor is longer than Linux waits before it sends a refused rename again.
	listClosedFor = Time(6 * time.Second)
)

// followToName is follow for a change that depends on nothing but its path, and the name at its end.
func (m *mutation) followToName(p path) (trail, error) {
	t, err := m.f.followUnclaimed(m.ctx, m.Tx, &m.c, p)
	if err != nil {
		return t, err
	}
	switch {
	case !t.reaches(p) || p.name == "":
		m.HoldWatches()
	case !watchListings(m.Tx, t):
		m.HoldWatches()
		if m.f.isWorthListing(m.Tx, t) {
			m.unlisted = t.dirs[1:]
		}
	case m.c.Attempt.FencesKey:
		m.FencedByLaterAttempts()
	}
	return t, nil
}

// watchListings reports whether the last directory of a trail is on all its lists, and makes tx depend on that.
func watchListings(tx *txn.Tx, t trail) bool {
	dir := t.last()
	for _, above := range slices.Backward(t.dirs[1:]) { // The root cannot be renamed.
		key := above.FenceListKey()
		listing := schema.DecodeFenceList(tx.Peek(key)).Find(dir)
		if !listing.IsInForce() {
			return false
		}
		tx.Watch(key, func(value []byte) bool { return schema.DecodeFenceList(value).Find(dir) == listing })
	}
	return true
}

// isWorthListing judges by hints whether to try to put the last directory of a trail on its lists.
func (f *FS) isWorthListing(tx *txn.Tx, t trail) bool {
	for _, above := range t.dirs[1:] {
		switch list := schema.DecodeFenceList(tx.Peek(above.FenceListKey())); {
		case list.Find(t.last()).IsInForce():
		case list.ClosedUntil > f.now():
			return false
		case len(list.Dirs) == maxListedDirs:
			return f.session.Random()%claimsPerRoom == 0
		}
	}
	return true
}

// listIfBusy follows a change that has claimed its records. It lists a busy directory in the
// background, so that the next ones need not. It costs only speed if it fails.
func (m *mutation) listIfBusy() {
	if m.unlisted != nil && len(m.dirs) > 0 && m.dirs[0].needsBusy != 0 {
		m.f.listLater(m.unlisted)
	}
}

func (f *FS) listLater(path []Ino) {
	if f.tight.Load() {
		return
	}
	f.listing.DoChan(fmt.Sprint(path), func() (any, error) { return nil, f.listLastOf(f.session.Context(), path) })
}

// listLastOf puts the last of a path's directories on the lists of them all, as far as it can.
func (f *FS) listLastOf(ctx context.Context, path []Ino) error {
	for _, above := range path {
		if isListed, err := f.putOnList(ctx, above, path[len(path)-1]); !isListed {
			return err
		}
	}
	return nil
}

func (f *FS) putOnList(ctx context.Context, above, dir Ino) (isListed bool, _ error) {
	var idle Ino
	for {
		var mustMakeRoom bool
		list, err := f.editFenceList(ctx, above, func(list *schema.FenceList) { mustMakeRoom = f.addListing(list, dir, idle) })
		switch {
		case err != nil:
		case list.Find(dir).IsInForce():
			return true, nil
		case mustMakeRoom:
			err = f.makeRoomOnList(ctx, above, list)
		case list.ClosedUntil > f.now() || idle != 0:
			return false, nil
		default:
			if idle, err = f.findIdle(ctx, list); idle == 0 {
				return false, err
			}
		}
		if err != nil {
			return false, err
		}
	}
}

// findIdle returns a listed directory that has gone or is no longer busy, or 0.
func (f *FS) findIdle(ctx context.Context, list schema.FenceList) (Ino, error) {
	view := f.db.View(ctx)
	for _, d := range list.Dirs {
		n, err := viewInode(view, d.Ino)
		if err = ignoring(err, ErrStale); err != nil {
			return 0, err
		}
		if f.now()-n.BusyUntil > minIdleTime {
			return d.Ino, nil
		}
	}
	return 0, nil
}

// addListing adds dir to a list if it can, or else withdraws the idle directory. It reports whether a withdrawn
// listing must be dropped first. It has then closed the list, or every session would fence the same leaves at once.
func (f *FS) addListing(list *schema.FenceList, dir, idle Ino) (mustMakeRoom bool) {
	now := f.now()
	idleAt := slices.IndexFunc(list.Dirs, func(d schema.ListedDir) bool { return d.Ino == idle })
	switch own := list.Find(dir); {
	case list.ClosedUntil > now || own.IsInForce():
		return false
	case own.IsWithdrawn: // Whoever withdrew it has given up.
	case len(list.Dirs) < maxListedDirs:
		list.Dirs = append(list.Dirs, schema.ListedDir{Ino: dir, ListedAt: now})
		return false
	case idleAt < 0:
		return false
	default:
		list.Dirs[idleAt].IsWithdrawn = true
	}
	list.ClosedUntil = now + listClosedFor
	return true
}

// makeRoomOnList follows addListing, and opens the list again unless a rename has closed it since.
func (f *FS) makeRoomOnList(ctx context.Context, dir Ino, past schema.FenceList) error {
	return f.dropWithdrawn(ctx, dir, past, func(list *schema.FenceList) {
		if list.ClosedUntil == past.ClosedUntil {
			list.ClosedUntil = 0
		}
	})
}

// editFenceList returns the list of a directory as edit has left it.
func (f *FS) editFenceList(ctx context.Context, dir Ino, edit func(*schema.FenceList)) (list schema.FenceList, _ error) {
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Rewrite(dir.Key(), inodeEdit(dir, func(n *schema.Inode) error {
			n.Flags |= schema.HasFenceList
			return nil
		}))
		tx.Rewrite(dir.FenceListKey(), func(old []byte) ([]byte, error) {
			list = schema.DecodeFenceList(old)
			edit(&list)
			return list.Encode(), nil
		})
		return nil
	})
	return list, err
}

// dropWithdrawn takes steps 2 and 3, for the listings that a past value of dir's list shows as withdrawn.
// It edits the list with also in the last step.
func (f *FS) dropWithdrawn(ctx context.Context, dir Ino, past schema.FenceList, also func(*schema.FenceList)) error {
	withdrawn := slices.DeleteFunc(past.Dirs, schema.ListedDir.IsInForce)
	if err := f.fenceListed(ctx, withdrawn); err != nil {
		return err
	}
	_, err := f.editFenceList(ctx, dir, func(list *schema.FenceList) {
		list.Dirs = slices.DeleteFunc(list.Dirs, func(d schema.ListedDir) bool { return slices.Contains(withdrawn, d) })
		also(list)
	})
	return err
}

// fenceListed fences the directories side by side, so that those which share the lanes share their swaps too.
func (f *FS) fenceListed(ctx context.Context, dirs []schema.ListedDir) error {
	ctx = txn.WithoutRequest(ctx)
	return parallel.Each(dirs, maxListedDirs, func(d schema.ListedDir) error {
		n, err := f.readInode(ctx, d.Ino)
		if err != nil {
			return ignoring(err, ErrStale) // Its removal has fenced it.
		}
		return translate(f.fenceEntries(ctx, &n, func(_, _ []byte) bool { return true }))
	})
}

// requireEmptyFenceList is for a directory that has a list, and that the mutation moves.
func (m *mutation) requireEmptyFenceList(dir Ino) error {
	key := dir.FenceListKey()
	emptyFirst := prerequisite(func() error { return ignoring(m.f.emptyFenceList(m.ctx, dir), ErrStale) })
	if len(schema.DecodeFenceList(m.Peek(key)).Dirs) > 0 {
		return emptyFirst
	}
	m.Rewrite(key, func(old []byte) ([]byte, error) {
		if len(schema.DecodeFenceList(old).Dirs) > 0 {
			return nil, emptyFirst
		}
		return nil, nil
	})
	return nil
}

func (f *FS) emptyFenceList(ctx context.Context, dir Ino) error {
	keepClosed := func(list *schema.FenceList) { list.ClosedUntil = f.now() + listClosedFor }
	list, err := f.editFenceList(ctx, dir, func(list *schema.FenceList) {
		keepClosed(list)
		for i := range list.Dirs {
			list.Dirs[i].IsWithdrawn = true
		}
	})
	if err != nil {
		return err
	}
	return f.dropWithdrawn(ctx, dir, list, keepClosed)
}

// fenceChangesByKey makes those that pass through a directory without a claim start again.
func (f *FS) fenceChangesByKey(ctx context.Context, dir *schema.Inode) error {
	if dir.Ino == Root {
		return f.fenceChangesInBuckets(ctx)
	}
	if !dir.Is(schema.HasFenceList) {
		return nil
	}
	value, err := f.db.Get(ctx, dir.Ino.FenceListKey())
	if err != nil {
		return translate(err)
	}
	return f.fenceListed(ctx, schema.DecodeFenceList(value).Dirs)
}

// fenceChangesInBuckets is fenceChangesByKey for the root. That has no list, since one
// would limit the whole cluster to maxListedDirs. A bucket that moves meanwhile is fenced by its rename.
func (f *FS) fenceChangesInBuckets(ctx context.Context) error {
	return f.forEachBucket(ctx, func(bucket Ino) error {
		n, err := f.readInode(ctx, bucket)
		if err != nil {
			return ignoring(err, ErrStale)
		}
		return f.fenceChangesByKey(ctx, &n)
	})
}
