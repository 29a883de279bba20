package fs

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
)

// A file that was adopted before the features names-outside and foreign-names has no count of its
// names outside, and no notes of those in other projects. Nothing leads from a file to its names,
// so only a scan of all entries can make them. It raises a count to the names that it has seen outside
// while the file lost none. That keeps the invariant of project_outside.go, however often it is done.
//
// A scan is no snapshot, and misses a name that is moved from ahead of it to behind it. So each file with
// several names is read before and after the scan, which is made again for those whose names have changed.
// It goes by key. A walk of the tree would miss all that is below a directory which is moved.

// maxRecounts bounds how often the names of one file are counted, if they keep changing.
const maxRecounts = 8

func (f migration) countNamesOutside(ctx context.Context, projects []project.ID) error {
	for _, id := range projects {
		if err := ignoring(f.Adopt(ctx, Ino(id)), ErrStale); f.unlessSkipped(err) != nil {
			return err
		}
	}
	unsure, err := f.findLinkedFiles(ctx)
	if err != nil {
		return err
	}
	for scans := 0; scans == 0 || len(unsure) > 0; scans++ {
		if scans == maxRecounts {
			return fmt.Errorf("the names of %d files with hard links keep changing", len(unsure))
		}
		// A file with one name needs only the first scan. A rename gives it the right project anyway.
		found, err := f.findNamesOutside(ctx, func(file Ino) bool {
			_, isUnsure := unsure[file]
			return scans == 0 || isUnsure
		})
		if err != nil {
			return err
		}
		for file, names := range found {
			if err := ignoring(f.countNames(ctx, file, names), ErrStale, errFileChanges); f.unlessSkipped(err) != nil {
				return err
			}
		}
		if err := f.keepThoseChanged(ctx, unsure); err != nil {
			return err
		}
	}
	return f.unlessSkipped(f.ledger.Recount(ctx))
}

// findLinkedFiles returns the files with several names that are in a project, or have been.
func (f migration) findLinkedFiles(ctx context.Context) (map[Ino]schema.NamesVersion, error) {
	files := map[Ino]schema.NamesVersion{}
	inodes := []byte{keyspace.Inodes}
	return files, f.pastDamage(f.db.Scan)(ctx, inodes, keyspace.End(inodes), func(key, value []byte) bool {
		ino, kind, _ := schema.ParseKey(key)
		if kind != 0 {
			return true
		}
		if n := schema.DecodeInode(ino, value); n.HasOtherNames() && n.Is(schema.InProject|schema.HasLeftProject) {
			files[ino] = n.NamesVersion()
		}
		return true
	})
}

// keepThoseChanged leaves only the files whose names have changed, with their new versions.
func (f migration) keepThoseChanged(ctx context.Context, files map[Ino]schema.NamesVersion) error {
	for batch := range slices.Chunk(slices.Sorted(maps.Keys(files)), inodesPerRead) {
		inodes, err := f.readInodes(ctx, batch)
		if err != nil {
			return err
		}
		for i, n := range inodes {
			if !n.Exists() || n.Is(schema.Removed) || n.NamesVersion() == files[n.Ino] {
				delete(files, batch[i])
			} else {
				files[n.Ino] = n.NamesVersion()
			}
		}
	}
	return nil
}

// findNamesOutside returns, for each wanted file, the names whose directories are not in its project.
func (f migration) findNamesOutside(ctx context.Context, isWanted func(Ino) bool) (map[Ino]map[schema.NameIn]bool, error) {
	found := map[Ino]map[schema.NameIn]bool{}
	var names []schema.NameIn
	var inos []Ino // each name's directory, and then its file
	var readErr error
	sift := func() {
		var inodes []schema.Inode
		if inodes, readErr = f.readInodes(ctx, inos); readErr != nil {
			return
		}
		for i, name := range names {
			dir, file := &inodes[2*i], &inodes[2*i+1]
			if !file.Exists() || file.Project == dir.Project {
				continue
			}
			if found[file.Ino] == nil {
				found[file.Ino] = map[schema.NameIn]bool{}
			}
			found[file.Ino][name] = true
		}
		names, inos = nil, nil
	}
	visit := func(key, value []byte) bool {
		dir, kind, _ := schema.ParseKey(key)
		if kind != schema.EntryRecord {
			return true
		}
		if file, kind := schema.DecodeTarget(value); file != 0 && kind != Directory && isWanted(file) {
			names, inos = append(names, schema.NameIn{Dir: dir, Name: schema.KeyName(key)}), append(inos, dir, file)
		}
		if len(inos) >= inodesPerRead {
			sift()
		}
		return readErr == nil
	}
	for _, prefix := range [][]byte{{keyspace.Inodes}, {keyspace.Lanes}} {
		if err := f.pastDamage(f.db.Scan)(ctx, prefix, keyspace.End(prefix), visit); err != nil || readErr != nil {
			return nil, cmp.Or(err, readErr)
		}
	}
	sift()
	return found, readErr
}

// countNames fails with errFileChanges if the file has lost a name meanwhile.
func (f *FS) countNames(ctx context.Context, file Ino, names map[schema.NameIn]bool) error {
	for name := range names {
		dir, err := f.readInode(ctx, name.Dir)
		if err == nil && dir.Project != 0 {
			err = f.adoptEntry(ctx, name.Dir, DirEntry{Name: name.Name, Ino: file})
		}
		if ignoring(err, ErrStale) != nil {
			return err
		}
	}
	if err := f.raiseCount(ctx, file, names); err != nil {
		return err
	}
	return f.adoptIfStray(ctx, file)
}

func (f *FS) raiseCount(ctx context.Context, file Ino, names map[schema.NameIn]bool) error {
	past, err := f.readInode(ctx, file)
	if err != nil || past.Project == 0 || past.Is(schema.Removed) {
		return err
	}
	// Until an adoption has ended, a directory with no project may be inside. One that has begun since has the features.
	if top, err := f.readInode(ctx, past.Project); ignoring(err, ErrStale) != nil || top.Is(schema.Adopting) {
		return err
	}
	var outside uint32
	for name := range names {
		named, dir, err := f.Lookup(ctx, Caller{}, name.Dir, name.Name)
		if ignoring(err, ErrNotFound, ErrStale) != nil {
			return err
		}
		if err == nil && named.Ino == file && dir.Project != past.Project {
			outside++
		}
	}
	if outside <= past.NamesOutside {
		return nil
	}
	return f.rewriteInode(ctx, file, func(n *schema.Inode) error {
		if !n.IsPlacedAs(&past) || n.Project != past.Project {
			return errFileChanges
		}
		n.NamesOutside = max(n.NamesOutside, outside)
		n.LeaveProjectIfOutside()
		return f.mayGrow()
	})
}

func (f *FS) adoptIfStray(ctx context.Context, file Ino) error {
	n, err := f.readInode(ctx, file)
	if err != nil || !n.IsStray() {
		return err
	}
	return f.adoptStray(ctx, file)
}
