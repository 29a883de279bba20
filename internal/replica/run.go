package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"shoal/internal/cluster"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/internal/txn"
)

var (
	// ErrOtherProject keeps a mistyped URL from expiring somebody else's copies.
	ErrOtherProject = errors.New("the URL has the copies of another project; choose another prefix")
	ErrNoFeature    = errors.New("the cluster lacks the feature replicas; enable it with 'shoal upgrade'")
	errOvertaken    = errors.New("another run has made a copy meanwhile")
)

// A Source is one session's access to the cluster whose projects are copied.
type Source struct {
	Session *cluster.Session
	DB      *txn.DB
	FS      *fs.FS
}

// Options say how to make a copy.
type Options struct {
	// Keep is how many copies are left afterwards. If it is 0, none is deleted.
	Keep int
	// Full sends everything, and relies on nothing that the store has.
	Full bool

	Limits Limits
}

// A Report says what a run has done.
type Report struct {
	Copy
	Snapshot string `json:"snapshot"`
	// SentBytes are those of the packs.
	SentBytes int64 `json:"sent_bytes"`
	// IsFull says that the copy shares nothing with an earlier one.
	IsFull  bool `json:"full"`
	Expired int  `json:"expired"`
}

// A run brings the copies in one store up to a new snapshot.
type run struct {
	Source
	Options
	store Store
	top   fs.Ino
	// newSeries is for a store that has no copy yet.
	newSeries string
	// onSeries, if not nil, is told how the names of the snapshots start, before one is made.
	onSeries func(prefix string) error
	sent     atomic.Int64
}

// run returns a report as soon as the copy is finished, even if what follows fails.
func (r *run) run(ctx context.Context) (report Report, _ error) {
	r.Limits = cmp.Or(r.Limits, defaultLimits)
	// A copy that is resumed has a snapshot from before the call, so another follows it.
	for isResumed := true; isResumed; r.Full = false {
		var m *manifest
		var err error
		if m, isResumed, err = r.begin(ctx); err != nil {
			return report, err
		}
		if err := r.finish(ctx, m); err != nil {
			return report, err
		}
		report.Copy, report.Snapshot, report.IsFull = m.Copy, m.snapshotName(m.Number), m.Base == 0
		report.SentBytes = r.sent.Load()
		if err := cmp.Or(dropSnapshots(ctx, r.FS, r.top, m.snapshotPrefix(), m.snapshotName(m.Number)), tidy(ctx, r.store, m.Number)); err != nil {
			return report, fmt.Errorf("copy %d is whole, but what it does not need is still there: %w", m.Number, err)
		}
	}
	var err error
	if report.Expired, err = expire(ctx, r.store, r.Keep); err != nil {
		return report, fmt.Errorf("copy %d is whole, but older ones have yet to be deleted: %w", report.Number, err)
	}
	return report, nil
}

// begin returns the manifest of the copy to make, whose snapshot exists.
func (r *run) begin(ctx context.Context) (_ *manifest, isResumed bool, _ error) {
	last, number, err := r.findLast(ctx)
	if err != nil {
		return nil, false, err
	}
	saved, err := readManifest(ctx, r.store, unfinished, number)
	if ignoring(ignoring(err, ErrNoCopy), ErrDamaged) != nil {
		return nil, false, err
	}
	if saved != nil && !r.owns(saved) {
		return nil, false, ErrOtherProject
	}
	snapshots, err := r.FS.Snapshots(ctx, r.top)
	if err != nil {
		return nil, false, err
	}
	exists := func(id fs.Ino) bool {
		return slices.ContainsFunc(snapshots, func(s fs.Snapshot) bool { return s.ID == id })
	}
	mayResume := saved != nil && !r.Full && exists(saved.Snapshot)
	if mayResume && saved.Base == 0 {
		return saved, true, nil // It needs nothing of the last copy, which may well be damaged.
	}
	hasBase := last != nil && !r.Full && exists(last.Snapshot)
	if hasBase {
		if err := last.spotCheck(ctx, r.store); err != nil {
			return nil, false, err
		}
	}
	if mayResume && hasBase && saved.Base == last.Snapshot {
		return saved, true, nil
	}

	m := &manifest{Cluster: fmt.Sprint(r.Session.Map().ID), Top: r.top, Series: r.newSeries, Cursor: new(fs.ChangeCursor)}
	if earlier := cmp.Or(last, saved); earlier != nil {
		m.Series = earlier.Series
	}
	if hasBase {
		m.Copy, m.Base, m.Root, m.NodePacks = last.Copy, last.Snapshot, last.Root, last.NodePacks
	}
	m.Number = number
	// This comes first so that no snapshot is made for a store that refuses it, and none is left whose name is not known.
	if err := saveProgress(ctx, r.store, m); err != nil {
		return nil, false, err
	}
	if r.onSeries != nil {
		if err := r.onSeries(m.snapshotPrefix()); err != nil {
			return nil, false, err
		}
	}
	return m, false, r.freeze(ctx, m)
}

func (r *run) owns(m *manifest) bool {
	return m.Top == r.top && m.Cluster == fmt.Sprint(r.Session.Map().ID)
}

// findLast returns the newest copy, or nil, and the number of the next. For a full copy it passes over damaged manifests.
func (r *run) findLast(ctx context.Context) (last *manifest, next uint64, _ error) {
	numbers, err := listNumbers(ctx, r.store, finished)
	if err != nil || len(numbers) == 0 {
		return nil, 1, err
	}
	for _, number := range slices.Backward(numbers) {
		last, err = readManifest(ctx, r.store, finished, number)
		if r.Full && errors.Is(err, ErrDamaged) {
			continue
		}
		if err != nil {
			return nil, 0, err
		}
		if !r.owns(last) {
			return nil, 0, ErrOtherProject
		}
		break
	}
	return last, slices.Max(numbers) + 1, nil
}

// freeze makes a copy's snapshot.
func (r *run) freeze(ctx context.Context, m *manifest) error {
	if err := ignoring(r.FS.DeleteSnapshot(ctx, r.top, m.snapshotName(m.Number)), fs.ErrNoSnapshot); err != nil {
		return err
	}
	s, err := r.FS.CreateSnapshot(ctx, r.top, m.snapshotName(m.Number))
	if err != nil {
		return fmt.Errorf("make a snapshot: %w", err)
	}
	m.Snapshot, m.Created = s.ID, s.Created.Std().UTC()
	if m.Path, err = r.FS.PathOf(ctx, r.top); err != nil {
		return err
	}
	p, err := r.FS.Ledger().Get(ctx, project.ID(r.top))
	m.Settings = p.Settings
	return err
}

// finish makes the rest of a copy.
func (r *run) finish(ctx context.Context, m *manifest) error {
	var base string
	if m.Base != 0 {
		base = m.snapshotName(m.Number - 1)
	}
	changes, err := r.FS.OpenChanges(ctx, r.top, base, m.snapshotName(m.Number))
	if err == nil && (changes.From().ID != m.Base || changes.To().ID != m.Snapshot) {
		err = fs.ErrStale
	}
	var u *update
	if err == nil {
		u, err = newUpdate(r.store, changes, r.DB.Foreground(), m, r.Limits, &r.sent)
	}
	if err == nil {
		err = u.run(ctx)
	}
	if errors.Is(err, fs.ErrStale) || errors.Is(err, fs.ErrNoSnapshot) {
		return fmt.Errorf("one of the snapshots %s* has been deleted meanwhile: %w", m.snapshotPrefix(), err)
	}
	if err != nil {
		return err
	}
	return commit(ctx, r.store, m)
}

// commit writes the manifest.
func commit(ctx context.Context, store Store, m *manifest) error {
	key := manifestKey(finished, m.Number)
	encoded, err := m.encode()
	if err != nil {
		return err
	}
	if err = store.Create(ctx, key, encoded); errors.Is(err, ErrKeyExists) {
		// The request may have been sent twice.
		if found, err := store.Get(ctx, key, 0, 0); err != nil || !bytes.Equal(found, encoded) {
			return cmp.Or(err, errOvertaken)
		}
	} else if err != nil {
		return err
	}
	// A run that was paused for long can find its number free because another's copy of that number has expired.
	numbers, err := listNumbers(ctx, store, finished)
	if err != nil || !slices.Contains(numbers, m.Number) {
		return cmp.Or(err, errOvertaken)
	}
	if slices.Max(numbers) == m.Number {
		return nil
	}
	next, err := readManifest(ctx, store, finished, m.Number+1)
	if errors.Is(err, ErrNoCopy) || (err == nil && next.Base != m.Snapshot) {
		err = store.Delete(ctx, key)
	}
	return cmp.Or(err, errOvertaken)
}

// dropSnapshots deletes those whose names start with prefix, but for one.
func dropSnapshots(ctx context.Context, files *fs.FS, top fs.Ino, prefix, kept string) error {
	snapshots, err := files.Snapshots(ctx, top)
	for _, s := range snapshots {
		if strings.HasPrefix(s.Name, prefix) && s.Name != kept {
			err = cmp.Or(err, ignoring(files.DeleteSnapshot(ctx, top, s.Name), fs.ErrNoSnapshot))
		}
	}
	return err
}
