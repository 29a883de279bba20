package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// A Volume is a directory that pods can mount.
type Volume struct {
	ID, Path string
	// Quota is 0 for a static volume, and if an operator has lifted it.
	Quota int64
	Origin

	top fs.Located
}

// An Origin is a volume's record. It tells a repeated request from another with the same name.
type Origin struct {
	// At most one of these is set. It is the ID of what the volume began as a copy of.
	FromVolume   string `json:"volume,omitempty"`
	FromSnapshot string `json:"snapshot,omitempty"`
	// Parameters are those of its StorageClass.
	Parameters map[string]string `json:"parameters,omitempty"`
}

func noVolume(id string) error { return fmt.Errorf("volume %q: %w", id, ErrNotFound) }

// Get returns a volume, which may be static.
func (s *Store) Get(ctx context.Context, id string) (Volume, error) {
	if IsStatic(id) {
		return s.getStatic(ctx, id)
	}
	k, isValid := parseKey(id)
	if !isValid {
		return Volume{}, noVolume(id)
	}
	v, err := s.named(ctx, k.name)
	if err != nil && !IsGone(err) && !errors.Is(err, ErrConflict) {
		return Volume{}, err
	}
	if v.ID != id {
		return Volume{}, noVolume(id)
	}
	return v, nil
}

func (s *Store) getStatic(ctx context.Context, id string) (Volume, error) {
	top, err := s.files.FindAcross(ctx, fs.Caller{}, fs.Root, path.Clean(id))
	if err != nil && !IsGone(err) && !errors.Is(err, fs.ErrNotDir) {
		return Volume{}, err
	}
	if err != nil || top.Kind != fs.Directory {
		return Volume{}, noVolume(id)
	}
	return Volume{ID: id, Path: path.Clean(id), top: top}, nil
}

// named returns the volume that has a name now. It fails with ErrConflict if anything else has.
func (s *Store) named(ctx context.Context, name string) (Volume, error) {
	top, _, err := s.files.Lookup(ctx, fs.Caller{}, s.dir, name)
	if err != nil {
		return Volume{}, err
	}
	v := Volume{ID: key{name, top.Ino}.String(), Path: path.Join(s.path, name), top: fs.Located{Attr: top}}
	if isOurs, err := s.readRecord(ctx, s.volumes, v.ID, &v.Origin); !isOurs {
		return Volume{}, cmp.Or(err, fmt.Errorf("%w: the driver did not make %s", ErrConflict, v.Path))
	}
	if isDeleted, err := s.isDeleted(ctx, v.ID); isDeleted || err != nil {
		return Volume{}, cmp.Or(err, fmt.Errorf("%w: %s has been deleted, but still has snapshots", ErrConflict, v.Path))
	}
	p, err := s.files.Ledger().Get(ctx, project.ID(top.Ino))
	v.Quota = p.Quota
	return v, err
}

// List returns the volumes that the driver has made, in no order.
func (s *Store) List(ctx context.Context) (list []Volume, _ error) {
	err := s.eachName(ctx, s.volumes, func(id string) error {
		v, err := s.Get(ctx, id)
		if err == nil {
			list = append(list, v)
		}
		return unlessGone(err)
	})
	return list, err
}

// Grow raises a volume's quota, unless it is that high already.
func (s *Store) Grow(ctx context.Context, id string, quota int64) (Volume, error) {
	v, err := s.getOwn(ctx, id)
	if err != nil {
		return Volume{}, err
	}
	err = s.files.ConfigureProject(ctx, v.top.Ino, func(settings *project.Settings) {
		if settings.Quota != 0 {
			settings.Quota = max(settings.Quota, quota)
		}
	})
	if err != nil {
		return Volume{}, err
	}
	return s.Get(ctx, id)
}

// getOwn is Get for a volume that is to be changed.
func (s *Store) getOwn(ctx context.Context, id string) (Volume, error) {
	v, err := s.Get(ctx, id)
	if err == nil && IsStatic(id) {
		err = fmt.Errorf("%s: %w", v.Path, ErrStatic)
	}
	return v, err
}
