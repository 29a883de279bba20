package importer

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
)

// A directory is one in the cluster, from when the walk enters it until nothing more will be put into it.
type directory struct {
	*entry
	// holds counts the walk, and each name that is yet to be made in it.
	holds     atomic.Int64
	isTouched atomic.Bool

	// The rest is set when ready is closed. ino stays 0 if the directory is left out.
	ready chan struct{}
	ino   fs.Ino
	isNew bool
	// getsTimes is set if it has been imported. hasTimes says that it had the source's mtime.
	getsTimes, hasTimes bool
}

// existing returns the directory that holds the top.
func existing(ino fs.Ino) *directory {
	d := &directory{ino: ino, ready: make(chan struct{})}
	close(d.ready)
	return d
}

// await reports whether the directory is there.
func (r *run) await(d *directory) bool {
	select {
	case <-d.ready:
		return d.ino != 0
	case <-r.ctx.Done():
		return false
	}
}

func (r *run) enter(parent *directory, name string, e *entry) {
	d := &directory{entry: e, ready: make(chan struct{})}
	d.holds.Store(1)
	r.open = append(r.open, d)
	parent.holds.Add(1)
	r.begin(0, func() {
		if r.await(parent) {
			err := r.establish(d, parent, schema.NameIn{Dir: parent.ino, Name: name})
			if e.path == "" && d.ino != 0 { // A problem of the top's ends the import only if nothing can be put there.
				e = &entry{path: "."}
			}
			r.settle(e, err)
		}
		close(d.ready)
		r.release(parent)
	})
}

func (r *run) leaveAllBut(count int) {
	for _, d := range r.open[count:] {
		r.begin(0, func() { r.release(d) })
	}
	r.open = r.open[:count]
}

// release sets a directory's times after the last change to it. If several importers change it, each does so.
func (r *run) release(d *directory) {
	if d.holds.Add(-1) > 0 || !r.await(d) || !d.getsTimes || (d.hasTimes && !d.isTouched.Load()) {
		return
	}
	r.settle(d.entry, r.setAttr(d.ino, fs.Change{Atime: &d.Atime, Mtime: &d.Mtime}))
}

func (r *run) setAttr(ino fs.Ino, change fs.Change) error {
	return fs.Insist(r.ctx, func() error {
		_, err := r.files.SetAttr(r.ctx, fs.Caller{}, ino, change)
		return err
	})
}

// establish makes a directory, or adopts the one that has its name.
func (r *run) establish(d, parent *directory, name schema.NameIn) error {
	d.version = stateOf(&d.Description)
	d.Tag = r.tagFor(d.entry)
	if !parent.isNew {
		if err := r.adopt(d, name); !errors.Is(err, fs.ErrNotFound) {
			return err
		}
	}
	parent.isTouched.Store(true)
	bare := d.Description
	bare.Xattrs = nil // Another importer may be adding them too.
	ino, err := r.builder.Make(name, &bare, nil)
	if errors.Is(err, fs.ErrExists) {
		return r.adopt(d, name)
	}
	if err != nil {
		return err
	}
	d.ino, d.isNew, d.getsTimes, d.hasTimes = ino, true, !d.hasNoAttrs, true
	r.noteLostACL(d.entry)
	return r.addXattrs(d, nil)
}

func (r *run) adopt(d *directory, name schema.NameIn) error {
	found, err := r.builder.Find(name)
	if err != nil {
		return err
	}
	if found.Kind != fs.Directory {
		return refuse("left out with all that is in it, since something that is no directory has its name")
	}
	n, state := noteOn(found), stateOf(&found.Description)
	isImported := !d.hasNoAttrs && n.place == r.placeOf(d.path)
	switch {
	case d.IsKey && !found.IsKey:
		if err := r.builder.MakeKey(found.Ino, d.Tag); err != nil {
			return err
		}
	case d.hasNoAttrs, isImported && n.version == d.version, !isImported && (d.path == "" || state == d.version):
	case isImported && (state == n.state || state == d.version): // The second is after a kill between these two steps.
		if err := r.setAttr(found.Ino, fs.Change{Mode: &d.Mode, UID: &d.UID, GID: &d.GID}); err != nil {
			return err
		}
		if err := r.builder.Retag(found.Ino, d.Tag); err != nil {
			return err
		}
	default: // The source's directory may be all that keeps its files private.
		return refusal{fmt.Errorf("left out with all that is in it, since the directory here has owner %d:%d and mode %04o, not %d:%d and %04o",
			found.UID, found.GID, found.Mode, d.UID, d.GID, d.Mode)}
	}
	d.ino, d.getsTimes = found.Ino, isImported
	d.hasTimes = found.Mtime == d.Mtime && found.LastMtime == d.Mtime
	if !isImported {
		return nil
	}
	return r.addXattrs(d, found.Xattrs)
}

// addXattrs never replaces a value, since no note tells who has set it.
func (r *run) addXattrs(d *directory, present schema.Xattrs) (problems error) {
	for _, name := range d.Xattrs.Names() {
		if value, exists := present[name]; exists {
			if !bytes.Equal(value, d.Xattrs[name]) {
				problems = refusal{fmt.Errorf("keeps its own value of %q", name)}
			}
			continue
		}
		err := fs.Insist(r.ctx, func() error {
			_, err := r.files.ChangeXattr(r.ctx, fs.Caller{}, d.ino, fs.XattrChange{Action: fs.CreateXattr, Name: name, Value: d.Xattrs[name]})
			return err
		})
		if err != nil && !errors.Is(err, fs.ErrExists) {
			return err
		}
	}
	return problems
}
