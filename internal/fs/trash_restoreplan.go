package fs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A restore changes the trash from which it chooses. What it has displaced is then the latest
// at its path, and a tree's directories no longer say when the tree was removed. So one that is
// run again cannot choose again. It writes down its choice before it changes anything, and the
// same command carries on with that until it has come to the end: see trash_resume.go. Meanwhile none of those items expires.
//
// A plan is stored in pieces, and counts only while all are there. Its items are in the order of
// their inodes, and each number is relative to the one before. The last piece holds only notes.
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

// Notes are stored as items, under numbers that no inode has, so earlier builds pass over them.
const (
	firstNote = namesNote
	// namesNote counts the chosen items that stand for names of other files.
	namesNote Ino = math.MaxUint64 - 2
	// oldestKeyNote is when the oldest key was deleted that comes back with its directory, or 0.
	oldestKeyNote Ino = math.MaxUint64 - 1
	// tooLateNote is 1 if the sweep may have come before the plan, or a chosen name has been purged, and else 0.
	tooLateNote Ino = math.MaxUint64
)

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

func planPieces(items map[Ino]Time) (pieces []codec.Writer) {
	var piece codec.Writer
	var previous Ino
	var deleted Time
	var count uint64
	for i, ino := range slices.Sorted(maps.Keys(items)) {
		piece = piece.Uint(uint64(ino - previous)).Int(int64(items[ino] - deleted))
		previous, deleted = ino, items[ino]
		count++
		if len(piece) > maxPlanPiece || i == len(items)-1 {
			pieces = append(pieces, append(codec.Writer(nil).Uint(count), piece...))
			piece, previous, deleted, count = nil, 0, 0, 0
		}
	}
	return pieces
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
func (f *FS) findPlan(ctx context.Context, prefix []byte) (latest *restorePlan, _ error) {
	var plan *restorePlan
	var found uint64
	err := f.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if plan == nil || plan.began != planBegan(key) {
			plan, found = &restorePlan{planBegan(key), map[Ino]Time{}}, 0
		}
		r := codec.NewReader(value)
		found++
		if plan.readPiece(&r) == found {
			latest = plan
		}
		return true
	})
	return latest, translate(err)
}

// has reports whether the plan has chosen an inode, or needs it.
func (p *restorePlan) has(ino Ino) bool {
	_, isPlanned := p.items[ino]
	return isPlanned
}

// left returns the plan's items that are still in the trash.
func (p *restorePlan) left(items []TrashItem) (left []*TrashItem) {
	for i, item := range items {
		if p.items[item.Ino] == item.Deleted || p.isTakenOverBy(&item) {
			left = append(left, &items[i])
		}
	}
	return left
}

// chosen returns the inodes that are neither only needed nor notes, in order.
func (p *restorePlan) chosen() []Ino {
	isOther := func(ino Ino) bool { return p.items[ino] == onlyNeeded || ino >= firstNote }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.items)), isOther)
}

// oldest returns when the first of the chosen items was deleted.
func (p *restorePlan) oldest() Time {
	oldest := p.began
	for _, ino := range p.chosen() {
		oldest = min(oldest, p.items[ino])
	}
	return oldest
}

// newest returns when the last of the chosen items was deleted.
func (p *restorePlan) newest() (newest Time) {
	for _, ino := range p.chosen() {
		newest = max(newest, p.items[ino])
	}
	return newest
}

// newPlan also keeps the directories that are not in the trash, since they may go there before their files are back.
func newPlan(now Time, paths *atlas, items []TrashItem, chosen []*TrashItem) restorePlan {
	plan := restorePlan{now, map[Ino]Time{}}
	for _, item := range items {
		plan.began = max(plan.began, item.Deleted) // That may be by a faster clock.
	}
	for _, item := range chosen {
		if item.standsFor != 0 {
			plan.items[item.standsFor] = onlyNeeded
		}
		for dir := item.parent; paths.parents[dir] != 0; dir = paths.parents[dir] {
			if _, isKept := plan.items[dir]; isKept {
				break
			}
			plan.items[dir] = onlyNeeded
		}
	}
	for _, item := range chosen {
		plan.items[item.Ino] = item.Deleted
	}
	return plan
}

// writePlan asks judge whether the sweep may have come first, and returns the answer. That can be judged only
// once all the items are kept, and a restore that is run again must know it. So the notes are written last.
func (f *FS) writePlan(ctx context.Context, prefix []byte, plan restorePlan, notes map[Ino]Time, judge func() (bool, error)) (isTooLate bool, err error) {
	if err := cmp.Or(f.measureIfDue(ctx), f.mayGrow()); err != nil {
		return false, err
	}
	pieces := planPieces(plan.items)
	write := func(index int, piece codec.Writer) error {
		key := codec.Writer(slices.Clone(prefix)).Word(uint64(plan.began)).Word(uint64(index))
		return f.putAll(ctx, []schema.Record{{Key: key, Value: append(codec.Writer(nil).Uint(uint64(len(pieces)+1)), piece...)}})
	}
	for i, piece := range pieces { // One at a time, since a leaf holds only a few.
		if err := write(i, piece); err != nil {
			return false, err
		}
	}
	isTooLate, err = judge()
	if err != nil {
		return false, err
	}
	notes[tooLateNote] = 0
	if isTooLate {
		notes[tooLateNote] = 1
	}
	return isTooLate, write(len(pieces), planPieces(notes)[0])
}

// An inode that stands for a name goes when that is restored, just as when it is purged. So a restore
// that is run again could not tell that the trash has been emptied of one. Whoever empties it tells the
// plans, both before, in case it is killed, and afterwards. A plan that is written later than that
// finds the loss itself, in hasLostAName.

// notePurge sets the tooLateNote of each plan that has chosen one of these names. It does so in a
// further piece, which comes last and does not count towards the whole. A lack of room does not fail it.
func (f *FS) notePurge(ctx context.Context, items []TrashItem) error {
	note := append(codec.Writer(nil).Uint(0), planPieces(map[Ino]Time{tooLateNote: 1})[0]...)
	return f.visitPlans(ctx, func(plan storedPlan) error {
		for _, item := range items {
			if item.standsFor == 0 {
				continue
			}
			_, isChosen, err := plan.holds(&item)
			if err != nil {
				return err
			}
			if isChosen {
				key := codec.Writer(slices.Clone(plan.prefix)).Word(math.MaxUint64)
				return ignoring(f.putAll(ctx, []schema.Record{{Key: key, Value: note}}), ErrNoSpace)
			}
		}
		return nil
	})
}

// hasLostAName reports whether a chosen name has left the trash since it was listed, and is not back.
func (f *FS) hasLostAName(ctx context.Context, chosen []*TrashItem) (bool, error) {
	var isLost atomic.Bool
	names := slices.DeleteFunc(slices.Clone(chosen), func(item *TrashItem) bool { return item.standsFor == 0 })
	err := parallel.Each(names, maxTrashChanges, func(name *TrashItem) error {
		_, err := f.readInode(ctx, name.Ino)
		if errors.Is(err, ErrStale) && !f.isLinkedAgain(ctx, name, name.parent) {
			isLost.Store(true)
		}
		return ignoring(err, ErrStale)
	})
	return isLost.Load(), err
}

// dropPlans deletes all the plans of a command.
func (f *FS) dropPlans(ctx context.Context, prefix []byte) error {
	return f.inBatches(ctx, f.db.Scan, prefix, keyspace.End(prefix), func(keys [][]byte) error {
		return f.deleteAll(ctx, keys)
	})
}

// withoutPlanned leaves out the inodes that a restore has chosen, or needs, and has yet to bring back, or may yet choose. Their
// time must have been found to be up before this call: see isTooLateFor.
func (f *FS) withoutPlanned(ctx context.Context, due []schema.Inode) ([]schema.Inode, error) {
	if len(due) == 0 {
		return nil, nil
	}
	err := f.visitPlans(ctx, func(plan storedPlan) (err error) {
		if plan.isLiveHold(f.session.Map()) {
			due = slices.DeleteFunc(due, func(n schema.Inode) bool { return !f.mayHaveExpired(&n, planBegan(plan.prefix)) })
			return nil
		}
		due = slices.DeleteFunc(due, func(n schema.Inode) (isPlanned bool) {
			if err == nil {
				isPlanned, _, err = plan.holds(new(newTrashItem(new(n.AsInTrash()), 0, 0)))
			}
			return isPlanned
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return due, nil
}

// reprievePlanned gives the expired items that a plan keeps the time at which that plan ends.
func (f *FS) reprievePlanned(ctx context.Context, items []TrashItem) error {
	var expired []*TrashItem
	for i := range items {
		if items[i].expired {
			expired = append(expired, &items[i])
		}
	}
	if expired == nil {
		return nil
	}
	return f.visitPlans(ctx, func(plan storedPlan) error {
		for _, item := range expired {
			isPlanned, isChosen, err := plan.holds(item)
			if err != nil {
				return err
			}
			if isPlanned {
				item.expired, item.isReprieved = false, true
				item.isInAPlan = item.isInAPlan || isChosen
				item.Expires = max(item.Expires, planBegan(plan.prefix)+planLifetime)
			}
		}
		return nil
	})
}

// visitPlans visits the plans of all commands, whole or not.
func (f *FS) visitPlans(ctx context.Context, visit func(storedPlan) error) error {
	view := f.db.View(ctx)
	from := []byte{keyspace.Restores}
	end := keyspace.End(from)
	for {
		var plan storedPlan
		err := view.Scan(from, end, func(key, value []byte) bool {
			r := codec.NewReader(value)
			plan = storedPlan{view, slices.Clone(key[:min(len(key), planKeySize-8)]), int(r.Uint())}
			return false
		})
		if err == nil && plan.prefix != nil {
			err = visit(plan)
		}
		if err != nil || plan.prefix == nil {
			// No restore can read a damaged plan either, and it must not keep all trash for ever.
			return ignoring(translate(err), ErrDamaged)
		}
		from = keyspace.End(plan.prefix)
	}
}

// A storedPlan is one that is searched where it lies, since it may have millions of items.
type storedPlan struct {
	view   *txn.View
	prefix []byte // of its pieces' keys
	pieces int
}

// holds reports whether the plan keeps an item, and whether it has chosen that.
// It keeps a name that has taken over a chosen item too: see trash_takeover.go.
func (p storedPlan) holds(item *TrashItem) (isKept, isChosen bool, err error) {
	if item.isNameKeptAfter(planBegan(p.prefix)) {
		if _, isChosen, err = p.holdsInode(item.standsFor, item.Kind, item.Deleted); isChosen || err != nil {
			return isChosen, isChosen, err
		}
	}
	return p.holdsInode(item.Ino, item.Kind, item.Deleted)
}

// holdsInode is holds for the item's own inode. The plan keeps a directory that
// has been restored and removed again too, since its files may have yet to come back.
func (p storedPlan) holdsInode(ino Ino, kind Kind, deleted Time) (isKept, isChosen bool, failure error) {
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
	isChosen = isPlanned && at == deleted
	return isChosen || (isPlanned && (at == onlyNeeded || kind == Directory)), isChosen, failure
}
