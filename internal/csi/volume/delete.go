package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"shoal/internal/fs"
)

// A project cannot be removed while it has snapshots, but Kubernetes expects those to outlive their volume.
// So such a volume is only marked as deleted, and goes with the last of them. Delete marks it and then
// tries again, while DeleteSnapshot deletes and then looks for the mark. If they race, one of them removes it.

// Delete ends a volume. It succeeds if there is none.
func (s *Store) Delete(ctx context.Context, id string) error {
	k, isValid := parseKey(id)
	if !isValid {
		_, err := s.getOwn(ctx, id)
		return unlessGone(err)
	}
	if err := s.remove(ctx, k); !errors.Is(err, fs.ErrHasSnapshots) {
		return err
	}
	if err := s.addRecord(ctx, s.deleted, id, true); err != nil {
		return err
	}
	return s.removeIfDeleted(ctx, k)
}

func (s *Store) isDeleted(ctx context.Context, id string) (bool, error) {
	return s.readRecord(ctx, s.deleted, id, new(bool))
}

// removeIfDeleted removes a volume that is marked, unless it still has snapshots.
func (s *Store) removeIfDeleted(ctx context.Context, k key) error {
	if isDeleted, err := s.isDeleted(ctx, k.String()); !isDeleted {
		return err
	}
	if snapshots, err := s.files.Snapshots(ctx, k.top); err != nil || len(snapshots) > 0 {
		return err
	}
	err := s.remove(ctx, k)
	if errors.Is(err, fs.ErrHasSnapshots) {
		return fmt.Errorf("%w: volume %s is being cloned, or a snapshot of it made or deleted", ErrBusy, k)
	}
	return err
}

// remove is the only place that removes a volume's files.
func (s *Store) remove(ctx context.Context, k key) error {
	isOurs, err := s.readRecord(ctx, s.volumes, k.String(), new(Origin))
	if isOurs {
		err = s.removeFiles(ctx, k)
	}
	if err != nil {
		return err
	}
	return cmp.Or(s.removeRecord(ctx, s.volumes, k.String()), s.removeRecord(ctx, s.deleted, k.String()))
}

// removeFiles returns nil only once a volume has gone for good, or an operator has renamed it.
// The removal of a tree puts back what it could not take, and without its record nobody could delete that.
func (s *Store) removeFiles(ctx context.Context, k key) error {
	if err := unlessGone(s.files.RemoveTreeIfSame(ctx, s.dir, k.name, k.top)); err != nil {
		return err
	}
	if err := s.files.FinishRemoval(ctx, k.top); err != nil {
		return err
	}
	named, _, err := s.files.Lookup(ctx, fs.Caller{}, s.dir, k.name)
	if err = unlessGone(err); err != nil {
		return err
	}
	isBeingRemoved, err := s.files.IsBeingRemoved(ctx, k.top) // Another controller may have begun again.
	if err == nil && (named.Ino == k.top || isBeingRemoved) {
		return fmt.Errorf("%w: a part of volume %s is left, since it is being written, or is over 1,024 directories deep", ErrBusy, k)
	}
	return err
}

// Sweep removes what interrupted calls have left, if nobody repeated them, and the deleted
// volumes whose last snapshots an operator has deleted.
func (s *Store) Sweep(ctx context.Context) error {
	eachKey := func(dir fs.Ino, visit func(context.Context, key) error) error {
		return s.eachName(ctx, dir, func(id string) error {
			if k, isValid := parseKey(id); isValid {
				return visit(ctx, k)
			}
			return nil
		})
	}
	return errors.Join(s.discardUselessDrafts(ctx, ""), eachKey(s.deleted, s.removeIfDeleted), eachKey(s.volumes, s.forgetIfGone))
}

func (s *Store) forgetIfGone(ctx context.Context, k key) error {
	if _, err := s.files.GetAttr(ctx, k.top); !IsGone(err) {
		return err
	}
	if isBeingRemoved, err := s.files.IsBeingRemoved(ctx, k.top); isBeingRemoved || err != nil {
		return err
	}
	return s.removeRecord(ctx, s.volumes, k.String())
}
