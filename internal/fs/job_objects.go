package fs

import (
	"cmp"
	"context"
	"slices"

	"shoal/internal/job"
)

// An ObjectWalk visits the files of a bucket, in no order, as a job that the cluster shares.
// It checks no permissions, follows no symbolic links, and enters no snapshot.
type ObjectWalk struct {
	// Wants is asked about each key, and about each directory, whose key ends with a slash.
	Wants func(key string) bool
	// Visit is given some objects. Their Changed leaves out the renames of the directories above them.
	Visit func(context.Context, *job.Slice, []Listed) (job.Counts, error)
}

// WholeBucket returns the cursor at which an ObjectWalk begins.
func WholeBucket(bucket Ino) []byte { return wholeTree(bucket).encode() }

// StepOf returns the step of a walk.
func (f *FS) StepOf(w ObjectWalk) job.Step {
	t := &treeJob{
		f: f, keepsPaths: true,
		wants: func(v *dirVisit, e DirEntry) bool {
			key := v.path + e.Name
			if e.Kind == Directory {
				return len(key) < MaxKey && w.Wants(key+"/")
			}
			return e.Kind == Regular && len(key) <= MaxKey && w.Wants(key)
		},
		files: func(ctx context.Context, v *dirVisit, files []DirEntry) error {
			var objects []Listed
			err := v.slice.Paying(ctx, job.Cost(len(files)), func() (err error) {
				objects, err = f.readObjects(ctx, v.path, files)
				return err
			})
			if err == nil {
				v.counts, err = w.Visit(ctx, v.slice, objects)
			}
			return err
		},
		unlisted: func(_ *dirVisit, err error) error { return ignoring(err, ErrStale) },
	}
	return t.step
}

// readObjects leaves out the files that have gone.
func (f *FS) readObjects(ctx context.Context, prefix string, files []DirEntry) (objects []Listed, _ error) {
	slices.SortFunc(files, func(a, b DirEntry) int { return cmp.Compare(a.Ino, b.Ino) })
	inos := make([]Ino, len(files))
	for i, e := range files {
		inos[i] = e.Ino
	}
	inodes, err := readInodes(f.db.View(ctx), inos)
	if err != nil {
		return nil, translate(err)
	}
	for i, e := range files {
		if inodes[i].Exists() {
			objects = append(objects, Listed{Key: prefix + e.Name, Object: objectOf(&inodes[i], 0)})
		}
	}
	return objects, nil
}
