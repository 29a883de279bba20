package fs

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/fs/schema"
)

// Linux's NFS client hides a file that is unlinked while open, under another name. It gives ESTALE to an fstat of a file
// with no links, which would break every temporary file. So that name is left out only for other machines.

// MachineOf returns the Machine of a host name.
func MachineOf(name []byte) Machine { return Machine(xxhash.Sum64(name) | 1) }

// noteIfHiddenByLinux is for a rename. Only one such name is left out, and none once any has gone.
func (f *FS) noteIfHiddenByLinux(c Caller, n *schema.Inode, name string) {
	if n.HiddenBy == 0 && n.IsHiddenByLinuxAs(name) {
		n.HiddenBy = c.Machine
	}
}

// hiddenAround returns the hidden directories at a path, below it or above it, that an atlas has come across,
// and those within them.
// To programs they have been removed, so a restore chooses among them as if they were in the trash already.
func (f *FS) hiddenAround(ctx context.Context, paths *atlas, path string) (items []TrashItem, _ error) {
	for i := 0; i < len(paths.hidden); i++ { // The list grows.
		dir := paths.hidden[i]
		was, err := paths.pathIn(ctx, dir.Parent, []byte(dir.OwnName()))
		if err != nil {
			return nil, err
		}
		if !overlap(was, path) {
			continue
		}
		item := TrashItem{Path: was, Ino: dir.Ino, Kind: Directory, UID: dir.UID, parent: dir.Parent}
		item.hiddenName, item.Deleted, err = f.findEntry(ctx, &dir)
		if err == nil {
			items = append(items, item)
			err = f.placeHiddenIn(ctx, paths, &dir)
		}
		if ignoring(err, ErrStale) != nil { // Its parent may have been lost.
			return nil, err
		}
	}
	return items, nil
}

// placeHiddenIn shows an atlas the hidden directories in dir. Nothing in the trash leads to one that held only open files.
func (f *FS) placeHiddenIn(ctx context.Context, paths *atlas, dir *schema.Inode) error {
	var inner []Ino
	err := scanEntries(f.db.View(ctx), dir, 0, func(key, value []byte) bool {
		if e := schema.DecodeEntry(value); e.Ino != 0 && e.Kind == Directory && schema.IsHidden(schema.KeyName(key)) {
			inner = append(inner, e.Ino)
		}
		return true
	})
	if err != nil {
		return translate(err)
	}
	for _, ino := range inner {
		if _, err := paths.placeOf(ctx, ino); err != nil {
			return err
		}
	}
	return nil
}

// findEntry returns the name of a directory's entry, and when that was written.
// It fails with ErrChanged if there is none any more.
func (f *FS) findEntry(ctx context.Context, dir *schema.Inode) (name string, written Time, _ error) {
	view := f.db.View(ctx)
	parent, err := viewInode(view, dir.Parent)
	if err != nil {
		return "", 0, err
	}
	err = scanEntries(view, &parent, 0, func(key, value []byte) bool {
		if e := schema.DecodeEntry(value); e.Ino == dir.Ino {
			name, written = schema.KeyName(key), e.Written
		}
		return name == ""
	})
	if err == nil && name == "" {
		err = ErrChanged
	}
	return name, written, translate(err)
}
