package fs

import (
	"context"
	"slices"
)

// NamesBelow returns the names that lead from top down to a directory, or ErrNotFound if it does not
// lie below top. Like getcwd, it checks no permissions.
func (f *FS) NamesBelow(ctx context.Context, top, dir Ino) (names []string, _ error) {
	for dir != top {
		if dir == Root || len(names) == maxAncestors {
			return nil, ErrNotFound
		}
		n, err := f.readInode(ctx, dir)
		if err != nil {
			return nil, err
		}
		if n.Kind != Directory {
			return nil, ErrNotDir
		}
		names = append(names, n.OwnName())
		dir = n.Parent
	}
	slices.Reverse(names)
	return names, nil
}
