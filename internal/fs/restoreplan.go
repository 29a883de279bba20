package fs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A restore changes the trash from which it chooses. What it has displaced is then the latest
// at its path, and a tree's directories no longer say when the tree was removed. So one that is
// run again cannot choose again. It writes down its choice before it changes anything, and the
// same command carries on with that until it has come to the end. Meanwhile none of those items expires.
//
// A plan is stored in pieces, and counts only while all are there. Its items are in the order of
// their inodes, and each number is relative to the one before.
//
//	key    | Restores | hash of the command (16) | began | index |
//	value  | pieces | count | { inode | deleted } ... |
type restorePlan struct {
	began Time
	// items says when each was deleted. An inode may be restored, and be deleted again.
	items map[Ino]Time
}

// onlyNeeded takes the place of that time for an inode that has not been chosen, but must not
// expire either: a directory above an item, or the file that a name stands for.
const onlyNeeded Time = 0

const (
	planPrefixSize = 1 + 16
	planKeySize    = planPrefixSize + 8 + 8
	// maxPlanPiece leaves room in a record for one more item, and the counts.
	maxPlanPiece = txn.MaxValue - 48
	// planLifetime is when the sweep deletes the plan of a restore that nobody has run again.
	planLifetime = Time(30 * 24 * time.Hour)
)

func planPrefix(top string, o RestoreOptions) []byte {
	period := o.Period
	if period == "" {
		period = fmt.Sprint(o.Since, o.Before)
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %t", top, period, o.Replace))
	return append([]byte{keyspace.Restores}, hash[:planPrefixSize-1]...)
}

func planBegan(key []byte) Time { return Time(binary.BigEndian.Uint64(key[planPrefixSize:])) }

func (p *restorePlan) records(prefix []byte) (records []record) {
	var piece codec.Writer
	var pieces []codec.Writer
	var previous Ino
	var deleted Time
	var count uint64
	for i, ino := range slices.Sorted(maps.Keys(p.items)) {
		piece = piece.Uint(uint64(ino - previous)).Int(int64(p.items[ino] - deleted))
		previous, deleted = ino, p.items[ino]
		count++
		if len(piece) > maxPlanPiece || i == len(p.items)-1 {
			pieces = append(pieces, append(codec.Writer(nil).Uint(count), piece...))
			piece, previous, deleted, count = nil, 0, 0, 0
		}
	}
	for i, piece := range pieces {
		key := codec.Writer(slices.Clone(prefix)).Word(uint64(p.began)).Word(uint64(i))
		records = append(records, record{key, append(codec.Writer(nil).Uint(uint64(len(pieces))), piece...)})
	}
	return records
}

// readPiece adds a piece's items to the plan, and returns how many pieces it has in all.
func (p *restorePlan) readPiece(r *codec.Reader) (pieces uint64) {
	pieces = r.Uint()
	var ino Ino
	var deleted Time
	for range r.Count() {
		ino += Ino(r.Uint())
		deleted += Time(r.Int())
		p.items[ino] = deleted
	}
	return pieces
}

func checkPlanPiece(key, value []byte) error {
	r := codec.NewReader(value)
	(&restorePlan{items: map[Ino]Time{}}).readPiece(&r)
	r.Require(len(key) == planKeySize)
	return r.End()
}

// findPlan returns the latest whole plan of a command, or nil.
func (f *FS) findPlan(ctx context.Context, prefix []byte) (whole *restorePlan, _ error) {
	var plan *restorePlan
	var found uint64
	err := f.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if plan == nil || plan.began != planBegan(key) {
			plan, found = &restorePlan{planBegan(key), map[Ino]Time{}}, 0
		}
		r := codec.NewReader(value)
		found++
		if plan.readPiece(&r) == found {
			whole = plan
		}
		return true
	})
	return whole, translate(err)
}

// isOutdated reports whether a directory at top, or above it, has been removed since the
// plan was made. The command then means that newer tree.
func (p *restorePlan) isOutdated(items []TrashItem, top string) bool {
	return slices.ContainsFunc(items, func(item TrashItem) bool {
		return item.Kind == Directory && !item.isKey() && item.Deleted > p.began && isWithin(top, item.Path)
	})
}

// left returns the plan's items that are still in the trash.
func (p *restorePlan) left(items []TrashItem) (left []*TrashItem) {
	for i, item := range items {
		if deleted, planned := p.items[item.Ino]; planned && deleted == item.Deleted {
			left = append(left, &items[i])
		}
	}
	return left
}

func (f *FS) writePlan(ctx context.Context, prefix []byte, items []TrashItem, chosen []*TrashItem) error {
	if !f.session.Map().Has(cluster.ExactRestores) {
		return nil
	}
	plan := restorePlan{f.now(), map[Ino]Time{}}
	parentOf := map[Ino]Ino{} // the directories in the trash that have yet to be needed
	for _, item := range items {
		plan.began = max(plan.began, item.Deleted) // That may be by a faster clock.
		if item.Kind == Directory && !item.isKey() {
			parentOf[item.Ino] = item.parent
		}
	}
	for _, item := range chosen {
		if item.standsFor != 0 {
			plan.items[item.standsFor] = onlyNeeded
		}
		for dir := item.parent; parentOf[dir] != 0; {
			plan.items[dir] = onlyNeeded
			above := parentOf[dir]
			delete(parentOf, dir)
			dir = above
		}
	}
	for _, item := range chosen {
		plan.items[item.Ino] = item.Deleted
	}
	if err := f.mayGrow(); err != nil {
		return err
	}
	for _, piece := range plan.records(prefix) { // One at a time, since a leaf holds only a few.
		if err := f.putAll(ctx, []record{piece}); err != nil {
			return err
		}
	}
	return nil
}

// dropPlans deletes all the plans of a command.
func (f *FS) dropPlans(ctx context.Context, prefix []byte) error {
	return f.inBatches(ctx, f.db.Scan, prefix, keyspace.End(prefix), func(keys [][]byte) error {
		return f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
			tx.Put(keys[i], nil)
			return nil
		}, nil)
	})
}

// withoutPlanned leaves out the inodes that a restore has chosen, or needs, and has yet to bring back. Their
// time must have been found to be up before this call: see isTooLateFor.
func (f *FS) withoutPlanned(ctx context.Context, due []inode) ([]inode, error) {
	view := f.db.View(ctx)
	from := []byte{keyspace.Restores}
	end := keyspace.End(from)
	for len(due) > 0 {
		var plan storedPlan
		err := view.Scan(from, end, func(key, value []byte) bool {
			r := codec.NewReader(value)
			plan = storedPlan{view, slices.Clone(key[:min(len(key), planKeySize-8)]), int(r.Uint())}
			return false
		})
		if err == nil && plan.prefix == nil {
			break
		}
		due = slices.DeleteFunc(due, func(n inode) (isPlanned bool) {
			if err == nil {
				isPlanned, err = plan.holds(n.Ino, n.asInTrash().removedAt)
			}
			return isPlanned
		})
		if err = translate(err); errors.Is(err, ErrDamaged) {
			break // No restore can read it either, and it must not keep all trash for ever.
		} else if err != nil {
			return nil, err
		}
		from = keyspace.End(plan.prefix)
	}
	return due, nil
}

// A storedPlan is one that is searched where it lies, since it may have millions of items.
type storedPlan struct {
	view   *txn.View
	prefix []byte // of its pieces' keys
	pieces int
}

func (p storedPlan) holds(ino Ino, deleted Time) (_ bool, failure error) {
	var found []byte // the last piece that begins no later than ino
	sort.Search(p.pieces, func(i int) bool {
		value, err := p.view.Get(codec.Writer(slices.Clone(p.prefix)).Word(uint64(i)))
		failure = cmp.Or(failure, err)
		r := codec.NewReader(value)
		r.Uint() // pieces
		r.Uint() // count
		isBeyond := value == nil || Ino(r.Uint()) > ino
		if !isBeyond {
			found = value
		}
		return isBeyond
	})
	piece := restorePlan{items: map[Ino]Time{}}
	piece.readPiece(new(codec.NewReader(found)))
	at, isPlanned := piece.items[ino]
	return isPlanned && (at == deleted || at == onlyNeeded), failure
}

// isTooLateFor reports whether the sweep may have begun on a chosen tree before a plan, which was
// written at the given time, could keep it. What it took may never have been listed.
func isTooLateFor(chosen []*TrashItem, written Time) bool {
	const clockError = Time(300 * time.Millisecond)
	return slices.ContainsFunc(chosen, func(item *TrashItem) bool { return item.withTree && item.Expires < written+clockError })
}
