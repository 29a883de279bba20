package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// maxCopiedFile is the size up to which a file's bytes are simpler to copy than to pin.
const maxCopiedFile = 4 << 10

// Cloned says what Clone has made.
type Cloned struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
}

// Clone gives a new name in dir to a copy of a file or a tree, as that is at one instant. It keeps owners, modes,
// mtimes and extended attributes. With replace, a file takes the place of any that has the name. It checks no permissions.
func (f *FS) Clone(ctx context.Context, source Located, dir Ino, name string, replace bool) (Cloned, error) {
	return f.clone(ctx, source, dir, name, replace, func() error { return nil })
}

var errPathChanged = errors.New("the source's path keeps being changed")

// ClonePath is Clone for what a path leads to at that very instant. If it went by the inode alone,
// it could copy a tree that has been moved away, and is being deleted.
func (f *FS) ClonePath(ctx context.Context, from string, dir Ino, name string, replace bool) (made Cloned, err error) {
	const maxCuts = 16
	for range maxCuts {
		if made, err = f.tryClonePath(ctx, from, dir, name, replace); !errors.Is(err, errPathChanged) {
			break
		}
	}
	return made, err
}

func (f *FS) tryClonePath(ctx context.Context, from string, dir Ino, name string, replace bool) (Cloned, error) {
	before, err := f.entriesAlong(ctx, from)
	if err != nil {
		return Cloned{}, err
	}
	source, err := f.FindAcross(ctx, Caller{}, Root, from)
	if err != nil {
		return Cloned{}, err
	}
	// An entry's time rises with every change, so even a move away and back shows.
	return f.clone(ctx, source, dir, name, replace, func() error {
		after, err := f.entriesAlong(ctx, from)
		if err == nil && !slices.Equal(before, after) {
			return errPathChanged
		}
		return err
	})
}

type datedLink struct {
	schema.Link
	written Time
}

// entriesAlong returns the live entries of a path, as far as it has any.
func (f *FS) entriesAlong(ctx context.Context, path string) (entries []datedLink, _ error) {
	err := f.run(ctx, func(tx *txn.Tx) error {
		entries = nil
		dir := Root
		for name := range namesIn(path) {
			if err := checkName(name); err != nil {
				return err
			}
			key, _ := f.locate(tx, dir, name)
			e := schema.DecodeEntry(tx.Get(key))
			entries = append(entries, datedLink{e.Link, e.Written})
			if e.Kind != Directory {
				break
			}
			dir = e.Ino
		}
		return nil
	})
	return entries, err
}

// clone calls afterCut once the instant has been fixed, and before it makes anything.
func (f *FS) clone(ctx context.Context, source Located, dir Ino, name string, replace bool, afterCut func() error) (Cloned, error) {
	defer f.keepAccounts(ctx)()
	if err := f.mayClone(ctx, source, dir, name, replace); err != nil {
		return Cloned{}, err
	}
	s, err := f.snapshotOf(ctx, source.Realm)
	if source.Realm.IsLive() {
		s, err = f.createTemporarySnapshot(ctx, source.Attr)
	}
	if err != nil {
		return Cloned{}, err
	}
	if s.IsTemporary() {
		defer f.abandonSnapshot(s)
	}
	if err := afterCut(); err != nil {
		return Cloned{}, err
	}
	c := &cloning{f: f, ctx: ctx, snapshot: s}
	// It is built under a name of its own, so that nobody takes half of it for the whole.
	unfinished := fmt.Sprintf("%.40s.cloning-%x", name, uint64(f.newIno(Directory)))
	err = f.In(ctx, Realm{Project: s.Project, Dir: source.Ino, Snapshot: s.ID}, func(past context.Context) error {
		c.past = past
		return c.copyTree(source.Ino, schema.NameIn{Dir: dir, Name: unfinished})
	})
	if err == nil {
		_, _, err = f.Rename(ctx, Caller{NeverReplaces: !replace}, dir, unfinished, dir, name)
	}
	if err != nil {
		cleanup, cancel := context.WithTimeout(f.session.Context(), cleanupPatience)
		defer cancel()
		_, _ = f.RemoveTree(cleanup, Caller{}, dir, unfinished)
	}
	return Cloned{c.files.Load(), c.bytes.Load()}, err
}

func (f *FS) mayClone(ctx context.Context, source Located, dir Ino, name string, replace bool) error {
	if source.Realm.isList() || isDots(name) {
		return ErrInvalid
	}
	switch found, _, err := f.LookupAcross(ctx, Caller{}, dir, name, Root); {
	case errors.Is(err, ErrNotFound):
	case err != nil:
		return err
	case !replace:
		return ErrExists
	case source.Kind == Directory || found.Kind == Directory:
		return ErrIsDir
	}
	// A tool's session does no upkeep, and so knows of neither quotas nor room.
	_, err := f.RefreshProjects(ctx)
	return cmp.Or(err, f.measureIfDue(ctx), f.mayGrow())
}

// A cloning is one call of Clone.
type cloning struct {
	f         *FS
	ctx, past context.Context // for writing, and for reading the snapshot
	snapshot  Snapshot
	// copies has the new Ino of each directory that is being filled.
	copies sync.Map
	// linked has a firstName for each file that has several.
	linked       sync.Map
	files, bytes atomic.Int64
}

func (c *cloning) copyTree(top Ino, to schema.NameIn) error {
	n, err := c.f.readInode(c.past, top)
	switch {
	case err != nil:
		return err
	case !n.MayBeNamedIn(c.snapshot.Project):
		return ErrStale // It has been removed, or moved away, since it was looked up.
	case n.Kind != Directory:
		return c.copyFile(top, to)
	}
	within := func(dir Ino, e DirEntry) schema.NameIn {
		made, _ := c.copies.Load(dir)
		return schema.NameIn{Dir: made.(Ino), Name: e.Name}
	}
	w := c.f.newWalker(c.past, Caller{})
	w.unlisted = func(err error) error { return err }
	w.enter = func(parent Ino, e DirEntry) (bool, error) { return true, c.beginDir(e.Ino, within(parent, e)) }
	w.leave = func(_ Ino, e DirEntry) error { return c.finishDir(e.Ino) }
	w.files = func(dir Ino, files []DirEntry) error {
		if err := c.f.measureIfDue(c.ctx); err != nil {
			return err
		}
		return parallel.Each(files, maxChangesPerWalker, func(e DirEntry) error { return c.copyFile(e.Ino, within(dir, e)) })
	}
	if err := c.beginDir(top, to); err != nil {
		return err
	}
	if err := w.walk(top); err != nil {
		return err
	}
	return c.finishDir(top)
}

// create makes an empty inode like n.
func (c *cloning) create(n *schema.Inode, target string, to schema.NameIn) (Ino, error) {
	attrs := Change{Mode: &n.Mode, UID: &n.UID, GID: &n.GID, Atime: &n.Atime, Mtime: &n.Mtime}
	made, _, err := c.f.Create(c.ctx, Caller{copiesNames: true}, to.Dir, to.Name, Spec{Kind: n.Kind, Attrs: attrs, Target: target, Device: n.Device})
	return made.Ino, err
}

func (c *cloning) beginDir(dir Ino, to schema.NameIn) error {
	n, err := c.f.readInode(c.past, dir)
	if err != nil {
		return err
	}
	made, err := c.create(&n, "", to)
	if err != nil {
		return err
	}
	c.copies.Store(dir, made)
	return c.copyXattrs(&n, made)
}

// finishDir sets the mtime that filling a directory has moved, and what S3 knows of the directory.
// It sets the mode again, since a new directory inherits its parent's setgid bit.
func (c *cloning) finishDir(dir Ino) error {
	made, _ := c.copies.LoadAndDelete(dir)
	source, err := c.f.readInode(c.past, dir)
	if err != nil {
		return err
	}
	change := Change{Mode: &source.Mode, Mtime: new(source.AttrAt(c.snapshot.Created).Mtime)}
	if _, err := c.f.SetAttr(c.ctx, Caller{}, made.(Ino), change); err != nil {
		return err
	}
	const asKey = schema.Marked | schema.Implied | schema.KeepsFirstOwner
	if !source.Is(asKey) && !source.Shared {
		return nil
	}
	return c.f.rewriteInode(c.ctx, made.(Ino), func(n *schema.Inode) error {
		n.Flags |= source.Flags & asKey
		n.Shared = source.Shared
		n.Tag = source.Tag
		n.SetBlob(source.Blob)
		return nil
	})
}

// A firstName is the copy of a file to which its other names are linked.
type firstName struct {
	isMade chan struct{}
	ino    Ino
	err    error
}

func (c *cloning) copyFile(ino Ino, to schema.NameIn) (err error) {
	n, err := c.f.readInode(c.past, ino)
	if err != nil {
		return err
	}
	first := &firstName{isMade: make(chan struct{})}
	if n.HasOtherNames() {
		if known, isKnown := c.linked.LoadOrStore(ino, first); isKnown {
			return c.link(known.(*firstName), to)
		}
	}
	defer close(first.isMade)
	first.ino, first.err = c.copyInode(&n, to)
	if first.err != nil {
		return first.err
	}
	return c.copyXattrs(&n, first.ino)
}

func (c *cloning) link(first *firstName, to schema.NameIn) error {
	<-first.isMade
	if first.err != nil {
		return first.err
	}
	_, _, err := c.f.Link(c.ctx, Caller{copiesNames: true}, first.ino, to.Dir, to.Name)
	return err
}

func (c *cloning) copyInode(n *schema.Inode, to schema.NameIn) (Ino, error) {
	var blob []byte
	err := c.f.run(c.past, func(tx *txn.Tx) (err error) {
		blob, err = readBlob(n, tx)
		return err
	})
	if err != nil {
		return 0, err
	}
	c.files.Add(1)
	if n.Kind != Regular {
		return c.create(n, string(blob), to)
	}
	c.bytes.Add(n.Size)
	d, err := c.stage(n)
	if errors.Is(err, errSparse) {
		return c.copySparse(n, blob, to)
	}
	if err != nil {
		return 0, err
	}
	defer d.Discard()
	return d.ino, c.name(d, n, blob, to)
}

// stage returns a draft with the bytes of a file.
func (c *cloning) stage(n *schema.Inode) (*Draft, error) {
	if n.Size > maxCopiedFile {
		d, err := c.f.beginClone(c.ctx, n.Ino, c.snapshot.Cut, 0, n.Size)
		if err == nil {
			err = c.f.requireUndeleted(c.ctx, c.snapshot)
		}
		if err == nil {
			err = c.f.refuseDamagedSource(c.ctx, n.Ino, c.snapshot.Cut, 0, n.Size)
		}
		if err == nil {
			d.parts = n.Parts
			return d, nil
		}
		d.Discard()
		if !errors.Is(err, ErrMustCopy) {
			return nil, err
		}
		if err := c.requireFewHoles(n); err != nil {
			return nil, err
		}
	}
	return c.f.Stage(c.ctx, io.NewSectionReader(pastFile{c, n.Ino}, 0, n.Size), n.Size, nil)
}

// A pastFile reads a file of the snapshot.
type pastFile struct {
	*cloning
	ino Ino
}

func (p pastFile) ReadAt(into []byte, offset int64) (int, error) {
	n, _, err := p.f.Read(p.past, Caller{}, p.ino, offset, into)
	return n, p.f.unlessDeleted(p.past, err)
}

// name makes a draft a file like source.
func (c *cloning) name(d *Draft, source *schema.Inode, meta []byte, to schema.NameIn) error {
	content := d.content()
	content.Tag = source.Tag
	d.with = append(content.SetBlob(meta), d.with...)
	m := c.f.newMutation(c.f.begin(c.ctx, Caller{}), Caller{copiesNames: true})
	err := m.run(func() error {
		s, err := m.openToAdd(to.Dir, to.Name)
		if err != nil || s.Ino != 0 {
			return cmp.Or(err, ErrExists)
		}
		n := c.f.newFile(m.c, content, source.Mode, s)
		shown := source.AttrAt(c.snapshot.Created)
		n.UID, n.GID, n.Atime, n.Mtime = shown.UID, shown.GID, shown.Atime, shown.Mtime
		if n.IsClone() {
			n.Holes = shown.Holes
		}
		c.f.prepare(m.ctx, m.Tx, &d.pendingInode, &n)
		m.setName(s, schema.Entry{Link: n.Link()})
		return nil
	})
	d.named = m.isCommitted
	return err
}
