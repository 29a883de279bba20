package maplease

import (
	"context"
	"errors"

	"shoal/internal/nfsclient"
)

// NoteChange is given a file's attributes from after this mount has changed its bytes.
func (f *File) NoteChange(after nfsclient.Attr) {
	if after.MapLeases == 0 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.changes++
}

// Recall must come before those changes are acked. It returns when no other mount can merge a page that lacks them.
func (f *File) Recall(ctx context.Context) error {
	f.mu.Lock()
	changes, isDone := f.changes, f.changes == f.recalled
	f.mu.Unlock()
	if isDone {
		return nil
	}
	err := f.mount.Client(nil).RecallMapLeases(ctx, f.handle)
	if err != nil && !errors.Is(err, nfsclient.ErrStale) { // A file that has gone takes no more pages.
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recalled = max(f.recalled, changes)
	return nil
}
