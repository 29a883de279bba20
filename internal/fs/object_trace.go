package fs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// An answer about a key must leave its trace even if the key's directory does not
// exist. Otherwise an older request could yet make the directory, and put the key
// or let a held copy of this one do what its client was told it had not.
//
// A replacing stamp on the missing name would do, but would also refuse the slow
// puts of all other keys below it. So the name gets only a merged stamp, which stops
// a held rename or mkdir, and which an rmdir passes on. The replacing stamp goes on
// a dead end: a record with no value, beside the deepest directory that does exist,
// for a hash of the rest of the key. A request looks at the dead end of its key in every
// directory on its way.

// deadEndKey returns the dead end of a path in the directory at the given level.
func (f *FS) deadEndKey(t trail, p path, level int) []byte {
	return f.deadEndIn(t.dirs[level], p.from(level))
}

// deadEndIn returns the dead end of the rest of a path that has come to dir.
func (f *FS) deadEndIn(dir Ino, rest path) []byte {
	return dir.Numbered(schema.DeadEndRecord, f.cookie(strings.Join(rest.dirs, "/")+"/"+rest.name))
}

// meetDeadEnds makes tx meet the stamps on a path's dead ends, if it needs to.
func (f *FS) meetDeadEnds(tx *txn.Tx, t trail, p path) {
	if tx.Request() == nil {
		return
	}
	// The root has none. The name of a missing bucket takes the replacing stamp itself.
	for level := 1; level < min(len(t.dirs), len(p.dirs)); level++ {
		tx.WatchAbsent(f.deadEndKey(t, p, level))
	}
}

// traceKey leaves the trace of an answer about a key that does not end in a slash,
// or whose directory is missing.
func (f *FS) traceKey(ctx context.Context, tx *txn.Tx, c Caller, t trail, p path) error {
	s, err := f.slotForTrace(ctx, tx, c, t, p)
	if s != nil {
		f.stampKey(tx, s, t, p)
	}
	return err
}

// slotForTrace reads the last name on a path that is in a directory which exists.
// It returns nil if c may leave no trace there, or if a prerequisite comes first.
func (f *FS) slotForTrace(ctx context.Context, tx *txn.Tx, c Caller, t trail, p path) (*slot, error) {
	dir := t.last()
	d := watchInode(tx, dir, func(past, current *schema.Inode) bool { return past.Dying == current.Dying })
	if c.mayUseDir(d, MayWrite|MayExecute) != nil {
		tx.LeaveNoTrace()
		return nil, nil
	}
	if d.Dying != 0 {
		// An rmdir may have looked here already, and would drop the stamp unseen.
		return nil, prerequisite(func() error { return ignoring(f.reprieve(ctx, dir), ErrStale) })
	}
	if err := f.paceTracesIn(d.Project); err != nil {
		return nil, err
	}
	if t.reaches(p) {
		return f.getSlot(tx, dir, p.name), nil
	}
	return f.getSlot(tx, dir, p.dirs[len(t.dirs)-1]), nil
}

// stampKey adds the replacing stamp to the merged one that s gets for being read.
func (f *FS) stampKey(tx *txn.Tx, s *slot, t trail, p path) {
	switch {
	case !t.reaches(p):
		tx.Stamp(f.deadEndKey(t, p, len(t.dirs)-1))
	case s.Kind != Directory: // The puts of other keys depend on a directory's name.
		tx.Stamp(s.key)
	}
}

// An earlyDeadEnd is one request's attempt to stamp a dead end ahead of its transaction.
type earlyDeadEnd struct {
	isTried bool
	stamped []byte // the key, if it succeeded
}

// stampDeadEnd is stampKey for a key below the missing name s.
//
// If the two records are in different leaves, one transaction would put an intent on the
// name. All the keys below it share that, so their deletes would go one at a time. Instead
// the dead end is stamped first, by itself. Stamps only grow, so whoever makes the directory
// after tx has found it missing will meet that stamp, just as if tx had written it.
func (f *FS) stampDeadEnd(ctx context.Context, tx *txn.Tx, s *slot, deadEnd []byte, early *earlyDeadEnd) error {
	if bytes.Equal(early.stamped, deadEnd) {
		return nil
	}
	if early.isTried || tx.Together(s.key, deadEnd) {
		tx.Stamp(deadEnd)
		return nil
	}
	return prerequisite(func() error {
		early.isTried = true
		err := f.db.Run(ctx, func(tx *txn.Tx) error {
			tx.Stamp(deadEnd)
			return nil
		})
		if err == nil {
			early.stamped = deadEnd
		}
		return ignoring(err, txn.ErrFull) // A delete would wait for room if its prerequisite lacked that.
	})
}

// errRefusedAbove ends a transaction that is run only for its trace.
var errRefusedAbove = errors.New("the protocol has refused the request")

// RefusePut must be called before a put is refused for a reason that may go away,
// and that Put has not seen, as when the source of a copy is missing. A copy of the
// request that is held elsewhere then cannot take effect after the refusal.
func (f *FS) RefusePut(ctx context.Context, c Caller, bucket, key string) error {
	p, err := parsePath(bucket, key)
	if err != nil || key == "" {
		return nil // No copy of the request can succeed.
	}
	ctx = f.begin(ctx, c)
	err = f.run(ctx, func(tx *txn.Tx) error {
		tx.NeedsRoom(growthTrace)
		t, err := f.follow(ctx, tx, &c, p)
		switch {
		case err != nil:
			return err
		case t.reaches(p) && p.name == "":
			return f.traceMark(tx, c, t.last())
		}
		return cmp.Or(f.traceKey(ctx, tx, c, t, p), errRefusedAbove)
	})
	return ignoring(deferIfFull(err), errRefusedAbove, ErrNoBucket, ErrAccess)
}

// traceMark is traceKey for a key that ends in a slash, and whose directory exists.
func (f *FS) traceMark(tx *txn.Tx, c Caller, dir Ino) error {
	if err := c.mayUseDir(watchInode(tx, dir, nil), MayWrite); err != nil {
		return err
	}
	f.grow(tx)
	mergeInode(tx, dir, func(n *schema.Inode) error {
		stampMark(n, tx.Request(), false)
		return nil
	})
	return nil
}

// RefusePart is RefusePut for a part of an upload that c has found with Upload.
func (f *FS) RefusePart(ctx context.Context, c Caller, u Upload, number int) error {
	err := f.run(f.begin(ctx, c), func(tx *txn.Tx) error {
		tx.NeedsRoom(growthTrace)
		tx.Get(u.ID.Numbered(schema.PartRecord, uint64(number)))
		return errRefusedAbove
	})
	return ignoring(deferIfFull(err), errRefusedAbove)
}
