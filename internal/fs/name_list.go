package fs

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A page of a listing needs the directory's inode, then its entries, and then their inodes. That is three round
// trips, each as slow as the slowest enclosure. So the page is first made from hints, and all the leaves that this
// guess leads to are read in one trip. The page itself is made only from those, and from further reads where the
// guess was wrong. The order of two reads is known only if the first finds what the guess had found before the trip.

// A DirPage is part of a directory's listing.
type DirPage struct {
	Dir     Attr // as it was before the entries were read
	Parent  Ino
	Entries []DirEntry // without "." and ".."
	End     bool

	mayBeRemoved bool // with a tree
	// attrs were read during the call, and after their inodes had been given these names.
	attrs map[namedIno]Attr
}

type namedIno struct {
	name string
	ino  Ino
}

// ReadDir lists up to limit entries after cookie. Cookies up to 2 mean the start.
// In a removed tree it fails with ErrStale, since it would show whatever has yet to be deleted.
func (f *FS) ReadDir(ctx context.Context, c Caller, dir Ino, cookie uint64, limit int) (DirPage, error) {
	return f.readDirForClient(ctx, pageQuery{c: c, dir: dir, cookie: cookie, limit: limit})
}

// ReadDirPlus is ReadDir for a caller who will pass the page to AttrsOfPage.
func (f *FS) ReadDirPlus(ctx context.Context, c Caller, dir Ino, cookie uint64, limit int) (DirPage, error) {
	return f.readDirForClient(ctx, pageQuery{c: c, dir: dir, cookie: cookie, limit: limit, wantsAttrs: true})
}

// AttrsOfPage is GetAttrs for a page's entries, to which "." and ".." may have been added.
// The attributes are from no earlier than the call that returned the page.
func (f *FS) AttrsOfPage(ctx context.Context, page DirPage) ([]Attr, error) {
	attrs := make([]Attr, len(page.Entries))
	var places []int
	var unread []Ino
	for i, e := range page.Entries {
		if attrs[i] = page.attrs[namedIno{e.Name, e.Ino}]; attrs[i].Ino == 0 {
			places, unread = append(places, i), append(unread, e.Ino)
		}
	}
	if unread == nil {
		return attrs, nil
	}
	rest, err := f.GetAttrs(ctx, unread)
	for i, attr := range rest {
		attrs[places[i]] = attr
	}
	return attrs, err
}

// A pageQuery is what a DirPage answers.
type pageQuery struct {
	c          Caller
	dir        Ino
	cookie     uint64
	limit      int
	wantsAttrs bool
}

func (f *FS) readDirForClient(ctx context.Context, q pageQuery) (DirPage, error) {
	page, err := f.readPage(ctx, q)
	if err != nil || !page.mayBeRemoved {
		return page, err
	}
	return page, f.run(ctx, func(tx *txn.Tx) error {
		if d := watchInode(tx, q.dir, nil); !d.Exists() || q.c.findsTreeRemoved(tx, d) {
			return ErrStale
		}
		return nil
	})
}

// readDir is ReadDir for Shoal's own walks, which go through removed trees too.
func (f *FS) readDir(ctx context.Context, c Caller, dir Ino, cookie uint64, limit int) (DirPage, error) {
	return f.readPage(ctx, pageQuery{c: c, dir: dir, cookie: cookie, limit: limit})
}

func (f *FS) readPage(ctx context.Context, q pageQuery) (DirPage, error) {
	if realmOf(ctx).isList() {
		return f.readSnapshotList(ctx, q.c, q.cookie, q.limit)
	}
	now := f.nowIn(ctx)
	view, hint, attrs := f.readGuessedLeaves(ctx, q, now)
	value, err := view.Get(q.dir.Key())
	if !bytes.Equal(value, hint) {
		view.ForgetAllBut(q.dir.Key()) // The entries in other leaves may be older.
	}
	d := schema.DecodeInode(q.dir, value)
	if err = cmp.Or(translate(err), q.c.mayUseDir(&d, MayRead)); err != nil {
		return DirPage{}, err
	}
	page, err := f.pageIn(view, &d, q, now)
	page.attrs = attrs
	return page, err
}

// maxLeavesForNextPage bounds the leaves of entries that are read beyond a guess.
const maxLeavesForNextPage = 512

// readGuessedLeaves also returns the hint of the directory's inode. If a read fails, that may be of
// a leaf which the page does not need, and so the view is merely empty.
func (f *FS) readGuessedLeaves(ctx context.Context, q pageQuery, now Time) (_ *txn.View, hint []byte, _ map[namedIno]Attr) {
	view := f.db.View(ctx)
	if !realmOf(ctx).IsLive() {
		return view, nil, nil // A snapshot's hints need no check.
	}
	guess := f.db.Guess(ctx)
	hint, _ = guess.Get(q.dir.Key())
	d := schema.DecodeInode(q.dir, hint)
	if q.c.mayUseDir(&d, MayRead) != nil {
		return view, nil, nil
	}
	guessed, err := f.pageIn(guess, &d, q, now)
	guessed.End = guessed.End && err == nil // What it has found before an error is a guess too.
	keys := guess.Wanted()
	if !guessed.End {
		// As many leaves again let the next page be guessed too.
		ahead := min(max(2*len(keys), q.limit/namesInALeaf), maxLeavesForNextPage)
		keys = append(keys, view.Lacking(entryRanges(&d, int(laneOf(q.cookie))), ahead)...)
	}

	var entries []DirEntry
	if q.wantsAttrs && q.c.May(d.Attr, MayExecute) {
		entries = guessed.Entries
		if q.cookie < firstCookie {
			entries = append(entries, DirEntry{Name: ".", Ino: d.Ino}, DirEntry{Name: "..", Ino: d.Parent})
		}
	}
	inos := make([]Ino, len(entries))
	for i, e := range entries {
		inos[i] = e.Ino
	}
	found, _, err := f.getAttrsIn(ctx, view, Caller{}, inos, keys)
	if err != nil {
		return f.db.View(ctx), nil, nil
	}
	attrs := make(map[namedIno]Attr, len(entries))
	for i, e := range entries {
		attrs[namedIno{e.Name, e.Ino}] = found[i]
	}
	return view, hint, attrs
}

func (f *FS) pageIn(view *txn.View, d *schema.Inode, q pageQuery, now Time) (DirPage, error) {
	page := DirPage{Dir: d.AttrAt(now), Parent: d.Parent, End: true, mayBeRemoved: d.Is(mayBeInRemovedTree)}
	if q.cookie >= 1<<cookieBits {
		return page, nil
	}
	// A lane is stored by name and listed by cookie, so it is read whole.
	lane := laneOf(q.cookie)
	err := scanManyEntries(view, d, int(lane), q.limit, func(key, value []byte) bool {
		ino, kind := schema.DecodeTarget(value)
		if ino == 0 {
			// A removal flags a directory before it deletes there, but may have done both since the inode was read.
			_, deletedAt := schema.DecodeLink(value)
			page.mayBeRemoved = page.mayBeRemoved || deletedAt > now-Time(txn.ClockError)
			return true
		}
		name := schema.KeyName(key)
		e := DirEntry{name, ino, kind, f.cookie(name)}
		if laneOf(e.Cookie) != lane && len(page.Entries) >= q.limit {
			page.End = false
			return false
		}
		if lane = laneOf(e.Cookie); e.Cookie > q.cookie {
			page.Entries = append(page.Entries, e)
		}
		return true
	})
	page.sortAndLimit(q.limit)
	return page, translate(err)
}

func (page *DirPage) sortAndLimit(limit int) {
	slices.SortFunc(page.Entries, func(a, b DirEntry) int { return cmp.Compare(a.Cookie, b.Cookie) })
	if len(page.Entries) > limit {
		page.Entries, page.End = page.Entries[:limit], false
	}
}
