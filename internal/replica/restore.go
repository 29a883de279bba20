package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path"
	"strings"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/project"
)

// ErrNotInCopy means that a copy has no such path.
var ErrNotInCopy = errors.New("the copy has no such path")

// ErrExpired means that a run has deleted a copy while it was being read.
var ErrExpired = errors.New("expired meanwhile")

// A Choice says what to read from a store.
type Choice struct {
	// Number is that of a copy, or 0 for the newest.
	Number uint64
	// Path is below the project's top. If it is empty, all of the copy is chosen.
	Path string

	Limits Limits
}

// cleanupPatience is how long a restore that has failed spends on removing what it has made.
const cleanupPatience = 10 * time.Second

// Restore makes a clean, absolute path, which must not exist, from a copy. The tree gets that name only when it is whole.
// A whole copy becomes a project with the settings that it had, unless the path lies in one. The result counts what was made.
func Restore(ctx context.Context, files *fs.FS, store Store, c Choice, to string) (Copy, error) {
	dir, err := files.Find(ctx, fs.Caller{}, path.Dir(to))
	if err != nil {
		return Copy{}, fmt.Errorf("%s: %w", path.Dir(to), err)
	}
	if _, _, err := files.LookupAcross(ctx, fs.Caller{}, dir.Ino, path.Base(to), fs.Root); !errors.Is(err, fs.ErrNotFound) {
		return Copy{}, fmt.Errorf("%s: %w", to, cmp.Or(err, fs.ErrExists))
	}
	w, top, err := openWalk(ctx, store, c)
	if err != nil {
		return Copy{}, err
	}
	builder, err := files.NewBuilder(ctx)
	if err != nil {
		return Copy{}, err
	}
	defer builder.Close()
	w.sink = builder

	name := fmt.Sprintf("%.40s.restoring-%08x", path.Base(to), rand.Uint32())
	setProject := func(project.Settings) error { return nil }
	if top == w.Top && dir.Project == 0 {
		setProject = func(s project.Settings) error {
			return fs.Insist(ctx, func() error {
				_, err := files.AddProject(ctx, path.Join(path.Dir(to), name), func(current *project.Settings) { *current = s })
				return err
			})
		}
	}
	err = w.makeEntries(ctx, []entry{{schema.NameIn{Dir: dir.Ino, Name: name}, top}})
	if err == nil {
		err = setProject(project.Settings{}) // While it is empty, nothing has to be adopted. Its quota might be in the way.
	}
	if err == nil {
		err = w.fillDirectories(ctx)
	}
	if err == nil {
		err = setProject(w.Settings)
	}
	if err == nil {
		err = fs.Insist(ctx, func() error {
			_, _, err := files.Rename(ctx, fs.Caller{NeverReplaces: true}, dir.Ino, name, dir.Ino, path.Base(to))
			return err
		})
	}
	if err != nil {
		cleanup, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupPatience)
		defer cancel()
		leftover := fs.Insist(cleanup, func() error {
			_, err := files.RemoveTree(cleanup, fs.Caller{}, dir.Ino, name)
			return ignoring(err, fs.ErrNotFound)
		})
		if err = w.unlessExpired(ctx, err); leftover != nil {
			err = fmt.Errorf("%w (remove the unfinished %q)", err, path.Join(path.Dir(to), name))
		}
	}
	return w.made, err
}

// unlessExpired keeps a copy that has been deleted while it was read from being called damaged.
func (w *walk) unlessExpired(ctx context.Context, failure error) error {
	if errors.Is(failure, ErrDamaged) {
		if _, err := readManifest(ctx, w.store, finished, w.Number); errors.Is(err, ErrNoCopy) {
			return fmt.Errorf("copy %d has %w", w.Number, ErrExpired)
		}
	}
	return failure
}

// Verify reads all that a restore would, and checks it. It needs no cluster.
func Verify(ctx context.Context, store Store, c Choice) (Copy, error) {
	w, top, err := openWalk(ctx, store, c)
	if err != nil {
		return Copy{}, err
	}
	w.sink = discard{}
	if err = w.makeEntries(ctx, []entry{{ino: top}}); err == nil {
		err = w.fillDirectories(ctx)
	}
	// The next run, and the expiry, need these records too.
	for _, prefix := range []string{deadPacks, livePacks} {
		if err == nil && top == w.Top {
			_, err = w.index.scan(ctx, prefix, after(prefix), math.MaxInt)
		}
	}
	if err == nil && top == w.Top && w.made != w.Copy {
		err = fmt.Errorf("%w: it has %d bytes in %d files, and should have %d in %d", ErrDamaged, w.made.Bytes, w.made.Files, w.Bytes, w.Files)
	}
	return w.made, w.unlessExpired(ctx, err)
}

// openWalk returns the inode that is chosen.
func openWalk(ctx context.Context, store Store, c Choice) (*walk, fs.Ino, error) {
	m, err := findCopy(ctx, store, c.Number)
	if err != nil {
		return nil, 0, err
	}
	store = patientStore{store} // Only now, so that a wrong address is told at once.
	w := &walk{store: store, manifest: m, limits: cmp.Or(c.Limits, defaultLimits), made: m.Copy, linked: map[fs.Ino]fs.Ino{}}
	w.made.Files, w.made.Bytes = 0, 0
	if w.index, err = m.openIndex(store, 0); err != nil {
		return nil, 0, err
	}
	ino := m.Top
	for name := range strings.FieldsFuncSeq(path.Clean("/"+c.Path), func(r rune) bool { return r == '/' }) {
		value, err := w.index.get(ctx, entryKey(ino, name))
		if err != nil || value == nil {
			return nil, 0, w.unlessExpired(ctx, cmp.Or(err, ErrNotInCopy))
		}
		ino = fs.Ino(decodeNumber(value))
	}
	return w, ino, nil
}

// discard is a sink that makes nothing.
type discard struct{}

func (discard) Make(_ schema.NameIn, _ *fs.Description, content io.Reader) (_ fs.Ino, err error) {
	if content != nil {
		_, err = io.Copy(io.Discard, content)
	}
	return 0, err
}

func (discard) Write(fs.Ino, int64, []byte) error           { return nil }
func (discard) Link(fs.Ino, schema.NameIn) error            { return nil }
func (discard) Finish(fs.Ino, *fs.Description, int64) error { return nil }
