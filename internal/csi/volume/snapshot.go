package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// A Snapshot is a volume as it was at one instant.
type Snapshot struct {
	ID, VolumeID string
	Created      time.Time

	realm fs.Realm
}

func noSnapshot(id string) error { return fmt.Errorf("snapshot %q: %w", id, ErrNotFound) }

// CreateSnapshot returns the snapshot of a name, and makes it if there is none.
// Its record is written first and removed last, so no two volumes have one of the same name.
func (s *Store) CreateSnapshot(ctx context.Context, name, volumeID string) (Snapshot, error) {
	name = storedName(name)
	id := volumeID + "/" + name
	if !IsStatic(volumeID) {
		if made, err := s.GetSnapshot(ctx, id); !IsGone(err) {
			return made, err
		}
	}
	v, err := s.getOwn(ctx, volumeID)
	if err != nil {
		return Snapshot{}, err
	}
	if err := s.claimSnapshotName(ctx, v, name); err != nil {
		return Snapshot{}, err
	}
	// An attempt that failed may have left the size from before a growth.
	if err := cmp.Or(s.removeRecord(ctx, s.sizes, name), s.addRecord(ctx, s.sizes, name, v.Quota)); err != nil {
		return Snapshot{}, err
	}
	_, err = s.files.CreateSnapshot(ctx, v.top.Ino, name)
	if err != nil && !errors.Is(err, fs.ErrSnapshotExists) && !errors.Is(err, fs.ErrSnapshotUnsettled) {
		return Snapshot{}, err
	}
	made, err := s.GetSnapshot(ctx, id)
	if IsGone(err) { // A rival has begun it. If that has died, upkeep undoes its work.
		err = fmt.Errorf("%w: snapshot %s is being made or deleted", ErrBusy, id)
	}
	return made, err
}

func (s *Store) claimSnapshotName(ctx context.Context, v Volume, name string) error {
	// One that is there without a record is an operator's, and must not become ours to delete.
	_, err := s.findSnapshot(ctx, v.top.Ino, func(found fs.Snapshot) bool { return found.Name == name })
	if IsGone(err) {
		err = s.addRecord(ctx, s.snapshots, name, v.ID)
	}
	if err != nil {
		return err
	}
	if holder, err := s.holderOf(ctx, name); holder != v.ID {
		return cmp.Or(err, fmt.Errorf("%w: snapshot %s is another volume's, or the driver did not make it", ErrConflict, name))
	}
	return nil
}

// holderOf returns the ID of the volume that has claimed a snapshot's name, or "".
func (s *Store) holderOf(ctx context.Context, name string) (volumeID string, _ error) {
	_, err := s.readRecord(ctx, s.snapshots, name, &volumeID)
	return volumeID, err
}

// findSnapshot returns one of a project's, without its IDs.
func (s *Store) findSnapshot(ctx context.Context, top fs.Ino, matches func(fs.Snapshot) bool) (Snapshot, error) {
	all, err := s.files.Snapshots(ctx, top)
	i := slices.IndexFunc(all, matches)
	if err != nil || i < 0 {
		return Snapshot{}, cmp.Or(err, fs.ErrNoSnapshot)
	}
	return Snapshot{Created: all[i].Created.Std(), realm: fs.Realm{Project: top, Dir: top, Snapshot: all[i].ID}}, nil
}

// GetSnapshot returns a snapshot, which may be static. Its volume may have been deleted.
func (s *Store) GetSnapshot(ctx context.Context, id string) (Snapshot, error) {
	if IsStatic(id) {
		return s.getStaticSnapshot(ctx, id)
	}
	k, name, isValid := parseSnapshotID(id)
	if !isValid {
		return Snapshot{}, noSnapshot(id)
	}
	if holder, err := s.holderOf(ctx, name); holder != k.String() {
		return Snapshot{}, cmp.Or(err, noSnapshot(id))
	}
	found, err := s.findSnapshot(ctx, k.top, func(found fs.Snapshot) bool { return found.Name == name })
	found.ID, found.VolumeID = id, k.String()
	return found, err
}

func (s *Store) getStaticSnapshot(ctx context.Context, id string) (Snapshot, error) {
	v, err := s.getStatic(ctx, id)
	realm := v.top.Realm
	if realm.Snapshot == 0 {
		return Snapshot{}, cmp.Or(unlessGone(err), noSnapshot(id))
	}
	found, err := s.findSnapshot(ctx, realm.Project, func(found fs.Snapshot) bool { return found.ID == realm.Snapshot })
	if err != nil {
		return Snapshot{}, err
	}
	found.ID, found.realm.Dir = id, v.top.Ino
	found.VolumeID, err = s.files.PathOf(ctx, realm.Project)
	return found, err
}

// Snapshots returns those that the driver has made, in no order.
func (s *Store) Snapshots(ctx context.Context) (list []Snapshot, _ error) {
	err := s.eachName(ctx, s.snapshots, func(name string) error {
		holder, err := s.holderOf(ctx, name)
		if holder == "" {
			return err
		}
		found, err := s.GetSnapshot(ctx, holder+"/"+name)
		if err == nil {
			list = append(list, found)
		}
		return unlessGone(err)
	})
	return list, err
}

// DeleteSnapshot ends a snapshot. It succeeds if there is none.
func (s *Store) DeleteSnapshot(ctx context.Context, id string) error {
	if IsStatic(id) {
		_, err := s.getOwn(ctx, id)
		return unlessGone(err)
	}
	k, name, isValid := parseSnapshotID(id)
	if !isValid {
		return nil
	}
	if holder, err := s.holderOf(ctx, name); holder != k.String() {
		return err
	}
	if err := unlessGone(s.files.DeleteSnapshot(ctx, k.top, name)); err != nil {
		return err
	}
	if err := s.removeIfDeleted(ctx, k); err != nil {
		return err
	}
	if err := s.removeRecord(ctx, s.sizes, name); err != nil {
		return err
	}
	return s.removeRecord(ctx, s.snapshots, name)
}

// quotaAt returns the quota that a snapshot's volume had, or if that was not recorded, has now.
func (s *Store) quotaAt(ctx context.Context, snapshot Snapshot) (quota int64, _ error) {
	if _, name, isOwn := parseSnapshotID(snapshot.ID); isOwn && !IsStatic(snapshot.ID) {
		if exists, err := s.readRecord(ctx, s.sizes, name, &quota); exists || err != nil {
			return quota, err
		}
	}
	p, err := s.files.Ledger().Get(ctx, project.ID(snapshot.realm.Project))
	return p.Quota, err
}
