package fs

import (
	"context"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/project"
	"shoal/internal/txn"
)

// The sweep deletes expired items in no particular order, and leaves no sign of them. So a restore that
// finds an item which has ever been due cannot know that it has found all the others.
//
// A project's period does not tell what was due before it was lengthened. Its drop box remembers
// that, in the place of MarkedAt, since it is never a key.

// trashClockError is how far the sweep's clock may be from that of a tool.
const trashClockError = Time(300 * time.Millisecond)

// dueBefore returns the time before which items must have been deleted to be due now, on any clock.
func dueBefore(period time.Duration, now Time) Time {
	if period == 0 {
		return now - trashClockError // What is deleted just after the trash is turned on must not seem older.
	}
	return now - Time(period) + trashClockError
}

// onceDueBefore is dueBefore, for the shorter periods that a drop box's project has had.
func onceDueBefore(box *schema.Inode) Time { return box.MarkedAt }

// noteLengthening makes tx tell a drop box that its project has had the given period until now.
func (f *FS) noteLengthening(tx *txn.Tx, box Ino, former time.Duration) {
	tx.Rewrite(box.Key(), inodeEdit(box, func(n *schema.Inode) error {
		n.MarkedAt = max(n.MarkedAt, dueBefore(former, f.now()))
		return nil
	}))
}

// isTooLateFor reports whether any chosen item had expired before it was safe from the sweep.
// The sweep may then have taken others, which were never listed.
//
// A file that stands alone may fall due after it was listed. Where files keep being deleted, one always
// does. It is no part of a whole, and if the sweep takes it, the restore finds that it has gone.
func (f *FS) isTooLateFor(ctx context.Context, chosen []*TrashItem, safeSince Time) (bool, error) {
	oldest := map[Ino]Time{}
	for _, item := range chosen {
		if at, isKnown := oldest[item.project]; item.project != 0 && (!isKnown || item.Deleted < at) {
			oldest[item.project] = item.Deleted
		}
	}
	for id, deleted := range oldest {
		// The period is read first, since it may be lengthened between the reads.
		p, err := f.ledger.Get(ctx, project.ID(id))
		isDue := func(item *TrashItem) bool {
			return item.project == id && !item.standsAlone && item.Deleted < dueBefore(p.Trash, safeSince)
		}
		if err != nil || p.Trash == 0 || slices.ContainsFunc(chosen, isDue) {
			return err == nil, translate(err)
		}
		top, err := f.readInode(ctx, id)
		var box schema.Inode
		if err == nil {
			box, err = f.readInode(ctx, top.DropBox)
		}
		if err = ignoring(err, ErrStale); err != nil || deleted < onceDueBefore(&box) {
			return err == nil, err
		}
	}
	return false, nil
}
