package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"shoal/internal/parallel"
)

// RestoreOptions narrow or widen a restore.
type RestoreOptions struct {
	// Since, if not 0, leaves out the files that were deleted before then.
	Since Time
	// Before, if not 0, leaves out what was deleted from then on. It reaches older versions.
	Before Time
	// Period, if not empty, is how those two were given. It tells that a command is being run
	// again, although "two hours ago" means another time by then.
	Period string
	// Replace lets the files below the path take the place of those that have their names
	// now, which then go to the trash. The file at the path itself always does.
	Replace bool
	// UndoesOneMistake guards against bringing back what was deleted on purpose. See trash_mistake.go.
	UndoesOneMistake bool
	// Journals is for such a restore. See trash_journals.go.
	Journals JournalChoice
	// Resume carries on with an unfinished restore of the same path and options, and restores nothing else.
	Resume bool
	// Afresh forgets such a restore.
	Afresh bool
	// Report, if not nil, is given the outcome before the restore forgets its choice. A command that
	// is killed before it has said that it is done must find that choice when it is run again.
	Report func(Restoration)
}

// A Restoration says what a restore did.
type Restoration struct {
	Files, Directories, Bytes int64
	// Skipped are the paths of what stayed in the trash, because its name is taken.
	Skipped []string
	// Scratch are the paths of what stayed in the trash, because programs seem to have deleted it on purpose.
	Scratch []string
	// Doubtful are those of them that the mistake may have taken after all. They set MayBeIncomplete.
	Doubtful []string
	// Unlinkable are names of files that had others, and that have since been deleted for good or
	// moved to another project.
	Unlinkable []string
	// MayBeIncomplete says that some of what was asked for may have been deleted for good before it could be restored.
	MayBeIncomplete bool
	// Resumed, if not 0, is when the restore began that this one has carried on with.
	Resumed Time
}

// Restore puts back what was last deleted at a clean path and at each path below it,
// with the directories above that it needs. Each item comes back by itself, with its
// owner and mode. If it is interrupted, the same call carries on: see restorePlan. It checks no
// permissions, and fails with ErrNotFound if there is nothing to restore.
func (f *FS) Restore(ctx context.Context, top string, o RestoreOptions) (Restoration, error) {
	r := &restorer{f: f, ctx: ctx, since: o.Since, hold: f.holdPurges(ctx)}
	defer r.hold.release()
	if err := f.FinishRemovalsAround(ctx, top); err != nil {
		return Restoration{}, err
	}
	items, paths, err := f.restorableAround(ctx, top)
	if err != nil {
		return Restoration{}, err
	}
	r.paths = paths
	prefix := planPrefix(top, o)
	plan, err := f.findPlan(ctx, prefix)
	if err != nil {
		return Restoration{}, err
	}
	if o.Resume && plan == nil {
		return Restoration{}, ErrNothingToResume
	}
	if o.Afresh && plan != nil {
		if err := f.dropPlans(ctx, prefix); err != nil {
			return Restoration{}, err
		}
		return f.Restore(ctx, top, o) // The listing has what only that plan kept.
	}
	asFirstGiven := o
	if plan != nil {
		asFirstGiven.Since = min(o.Since, plan.oldest())
	}
	aside := findPutBackAside(items, top, asFirstGiven)
	if aside != nil {
		if err := r.mayRejoin(aside); err != nil {
			return Restoration{}, err
		}
		items = aside.membersAmong(items)
	}
	r.noteDirectories(items)
	var chosen []*TrashItem
	if plan != nil {
		chosen, err = r.carryOn(plan, items, top, o, prefix)
	} else {
		chosen, err = r.begin(items, top, o, prefix)
	}
	r.hold.release()
	if err == nil && aside != nil {
		err = r.rejoin(aside, o.Replace)
	}
	if err == nil {
		err = r.restoreAll(chosen, top, o.Replace)
	}
	if err == nil && !r.hasLostDirectory && aside != nil {
		err = r.removeEmptied(aside)
	}
	if err == nil && r.hasLostDirectory {
		err = ErrDirectoryRemoved
	}
	slices.Sort(r.done.Skipped)
	slices.Sort(r.done.Unlinkable)
	r.done.Skipped = slices.Compact(r.done.Skipped)
	foundNothing := r.done.Files+r.done.Directories == 0 && r.done.Skipped == nil && r.done.Unlinkable == nil
	if err != nil {
		return r.done, err
	}
	if foundNothing && r.done.Resumed == 0 {
		return r.done, cmp.Or(f.dropPlans(ctx, prefix), ErrNotFound)
	}
	if o.Report != nil {
		o.Report(r.done)
	}
	// An error would ask for another run, which would undo this one if the plan had gone after all.
	// A plan that stays only makes the next run say that it has finished this one.
	_ = f.dropPlans(ctx, prefix)
	return r.done, nil
}

// restorableAround lists the trash again if a hidden directory goes there meanwhile.
func (f *FS) restorableAround(ctx context.Context, top string) ([]TrashItem, *atlas, error) {
	const maxListings = 8
	for listings := 1; ; listings++ {
		paths := f.newAtlas()
		items, err := f.trashAround(ctx, paths, top)
		if err == nil {
			err = f.reprievePlanned(ctx, items)
		}
		if err != nil {
			return nil, nil, err
		}
		hidden, err := f.hiddenAround(ctx, paths, top)
		if !errors.Is(err, ErrChanged) || listings == maxListings {
			items = append(items, hidden...)
			slices.SortFunc(items, byPathAndAge)
			return items, paths, err
		}
	}
}

// noteDirectories starts from a new listing of the trash.
func (r *restorer) noteDirectories(items []TrashItem) {
	r.trashedDirs = map[Ino]*TrashItem{}
	r.homes = map[Ino]Ino{}
	for i, item := range items {
		if item.Kind == Directory && !item.isKey() {
			r.trashedDirs[item.Ino] = &items[i]
		}
	}
}

// begin chooses what to restore, and writes that down.
func (r *restorer) begin(items []TrashItem, top string, o RestoreOptions, prefix []byte) ([]*TrashItem, error) {
	chosen, err := r.chooseLatest(items, top, o)
	if err == nil && o.UndoesOneMistake {
		chosen, err = r.keepToOneMistake(items, chosen, top, o)
	}
	if err != nil || len(chosen) == 0 {
		return nil, cmp.Or(err, ErrNotFound)
	}
	return chosen, r.writeDown(newPlan(r.hold.began, r.paths, items, chosen), chosen, chosen, prefix)
}

// chooseLatest returns what was last deleted at top and at each path below it, by path.
func (r *restorer) chooseLatest(items []TrashItem, top string, o RestoreOptions) ([]*TrashItem, error) {
	items, err := r.withoutEarlierLosses(items, top, o)
	if err != nil {
		return nil, err
	}
	return withoutExpiredDirectories(r.withoutOlderVersions(items, r.choose(items, top, o)), top), nil
}

// writeDown stores the plan of the chosen items. Those that no earlier plan has kept are also in fresh.
func (r *restorer) writeDown(plan restorePlan, chosen, fresh []*TrashItem, prefix []byte) (err error) {
	var names, oldestKey Time
	for _, item := range chosen {
		isFile := item.Kind != Directory && item.standsFor == 0
		item.standsAlone = isFile && !item.withTree && !item.isReprieved && r.trashedDirs[item.parent] == nil
		if item.standsFor != 0 {
			names++
		}
		if r.wantsKey(item) && (oldestKey == 0 || item.keyDeleted < oldestKey) {
			oldestKey = item.keyDeleted
		}
	}
	notes := map[Ino]Time{namesNote: names, oldestKeyNote: oldestKey}
	r.done.MayBeIncomplete, err = r.f.writePlan(r.ctx, prefix, plan, notes, func() (bool, error) {
		isTooLate, err := r.f.isTooLateFor(r.ctx, fresh, r.hold.safeSince(r.f.now()))
		if err != nil || isTooLate || r.done.MayBeIncomplete {
			return err == nil, err
		}
		return r.f.hasLostAName(r.ctx, chosen)
	})
	return err
}

// withoutEarlierLosses is for a removed tree that has been put back, or restored, in part. Its directories are
// then not in the trash, to tell choose what had been deleted from them before the removal.
// There may be several such trees below top, and each has its own instant.
func (r *restorer) withoutEarlierLosses(items []TrashItem, top string, o RestoreOptions) ([]TrashItem, error) {
	removedAt := map[Ino]Time{}
	for _, item := range items {
		if item.isRestOfTree() && isWithin(item.Path, top) && item.Path != top && (o.Before == 0 || item.Deleted < o.Before) {
			removedAt[item.tree] = max(removedAt[item.tree], item.Deleted)
		}
	}
	if len(removedAt) == 0 {
		return items, nil
	}
	var here place
	paths := r.f.newAtlas()
	found, err := r.f.Find(r.ctx, Caller{}, top)
	if err == nil {
		here, err = paths.placeOf(r.ctx, found.Ino)
	}
	removedFrom := map[string]Time{}
	for tree, at := range removedAt {
		if where := r.paths.places[tree]; where.below == 0 { // Otherwise that is the path of a directory above.
			removedFrom[where.path] = at
		}
	}
	return slices.DeleteFunc(slices.Clone(items), func(item TrashItem) bool {
		at, isKnown := removedAt[item.tree]
		if !isKnown && item.Deleted < latestAtOrAbove(removedFrom, item.Path) {
			return true // It is of an earlier directory at the path of one of those trees.
		}
		if !isKnown {
			at = removedAt[here.tree] // It may be of an earlier directory at top.
		}
		return item.Deleted < at && (isKnown || item.inPutBack || paths.putBack[found.Ino])
	}), ignoring(err, ErrNotFound, ErrStale, ErrNotDir)
}

// isRestOfTree reports whether an item was removed with a tree, and its directory has come back without it.
func (item *TrashItem) isRestOfTree() bool { return item.withTree && !item.isTreeTop && item.inPutBack }

// latestAtOrAbove returns the latest of the times of a path and the directories above it.
func latestAtOrAbove(times map[string]Time, path string) (latest Time) {
	for ; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		latest = max(latest, times[path])
	}
	return latest
}

// withoutOlderVersions leaves out the rest of a tree that has come back in part, where a later directory
// of the same path has been chosen. choose would have, if the older one were still in the trash.
// What has been deleted from that tree since it came back is not of its rest. An empty directory is no later version.
func (r *restorer) withoutOlderVersions(items []TrashItem, chosen []*TrashItem) []*TrashItem {
	removedAt := map[Ino]Time{}
	for _, item := range items {
		if item.isRestOfTree() {
			removedAt[item.tree] = max(removedAt[item.tree], item.Deleted)
		}
	}
	removedFrom := map[string]Time{}
	hasContents := map[Ino]bool{}
	for _, item := range slices.Backward(chosen) {
		if hasContents[item.Ino] && !item.isKey() {
			removedFrom[item.Path] = item.Deleted
		}
		hasContents[item.parent] = true
	}
	return slices.DeleteFunc(chosen, func(item *TrashItem) bool {
		if item.Deleted > removedAt[item.tree] {
			return false
		}
		dir := item.parent
		for depth := 0; r.paths.places[dir].tree != 0 && depth < maxAncestors; depth++ {
			if r.paths.putBack[dir] && item.Deleted < removedFrom[r.paths.places[dir].path] {
				return true
			}
			dir = r.paths.parents[dir]
		}
		return false
	})
}

// restoreAll brings back directories first, then files, and last the further names of files and the keys of directories.
func (r *restorer) restoreAll(chosen []*TrashItem, top string, replace bool) error {
	var files, names []*TrashItem
	for _, item := range chosen {
		if dir := r.trashedDirs[item.Ino]; dir != nil {
			dir.isChosen = true
		}
	}
	for _, item := range chosen {
		dir := item.parent
		switch {
		case item.isKey():
			names = append(names, item)
		case item.Kind == Directory:
			dir = item.Ino
		case item.standsFor != 0:
			names = append(names, item)
		default:
			files = append(files, item)
		}
		if err := r.f.measureIfDue(r.ctx); err != nil {
			return err
		}
		if _, err := r.home(dir); err != nil {
			return err
		}
	}
	restore := func(item *TrashItem) error {
		_, err := r.restore(item, r.homes[item.parent], replace || item.Path == top)
		return err
	}
	for _, items := range [][]*TrashItem{files, names} {
		for batch := range slices.Chunk(items, restoresPerMeasure) {
			if err := r.f.measureIfDue(r.ctx); err != nil {
				return err
			}
			if err := parallel.Each(batch, maxTrashChanges, restore); err != nil {
				return err
			}
		}
	}
	return nil
}

// restoresPerMeasure bounds the items that are restored between two looks at the room for metadata.
const restoresPerMeasure = 1024

type restorer struct {
	f           *FS
	ctx         context.Context
	paths       *atlas
	since       Time
	trashedDirs map[Ino]*TrashItem
	// homes says where the former contents of a directory go. 0 means nowhere.
	homes map[Ino]Ino
	// oldestKey is the oldestKeyNote of a plan that has been resumed.
	oldestKey Time
	hold      *purgeHold

	mu   sync.Mutex
	done Restoration
	// hasLostDirectory says that an item stays in the trash because its directory has been removed meanwhile.
	// The restore must then fail, so that its plan keeps that item for the next run.
	hasLostDirectory bool
}

// ErrDirectoryRemoved ends a restore that must be run again.
var ErrDirectoryRemoved = errors.New("a directory was removed while its contents were being restored")

// choose picks the latest item for each path at or below top. It is given them by path
// and then by age, and so meets each directory before what was in it.
func (r *restorer) choose(items []TrashItem, top string, o RestoreOptions) (chosen []*TrashItem) {
	isChosen := map[Ino]bool{}
	for i := range items {
		item := &items[i]
		isTooOld := r.hadExpired(item, isChosen[item.parent]) || item.Deleted < o.Since
		isTooNew := o.Before != 0 && item.Deleted >= o.Before
		if !isWithin(item.Path, top) || isTooOld || isTooNew {
			continue
		}
		if dir := r.trashedDirs[item.parent]; dir != nil && item.Path != top {
			// A tree that was removed at once comes back as it was at that instant.
			wasGoneAlready := dir.withTree && item.Deleted != dir.Deleted
			isPassedOver := !isChosen[dir.Ino] && (o.Before == 0 || dir.Deleted < o.Before)
			if isPassedOver || (isChosen[dir.Ino] && wasGoneAlready) {
				continue
			}
		}
		if last := len(chosen) - 1; last >= 0 && chosen[last].Path == item.Path {
			delete(isChosen, chosen[last].Ino)
			chosen = chosen[:last]
		}
		chosen = append(chosen, item)
		isChosen[item.Ino] = true
	}
	return chosen
}

// hadExpired reports whether an item had expired when the restore began. A directory is deleted just after
// its contents, so those of a chosen one count for as long as the sweep leaves them.
func (r *restorer) hadExpired(item *TrashItem, isInChosen bool) bool {
	if isInChosen {
		return item.expired && item.Expires <= r.hold.began-Time(PurgeDelay)
	}
	return item.expired && item.Expires <= r.hold.began
}

// withoutExpiredDirectories leaves out those below top into which nothing is to come back.
// They are still in the trash only because an unfinished restore might need them.
func withoutExpiredDirectories(chosen []*TrashItem, top string) (kept []*TrashItem) {
	hasContents := map[Ino]bool{}
	for _, item := range slices.Backward(chosen) {
		isOnlyNeeded := item.Kind == Directory && item.isReprieved && !item.isInAPlan
		if !isOnlyNeeded || hasContents[item.Ino] || item.Path == top {
			hasContents[item.parent] = true
			kept = append(kept, item)
		}
	}
	slices.Reverse(kept)
	return kept
}
