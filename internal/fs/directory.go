package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/txn"
)

// A change to an entry normally updates the directory's times in the same
// transaction. In a storm that would make every writer queue on one record, so
// the directory is declared busy until a time a little way ahead instead. Until
// then it reports the clock as its mtime, which makes clients drop their caches,
// and writers only read it. After that its times stand still by themselves.
//
// Removing a directory must shut out those writers. It marks the directory as
// dying, fences its entries and finds none, and then deletes the inode if the
// mark is still there. A writer that sees the mark takes it off.
const (
	// maxBurst is how many changes, each within burstGap of the last, make a storm.
	maxBurst = 64
	burstGap = Time(time.Second)
	// So does a change to the inode that has to be tried more than maxTries times.
	maxTries = 2
	// A writer makes a directory busy for busyFor, once less than busyMargin is left.
	busyFor    = Time(1500 * time.Millisecond)
	busyMargin = Time(500 * time.Millisecond)
	// maxCounted is how many subdirectories a busy directory bothers to count.
	maxCounted = 64
)

// A dirChange is a transaction's change to the entries of one directory.
type dirChange struct {
	*inode
	Delta
	// slots are the names that the request has changed, now or in an earlier copy.
	slots [2]*slot
	// needsBusy, if not 0, is a time until which the directory must be busy.
	needsBusy Time
	busyEnds  Time
	subdirs   int
}

// openDir checks that c may change dir's entries.
func (f *FS) openDir(tx *txn.Tx, c Caller, dir Ino, d *dirChange) error {
	*d = dirChange{}
	d.inode = watchInode(tx, dir, func(_, current *inode) bool {
		if d.needsBusy == 0 {
			return true
		}
		d.busyEnds = current.busyUntil
		d.After = current.attr(f.now())
		return current.spares(d.needsBusy, d.subdirs)
	})
	return c.mayUseDir(d.inode, MayWrite|MayExecute)
}

func (c Caller) mayUseDir(n *inode, want Permission) error {
	switch {
	case !n.exists():
		return ErrStale
	case n.Kind != Directory:
		return ErrNotDir
	case !c.May(n.Attr, want):
		return ErrAccess
	}
	return nil
}

// spares reports whether a change need not write the directory's inode.
func (n *inode) spares(until Time, subdirs int) bool {
	return n.busyUntil >= until && n.dying == 0 && !n.is(mtimePinned) && (subdirs == 0 || n.is(uncounted))
}

// touchDir adds to tx whatever the directory needs when an entry changes, and
// its subdirectories by the given number.
func (f *FS) touchDir(ctx context.Context, tx *txn.Tx, d *dirChange, subdirs int) error {
	now, dir := f.now(), d.Ino
	if d.spares(now+busyMargin, subdirs) {
		d.needsBusy, d.subdirs = now+busyMargin, subdirs
		return nil
	}
	storm := d.busyUntil > now || d.burst >= maxBurst && now-max(d.Ctime, d.busyUntil) < burstGap
	counting := subdirs != 0 && !d.is(uncounted) && d.Links < maxCounted
	giveWay := chore(func() error { return f.makeBusy(ctx, dir, subdirs != 0) })
	if tx.Contended() || storm && !counting {
		return giveWay
	}
	tries := 0
	editInode(tx, dir, func(n *inode) error {
		now := f.now()
		if !n.sameAccess(d.inode) || n.spares(now+busyMargin, subdirs) {
			return txn.Retry()
		}
		if tries++; tries > maxTries {
			return giveWay
		}
		if d.Before = (Attr{}); n.busyUntil <= now {
			d.Before = n.attr(now)
		}
		if now-max(n.Ctime, n.busyUntil) > burstGap {
			n.burst = 0
		}
		n.modified(now)
		n.burst, n.dying, n.flags = min(n.burst+1, maxBurst), 0, n.flags&^mtimePinned
		if !n.is(uncounted) {
			n.Links = uint32(int(n.Links) + subdirs)
		}
		d.After = n.attr(now)
		return nil
	})
	return nil
}

func (f *FS) makeBusy(ctx context.Context, dir Ino, stopCounting bool) error {
	err := f.change(ctx, dir, func(n *inode) error {
		now := f.now()
		if n.busyUntil < now+2*busyMargin {
			n.busyUntil = now + busyFor
		}
		n.dying, n.flags = 0, n.flags&^mtimePinned
		n.setFlag(uncounted, n.is(uncounted) || stopCounting)
		return nil
	})
	if errors.Is(err, ErrStale) {
		return nil // the caller will see for itself
	}
	return err
}

// closeDir follows the commit. If that was slow, the directory's times may have
// stopped before the entry appeared, and must move once more before the ack.
func (f *FS) closeDir(ctx context.Context, d *dirChange) error {
	if err := cmp.Or(f.restamp(ctx, d.slots[0]), f.restamp(ctx, d.slots[1])); err != nil {
		return err
	}
	if d.needsBusy == 0 || f.now() < d.busyEnds-busyMargin/4 {
		return nil
	}
	return f.makeBusy(ctx, d.Ino, false)
}

// vacancy is one request's proof that a directory is empty, or that it is not.
type vacancy struct {
	dir  Ino
	mark uint64
	// emptied is when its last name was removed, or 0 if long ago.
	emptied Time
	// occupant is the key of a name that was found in it, or nil.
	occupant []byte
}

// requireVacant makes tx depend on dir being empty, and staying so. A refusal
// rests on tx too: the directory may have been renamed since it was scanned.
func (f *FS) requireVacant(ctx context.Context, tx *txn.Tx, c Caller, dir Ino, proof *vacancy) error {
	switch n := decodeInode(dir, tx.Get(dir.key())); {
	case !n.exists():
		return dangling(dir)
	case proof.dir != dir:
	case proof.occupant != nil:
		if ino, _ := decodeTarget(tx.Get(proof.occupant)); ino != 0 {
			return ErrNotEmpty
		}
	case proof.mark == n.dying:
		return nil
	}
	return chore(func() (err error) {
		if *proof, err = f.survey(ctx, c, dir, f.db.Scan); err != nil || proof.occupant != nil {
			return err
		}
		var mark uint64
		err = f.change(ctx, dir, func(n *inode) error {
			n.dying = cmp.Or(n.dying, f.session.Random()|1)
			mark = n.dying
			return nil
		})
		if err != nil {
			*proof = vacancy{}
			return ignoring(err, ErrStale)
		}
		*proof, err = f.survey(ctx, c, dir, f.db.Fence)
		proof.mark = mark
		return err
	})
}

type scanner func(ctx context.Context, from, to []byte, visit txn.Visitor) error

func (f *FS) survey(ctx context.Context, c Caller, dir Ino, scan scanner) (vacancy, error) {
	v := vacancy{dir: dir}
	from, to := dir.span(entryRecord)
	err := scan(ctx, from, to, func(key, value []byte) bool {
		e := decodeEntry(value)
		if v.emptied = max(v.emptied, c.pruned.date(key, e)); e.ino != 0 {
			v.occupant = key
		}
		return e.ino == 0
	})
	return v, err
}

// Lookup understands "." and "..". It returns dirAttr with ErrNotFound too.
func (f *FS) Lookup(ctx context.Context, c Caller, dir Ino, name string) (found, dirAttr Attr, err error) {
	now := f.now()
	err = f.run(ctx, func(tx *txn.Tx) error {
		found = Attr{}
		// The directory's attributes must be no newer than the entry, or a client
		// would cache the one under the other. Older ones only cost it a miss.
		d := watchInode(tx, dir, func(past, current *inode) bool {
			return past.parent == current.parent && past.Ctime == current.Ctime && past.busyUntil == current.busyUntil
		})
		dirAttr = d.attr(now)
		if err := cmp.Or(c.mayUseDir(d, MayExecute), checkName(name)); err != nil {
			return err
		}
		ino := dir
		if name == ".." {
			ino = d.parent
		} else if name != "." {
			if ino = f.resolve(tx, dir, name, now).ino; ino == 0 {
				return ErrNotFound
			}
		}
		if !watchInode(tx, ino, func(_, current *inode) bool { found = current.attr(now); return true }).exists() {
			return dangling(ino)
		}
		return nil
	})
	return found, dirAttr, err
}

// A DirPage is part of a directory's listing.
type DirPage struct {
	Dir     Attr // read before the entries
	Parent  Ino
	Entries []DirEntry // without "." and ".."
	End     bool
}

// ReadDir lists up to limit entries after cookie. Cookies up to 2 mean the start.
func (f *FS) ReadDir(ctx context.Context, c Caller, dir Ino, cookie uint64, limit int) (DirPage, error) {
	now := f.now()
	d, err := f.readInode(ctx, dir)
	if err = cmp.Or(err, c.mayUseDir(&d, MayRead)); err != nil {
		return DirPage{}, err
	}
	page := DirPage{Dir: d.attr(now), Parent: d.parent, End: true}
	if cookie >= 1<<cookieBits {
		return page, nil
	}
	// A lane is stored by name and listed by cookie, so it is read whole.
	lane := laneOf(cookie)
	_, end := dir.span(entryRecord)
	err = f.db.Scan(ctx, dir.entryKey(lane, ""), end, func(key, value []byte) bool {
		ino, kind := decodeTarget(value)
		if ino == 0 {
			return true
		}
		name := keyName(key)
		e := DirEntry{name, ino, kind, f.cookie(name)}
		if laneOf(e.Cookie) != lane && len(page.Entries) >= limit {
			page.End = false
			return false
		}
		if lane = laneOf(e.Cookie); e.Cookie > cookie {
			page.Entries = append(page.Entries, e)
		}
		return true
	})
	slices.SortFunc(page.Entries, func(a, b DirEntry) int { return cmp.Compare(a.Cookie, b.Cookie) })
	if len(page.Entries) > limit {
		page.Entries, page.End = page.Entries[:limit], false
	}
	return page, translate(err)
}
