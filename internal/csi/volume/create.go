package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"shoal/internal/cluster"
	"shoal/internal/fs"
	"shoal/internal/project"
)

// A Spec describes a volume to make.
type Spec struct {
	Origin
	// Owner is for its top. What that leaves out is as in the volume's source, or else open to all.
	Owner    fs.Change
	Settings project.Settings
}

const (
	// openMode lets in whichever user a pod runs as. Kubernetes decides which pods get a volume.
	openMode = 0o777
	// maxAdding bounds the projects that a store adds at once. Each that is begun makes the others list them all again.
	maxAdding = 4
	// draftFormat names the directory in which a volume is made: by its session, a random number and its name.
	draftFormat = "%d-%d-%s"
)

// Create returns the volume of a name, and makes it if there is none. One that was there may differ from spec.
func (s *Store) Create(ctx context.Context, name string, spec Spec) (Volume, error) {
	name = storedName(name)
	v, err := s.named(ctx, name)
	if IsGone(err) {
		draft := fmt.Sprintf(draftFormat, s.session.ID(), s.session.Random(), name)
		failure := errors.Join(s.build(ctx, draft, name, spec), s.discard(ctx, draft))
		// Whatever has gone wrong, a rival may have succeeded.
		if v, err = s.named(ctx, name); IsGone(err) {
			err = cmp.Or(failure, err)
		}
	}
	if err != nil {
		return Volume{}, err
	}
	return v, s.discardUselessDrafts(ctx, name)
}

// build makes a volume inside a draft, and moves it out.
func (s *Store) build(ctx context.Context, draft, name string, spec Spec) error {
	source, err := s.sourceOf(ctx, spec.Origin)
	if err != nil {
		return err
	}
	if _, err := s.files.Usage(ctx); err != nil { // Without upkeep, only this tells a session that metadata is full.
		return err
	}
	dir, err := s.ensureDirectory(ctx, s.drafts, draft, 0o700)
	if err != nil {
		return err
	}
	if source.ID != "" {
		if err := s.clone(ctx, source, dir.Ino, name, spec.Settings.Quota); err != nil {
			return err
		}
	}
	top, err := s.ensureDirectory(ctx, dir.Ino, name, openMode)
	if err != nil {
		return err
	}
	if _, err := s.files.SetAttr(ctx, fs.Caller{}, top.Ino, spec.Owner); err != nil {
		return err
	}
	if err := s.addProject(ctx, path.Join(s.path, stateName, "drafts", draft, name)); err != nil {
		return err
	}
	if err := s.files.ConfigureProject(ctx, top.Ino, func(settings *project.Settings) { *settings = spec.Settings }); err != nil {
		return err
	}
	if err := s.addRecord(ctx, s.volumes, key{name, top.Ino}.String(), spec.Origin); err != nil {
		return err
	}
	_, _, err = s.files.Rename(ctx, fs.Caller{NeverReplaces: true}, dir.Ino, name, s.dir, name)
	return err
}

// addProject gives it no quota. With one from the start, a project that has files would have the whole cluster's counted again.
func (s *Store) addProject(ctx context.Context, top string) error {
	if err := s.adding.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.adding.Release(1)
	_, err := s.files.AddProject(ctx, top, func(*project.Settings) {})
	return err
}

// sourceOf returns the zero Volume for one that begins empty.
func (s *Store) sourceOf(ctx context.Context, o Origin) (Volume, error) {
	switch {
	case o.FromVolume != "":
		return s.Get(ctx, o.FromVolume)
	case o.FromSnapshot != "":
		snapshot, err := s.GetSnapshot(ctx, o.FromSnapshot)
		if err != nil {
			return Volume{}, err
		}
		quota, err := s.quotaAt(ctx, snapshot)
		if err != nil {
			return Volume{}, err
		}
		top, err := s.files.GetAttrIn(ctx, snapshot.realm, snapshot.realm.Dir)
		return Volume{ID: snapshot.ID, Quota: quota, top: fs.Located{Attr: top, Realm: snapshot.realm}}, err
	}
	return Volume{}, nil
}

func (s *Store) clone(ctx context.Context, source Volume, dir fs.Ino, name string, quota int64) error {
	made, err := s.files.Clone(ctx, source.top, dir, name, false)
	// A quota is not exact, and a volume that has passed its own must still fit in one as large.
	isAsLarge := source.Quota != 0 && quota >= source.Quota
	if err == nil && made.Bytes > quota && !isAsLarge {
		return fmt.Errorf("%w: %s has %d bytes", ErrTooSmall, source.ID, made.Bytes)
	}
	return err
}

// discard is safe while the draft is in use, since no directory can be moved out of a removed tree.
func (s *Store) discard(ctx context.Context, draft string) error {
	_, err := s.files.RemoveTree(ctx, fs.Caller{}, s.drafts, draft)
	return unlessGone(err)
}

// discardUselessDrafts discards those of sessions that have ended, and those for a name that is taken.
func (s *Store) discardUselessDrafts(ctx context.Context, taken string) error {
	return s.eachName(ctx, s.drafts, func(draft string) error {
		var maker cluster.SessionID
		var name string
		if _, err := fmt.Sscanf(draft, draftFormat, &maker, new(uint64), &name); err != nil {
			return nil // It is none of ours.
		}
		if name != taken && !s.session.Map().Evicted(maker) {
			return nil
		}
		return s.discard(ctx, draft)
	})
}
