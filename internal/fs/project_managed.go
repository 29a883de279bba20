package fs

import (
	"context"

	"shoal/internal/project"
)

// These are for programs that manage projects side by side, with no lock among them. A path may come to
// mean another directory while such a program is paused, so each call says which it means. None checks permissions.

// ConfigureProject changes the settings of the project whose top is given. Unlike AddProject, it never makes one.
func (f *FS) ConfigureProject(ctx context.Context, top Ino, change func(*project.Settings)) error {
	before, err := f.ledger.Get(ctx, project.ID(top))
	if err != nil {
		return translate(err)
	}
	if before.ID == 0 {
		return ErrNotProjectTop
	}
	if err := f.configureProject(ctx, top, change, nil, 0); err != nil {
		return err
	}
	if before.IsFull() {
		return awaitRefreshes(ctx)
	}
	return nil
}

// RemoveTreeIfSame is RemoveTree, but fails with ErrNotFound unless the name means top.
func (f *FS) RemoveTreeIfSame(ctx context.Context, dir Ino, name string, top Ino) error {
	if top == 0 {
		return ErrNotFound
	}
	_, err := f.RemoveTree(ctx, Caller{onlyRemoves: top}, dir, name)
	return err
}

// IsBeingRemoved reports whether a removed tree has yet to be taken apart, and so may still be put back.
func (f *FS) IsBeingRemoved(ctx context.Context, top Ino) (bool, error) {
	record, err := f.db.Get(ctx, removalKey(top))
	return record != nil, translate(err)
}
