package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
)

// scratchPrefix begins the name of a file that is not yet whole. The rest follows from the name
// that it is to have, so the next run finds what a killed one has left.
const scratchPrefix = ".shoal-import-"

var (
	errNotImported = refuse("left as it is, since it was not imported from here, or has been written since")
	errAltered     = refuse("left as it is, since it has changed both here and in the source")
	errRace        = refuse("left as it is, since it or its directory keeps changing here")
)

// A fileName is one name of a file, which holds its directory.
type fileName struct {
	*entry
	dir  *directory
	name string
	// found is what has the name in the cluster, or nil.
	found *fs.Found
}

func (d *directory) nameFor(e *entry, name string) fileName {
	d.holds.Add(1)
	return fileName{entry: e, dir: d, name: name}
}

func (n *fileName) final() schema.NameIn { return schema.NameIn{Dir: n.dir.ino, Name: n.name} }

func (r *run) beginFile(names []fileName) {
	r.begin(names[0].Size, func() {
		r.importFile(slices.Clone(names))
		for _, n := range names {
			r.release(n.dir)
		}
	})
}

// maxAttempts bounds how often a name is looked up. It may change after that through a user, another
// importer, or the last swap of one that was killed, which can surface when its page is next written.
const maxAttempts = 3

// importFile gives all the names of one file the source's version of it.
func (r *run) importFile(names []fileName) {
	names = slices.DeleteFunc(names, func(n fileName) bool { return !r.await(n.dir) })
	places := make(map[uint64]bool, len(names))
	for _, n := range names {
		places[r.placeOf(n.path)] = true
	}
	var current fs.Ino // a file that has the source's version
	var imported *entry
	for attempt := 1; len(names) > 0; attempt++ {
		// A name in a new directory is nearly always free.
		if attempt > 1 || len(names) > 1 || !(names[0].dir.isNew || r.seemsFree(&names[0])) {
			names, current = r.survey(names, places, current)
		}
		var again []fileName
		for _, n := range names {
			var err error
			switch {
			case n.found != nil && n.found.Ino == current:
				r.Progress.note(func(c *Counts) { c.Unchanged++ })
			case current != 0:
				err = r.link(&n, current)
			default:
				current, err = r.make(&n)
			}
			switch {
			case err == nil:
				imported = n.entry
			case !isRace(err):
				r.settle(n.entry, err)
			case attempt < maxAttempts:
				again = append(again, n)
			default:
				r.settle(n.entry, errRace)
			}
		}
		names = again
	}
	if r.Verify && imported != nil && imported.Kind == fs.Regular {
		r.settle(imported, r.verify(imported, current))
	}
}

func isRace(err error) bool {
	return errors.Is(err, fs.ErrExists) || errors.Is(err, fs.ErrChanged) || errors.Is(err, fs.ErrNotFound) || errors.Is(err, fs.ErrStale)
}

// survey looks the names up, and returns those that may be imported. places has those of all the file's names.
// If current is 0, it looks for a file that has the source's version.
func (r *run) survey(names []fileName, places map[uint64]bool, current fs.Ino) (free []fileName, _ fs.Ino) {
	for _, n := range names {
		found, err := r.builder.Find(n.final())
		n.found = found
		if errors.Is(err, fs.ErrNotFound) {
			free = append(free, n)
			continue
		}
		if err != nil {
			r.settle(n.entry, err)
			continue
		}
		switch note := noteOn(found); {
		case !places[note.place] || found.Kind == fs.Directory:
			r.settle(n.entry, errNotImported)
			continue
		case note.version == n.version && (current == 0 || current == found.Ino):
			current = found.Ino
		case note.state != stateOf(&found.Description):
			r.settle(n.entry, errAltered)
			continue
		}
		free = append(free, n)
	}
	return free, current
}

// make returns 0 with an error.
func (r *run) make(n *fileName) (fs.Ino, error) {
	var content io.ReadCloser
	if n.Kind == fs.Regular {
		var err error
		if content, err = n.open(r.ctx); err != nil {
			return 0, err
		}
		defer content.Close()
	}
	n.Tag = r.tagFor(n.entry)
	sparse, isSparse := content.(sparseContent)
	ino, err := r.place(n, isSparse || len(n.Xattrs) > 0, func(at schema.NameIn) (fs.Ino, error) {
		if isSparse {
			return r.makeSparse(at, n.entry, sparse)
		}
		return r.builder.Make(at, &n.Description, countingReader{content, r.Progress})
	})
	if err != nil {
		return 0, err
	}
	r.noteLostACL(n.entry)
	return ino, nil
}

func (r *run) makeSparse(at schema.NameIn, e *entry, content sparseContent) (fs.Ino, error) {
	ino, err := r.builder.Make(at, &e.Description, nil)
	if err != nil {
		return 0, err
	}
	holes := e.Size
	err = content.eachPiece(func(offset int64, data []byte) error {
		holes -= int64(len(data))
		r.Progress.note(func(c *Counts) { c.Bytes += int64(len(data)) })
		return r.builder.Write(ino, offset, data)
	})
	if err != nil {
		return 0, err
	}
	return ino, r.builder.Finish(ino, &e.Description, holes)
}

func (r *run) link(n *fileName, file fs.Ino) error {
	_, err := r.place(n, false, func(at schema.NameIn) (fs.Ino, error) { return file, r.builder.Link(file, at) })
	return err
}

// place gives a name to what build makes, once that is whole.
func (r *run) place(n *fileName, takesSteps bool, build func(schema.NameIn) (fs.Ino, error)) (ino fs.Ino, err error) {
	n.dir.isTouched.Store(true)
	if takesSteps || n.found != nil {
		ino, err = r.placeByRename(n, build)
	} else {
		ino, err = build(n.final())
	}
	if err == nil {
		r.Progress.note(func(c *Counts) { c.Files++ })
	}
	return ino, err
}

func (r *run) placeByRename(n *fileName, build func(schema.NameIn) (fs.Ino, error)) (fs.Ino, error) {
	scratch := schema.NameIn{Dir: n.dir.ino, Name: fmt.Sprintf("%s%016x", scratchPrefix, hashOf(n.name))}
	if !n.dir.isNew {
		if err := r.removeScratch(scratch); err != nil {
			return 0, err
		}
	}
	ino, err := build(scratch)
	if err == nil {
		err = r.builder.Move(ino, scratch, n.name, n.found)
	}
	if err != nil {
		_ = r.removeScratch(scratch) // If this fails too, the next run removes it.
	}
	return ino, err
}

func (r *run) removeScratch(name schema.NameIn) error {
	return fs.Insist(r.ctx, func() error {
		_, err := r.files.Remove(r.ctx, fs.Caller{}, name.Dir, name.Name)
		if errors.Is(err, fs.ErrNotFound) {
			return nil
		}
		if errors.Is(err, fs.ErrIsDir) {
			return refusal{fmt.Errorf("left out, since the directory %s is in the way", name.Name)}
		}
		return err
	})
}

// A countingReader shows the progress of a large file.
type countingReader struct {
	io.Reader
	progress *Progress
}

func (c countingReader) Read(into []byte) (int, error) {
	n, err := c.Reader.Read(into)
	c.progress.note(func(c *Counts) { c.Bytes += int64(n) })
	return n, err
}

// seemsFree spares a short file its lookup. A wrong guess costs the reading of that file.
func (r *run) seemsFree(n *fileName) bool {
	return n.Size <= minWeight && r.builder.SeemsFree(n.final())
}
