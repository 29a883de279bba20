package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// A snapshot is a project's name for a cut (cluster/cut.go). Writers know nothing of snapshots: after any
// cut, they keep each value that they replace as a version (txn/version.go). The trimmer then drops
// the versions that no snapshot holds (snapshot_trim.go).
//
// Invariant: a snapshot has a record from before its cut is made until no reader can trust it.
//
//	create:  write the record as pending  ->  make the cut       ->  mark it as ready
//	delete:  mark it as deleted           ->  raise Map.Dropped  ->  delete the record
//
// Without the pending record, the trimmer could drop a version just after the cut. Without
// Map.Dropped, a reader could take trimmed chunks for holes: see FS.In.

// A Snapshot is a project as it was at one instant.
type Snapshot = schema.Snapshot

// SnapshotNameLease is how long a deletion waits, so that native mounts need not look up a snapshot's name for each call.
const SnapshotNameLease = 500 * time.Millisecond

// MaxSnapshots is how many a project may have.
const MaxSnapshots = 256

var (
	// ErrReadOnly refuses a change to a snapshot, or to the name that leads to them.
	ErrReadOnly = txn.ErrReadOnly
	// ErrHasSnapshots refuses the removal of a project's top, or of a tree that holds it.
	ErrHasSnapshots = fmt.Errorf("%w: a project there has snapshots, which must be deleted first", ErrNotEmpty)

	ErrNoSnapshot       = errors.New("no such snapshot")
	ErrSnapshotExists   = errors.New("the project has a snapshot of that name")
	ErrTooManySnapshots = fmt.Errorf("a project can have at most %d snapshots", MaxSnapshots)
	ErrBadSnapshotName  = fmt.Errorf("a snapshot's name must be 1 to %d bytes of text, with no slash, and not start with a dot", MaxName)
	ErrNotProjectTop    = errors.New("not a project")
	ErrProjectNotReady  = errors.New("the project's files are still being counted")

	// ErrSnapshotUnsettled says nothing of whether there will be such a snapshot.
	ErrSnapshotUnsettled = errors.New("another command is making or deleting a snapshot of that name, or was killed as it did")

	errNoRoomForVersions = fmt.Errorf("%w to keep what is deleted for the project's snapshots; delete a snapshot", ErrNoSpace)
)

func checkSnapshotName(name string) error {
	isText := utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
	if checkName(name) != nil || name[0] == '.' || !isText {
		return ErrBadSnapshotName
	}
	return nil
}

// CreateSnapshot freezes the project whose top is given, at an instant during the call. It checks no permissions.
func (f *FS) CreateSnapshot(ctx context.Context, top Ino, name string) (Snapshot, error) {
	if err := f.maySnapshot(ctx, top, name); err != nil {
		return Snapshot{}, err
	}
	return f.createSnapshot(ctx, top, name)
}

// createTemporarySnapshot makes one that holds a file or a tree.
func (f *FS) createTemporarySnapshot(ctx context.Context, of Attr) (Snapshot, error) {
	top := Root
	if n, err := f.readInode(ctx, of.Project); err == nil && !n.Is(schema.Adopting) {
		top = of.Project
	}
	return f.createSnapshot(ctx, top, fmt.Sprintf(".%x", uint64(f.newIno(Directory))))
}

func (f *FS) createSnapshot(ctx context.Context, top Ino, name string) (Snapshot, error) {
	s := Snapshot{Project: top, Name: name, State: schema.SnapshotPending, ID: f.newIno(Directory), Cut: f.session.Map().Cut}
	s.IsMarked = !s.IsTemporary() && f.session.Map().Has(cluster.ChangeMarks)
	err := f.editSnapshot(ctx, top, name, func(found *Snapshot) error {
		if found.State == schema.SnapshotReady {
			return ErrSnapshotExists
		}
		if found.ID != 0 {
			return ErrSnapshotUnsettled
		}
		*found = s
		return nil
	})
	if err != nil {
		return Snapshot{}, err
	}
	if err := f.freeze(ctx, &s); err != nil {
		f.abandonSnapshot(s)
		return Snapshot{}, err
	}
	return s, nil
}

// cleanupPatience is how long a command that has failed, or been interrupted, spends on undoing its work.
const cleanupPatience = 10 * time.Second

// abandonSnapshot drops one that no other session can be reading. If that fails, upkeep does once the session has ended.
func (f *FS) abandonSnapshot(s Snapshot) {
	ctx, cancel := context.WithTimeout(f.session.Context(), cleanupPatience)
	defer cancel()
	_ = f.dropSnapshot(ctx, s)
}

// requireUndeleted reads a snapshot's record afresh.
func (f *FS) requireUndeleted(ctx context.Context, s Snapshot) error {
	found, err := f.readSnapshot(ctx, s.Project, s.Name)
	if err == nil && found.ID != s.ID {
		return ErrStale
	}
	return err
}

// readSnapshot returns one whose ID is 0, unless a ready one has the name.
func (f *FS) readSnapshot(ctx context.Context, top Ino, name string) (Snapshot, error) {
	if checkName(name) != nil {
		return Snapshot{}, nil
	}
	key := schema.SnapshotKey(top, name)
	value, err := f.db.Get(ctx, key)
	if s := schema.DecodeSnapshot(key, value); s.State == schema.SnapshotReady {
		return s, nil
	}
	return Snapshot{}, translate(err)
}

func (f *FS) maySnapshot(ctx context.Context, top Ino, name string) error {
	if err := checkSnapshotName(name); err != nil {
		return err
	}
	switch n, err := f.readInode(ctx, top); {
	case err != nil:
		return err
	case !n.IsProjectTop():
		return ErrNotProjectTop
	case n.Is(schema.Adopting):
		return ErrProjectNotReady
	}
	if err := f.measureIfDue(ctx); err != nil {
		return err
	}
	return f.mayGrow()
}

// freeze takes a snapshot from pending to ready.
func (f *FS) freeze(ctx context.Context, s *Snapshot) error {
	siblings, err := f.scanSnapshots(ctx, schema.SnapshotsPrefix(s.Project))
	if err != nil {
		return err
	}
	if len(slices.DeleteFunc(siblings, Snapshot.IsTemporary)) > MaxSnapshots {
		return ErrTooManySnapshots
	}
	// If a directory above the project is moved during a cut, nothing tells what lay above that. So another cut is made.
	const maxCuts = 3
	ready, isPlaced := *s, false
	for cuts := 0; !isPlaced && cuts < maxCuts; cuts++ {
		if ready, isPlaced, err = f.cutFor(ctx, *s); err != nil {
			return err
		}
	}
	err = f.editSnapshot(ctx, s.Project, s.Name, func(found *Snapshot) error {
		if *found != *s {
			return fmt.Errorf("%w: it has been deleted meanwhile", ErrNoSnapshot)
		}
		*found = ready
		return nil
	})
	if err == nil {
		*s = ready
	}
	return err
}

// cutFor makes a cut, and returns the record that would make a pending snapshot ready with it.
// isPlaced is false if that lacks ancestors which it should have.
func (f *FS) cutFor(ctx context.Context, s Snapshot) (ready Snapshot, isPlaced bool, _ error) {
	beforeCut := f.now()
	cut, err := f.session.MakeCut(ctx)
	if err != nil {
		return s, false, err
	}
	s.State, s.Cut, s.Created = schema.SnapshotReady, cut, f.now()
	// A removal that has not committed by now starts again because of the cut, and then finds the record.
	err = f.run(ctx, func(tx *txn.Tx) error {
		if !watchInode(tx, s.Project, nil).Exists() || isInRemovedTree(tx, s.Project) {
			return ErrNotFound
		}
		return nil
	})
	if err != nil || s.IsTemporary() || !f.session.Map().Has(cluster.SnapshotAncestors) {
		return s, true, err
	}
	above, err := f.findAncestors(ctx, s.Project, cut, beforeCut)
	s.Ancestors = schema.AncestorsOf(above)
	return s, slices.Contains(above, Root), err
}

// DeleteSnapshot ends a snapshot. Upkeep then frees what only that has held. It checks no permissions.
func (f *FS) DeleteSnapshot(ctx context.Context, top Ino, name string) error {
	if checkSnapshotName(name) != nil {
		return ErrNoSnapshot
	}
	var deleted Snapshot
	err := f.editSnapshot(ctx, top, name, func(s *Snapshot) error {
		if s.ID == 0 {
			return ErrNoSnapshot
		}
		s.State = schema.SnapshotDeleted
		deleted = *s
		return nil
	})
	if err != nil {
		return err
	}
	return f.dropSnapshot(ctx, deleted)
}

// dropSnapshot deletes the record of a snapshot that is pending or deleted, if it still is.
func (f *FS) dropSnapshot(ctx context.Context, s Snapshot) error {
	if s.State == schema.SnapshotDeleted {
		if err := cmp.Or(f.session.NoteDropped(ctx), pace.Sleep(ctx, SnapshotNameLease)); err != nil {
			return err
		}
	}
	return f.editSnapshot(ctx, s.Project, s.Name, func(found *Snapshot) error {
		if found.ID == s.ID && found.State == s.State {
			found.ID = 0
		}
		return nil
	})
}

// editSnapshot changes a snapshot's record. An ID of 0 stands for none.
func (f *FS) editSnapshot(ctx context.Context, top Ino, name string, edit func(*Snapshot) error) error {
	key := schema.SnapshotKey(top, name)
	return f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Edit(key, func(old []byte) ([]byte, error) {
			s := schema.DecodeSnapshot(key, old)
			err := edit(&s)
			return s.Encode(), err
		})
		return nil
	})
}

// Snapshots lists those of a project, or of all if top is 0. The oldest comes first. It checks no permissions.
func (f *FS) Snapshots(ctx context.Context, top Ino) ([]Snapshot, error) {
	prefix := allSnapshots
	if top != 0 {
		prefix = schema.SnapshotsPrefix(top)
	}
	list, err := f.scanSnapshots(ctx, prefix)
	return slices.DeleteFunc(list, func(s Snapshot) bool { return s.State != schema.SnapshotReady || s.IsTemporary() }), err
}

var allSnapshots = []byte{keyspace.Snapshots}

// scanSnapshots returns the records in any state, in the order of their cuts.
func (f *FS) scanSnapshots(ctx context.Context, prefix []byte) (list []Snapshot, _ error) {
	err := f.db.Scan(txn.WithoutRequest(ctx), prefix, keyspace.End(prefix), func(key, value []byte) bool {
		list = append(list, schema.DecodeSnapshot(key, value))
		return true
	})
	slices.SortStableFunc(list, func(a, b Snapshot) int { return cmp.Compare(a.Cut, b.Cut) })
	return list, translate(err)
}

// spareSnapshots is asked before a name is unlinked or detached. It needs no watch: a
// snapshot that it misses has a later cut, and no attempt outlasts a cut.
func (m *mutation) spareSnapshots(s *slot) error {
	if m.LatestCut() == 0 {
		return nil
	}
	if s.parent.Project != 0 {
		return m.requireRoomForVersions(s.parent.Project)
	}
	if s.Kind != Directory {
		return nil
	}
	all, err := m.f.scanSnapshots(m.ctx, allSnapshots)
	if err != nil {
		return err
	}
	for _, snapshot := range all {
		for dir := range watchAncestors(m.Tx, snapshot.Project, maxAncestors, nil) {
			if dir == s.Ino {
				return ErrHasSnapshots
			}
		}
	}
	return nil
}

// requireRoomForVersions leaves the last of the reserve to the deletes that free something.
func (m *mutation) requireRoomForVersions(project Ino) error {
	if !m.f.onlyDeletes.Load() {
		return nil
	}
	list, err := m.f.scanSnapshots(m.ctx, schema.SnapshotsPrefix(project))
	if err != nil || len(list) == 0 {
		return err
	}
	m.NeedsRoom(clearingTrace)
	return errNoRoomForVersions
}
