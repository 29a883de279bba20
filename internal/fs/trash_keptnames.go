package fs

import (
	"context"
	"fmt"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A file that loses one of several names stays as it is, and an empty inode stands for that name
// in the trash. Such a kept name holds its file, as a link would:
//
//  1. The file's KeptNames changes in the transaction that makes or deletes the kept name.
//  2. While it has any, the file is not deleted, and is no item of the trash. If it loses its
//     last link, that name is kept like the others, and the file becomes nameless.
//  3. A nameless file goes with its last kept name.
//
// So the names of one file expire, are emptied and are restored in any order, and in any projects.

// errNoRoomForName refuses the delete of one name of several, when the rest of the reserve is
// needed for tombstones. That delete would free nothing, and a restore would lack the name.
var errNoRoomForName = fmt.Errorf("%w to keep a hard link in the trash; empty the trash, or turn it off", ErrNoSpace)

// keepName makes tx add a kept name to the trash, at the place that file shows.
func (f *FS) keepName(tx *txn.Tx, file *schema.Inode) {
	kept := schema.Inode{
		Attr:   Attr{Ino: f.newIno(file.Kind), Kind: file.Kind, UID: file.UID, GID: file.GID, Ctime: f.now(), Project: file.Project},
		Flags:  file.Flags & (schema.Trashed | schema.RemovedWithTree),
		Parent: file.Parent, Name: file.Name, RemovedAt: file.RemovedAt, StandsFor: file.Ino,
	}
	holdFile(tx, &kept)
	tx.Put(kept.Ino.Key(), kept.Encode())
}

// holdFile makes tx count a kept name, which the caller then writes.
func holdFile(tx *txn.Tx, kept *schema.Inode) {
	kept.Flags |= schema.IsCounted
	tx.Rewrite(kept.StandsFor.Key(), inodeEdit(kept.StandsFor, func(file *schema.Inode) error {
		file.KeptNames++
		return nil
	}))
}

// dropKeptName makes tx delete a kept name that it has read. If the file goes too, purged says so.
func (f *FS) dropKeptName(tx *txn.Tx, kept *schema.Inode, purged *purging) {
	tx.Put(kept.Ino.Key(), nil)
	if !kept.Is(schema.IsCounted) {
		return
	}
	drop := f.dropFromTrash(tx, kept.StandsFor, purged)
	tx.Rewrite(kept.StandsFor.Key(), func(old []byte) ([]byte, error) {
		*purged = purging{}
		file := schema.DecodeInode(kept.StandsFor, old)
		if !file.Exists() {
			return nil, nil // The file's record has been lost, which must not keep its names for ever.
		}
		file.KeptNames = max(file.KeptNames, 1) - 1
		if file.Is(schema.Nameless) && file.KeptNames == 0 {
			if err := drop(&file); err != nil || !file.Exists() {
				return nil, err
			}
		}
		return file.Encode(), nil
	})
}

// measureKeptNames gives the kept names among items the lengths of their files. The
// bytes of a nameless file are in the trash, so the first of its names counts for them.
func (f *FS) measureKeptNames(ctx context.Context, items []TrashItem) error {
	var files []Ino
	namesOf := map[Ino][]*TrashItem{}
	for i, item := range items {
		if item.standsFor == 0 || item.Kind != Regular {
			continue
		}
		if namesOf[item.standsFor] == nil {
			files = append(files, item.standsFor)
		}
		namesOf[item.standsFor] = append(namesOf[item.standsFor], &items[i])
	}
	return parallel.Each(files, maxTrashChanges, func(ino Ino) error {
		file, err := f.readInode(ctx, ino)
		for _, name := range namesOf[ino] {
			name.Length = file.Size
		}
		if file.Is(schema.Nameless) {
			namesOf[ino][0].Size = file.Usage().TrashBytes
		}
		return ignoring(err, ErrStale, ErrDamaged)
	})
}
