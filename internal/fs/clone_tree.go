package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/job"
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
	// It is built under a name of its own, so that nobody takes half of it for the whole.
	unfinished := fmt.Sprintf("%.40s.cloning-%x", name, uint64(f.newIno(Directory)))
	made, err := (&cloneJob{f, s, source.Ino}).run(ctx, schema.NameIn{Dir: dir, Name: unfinished})
	if err == nil {
		_, _, err = f.Rename(ctx, Caller{NeverReplaces: !replace}, dir, unfinished, dir, name)
	}
	if err != nil {
		cleanup, cancel := context.WithTimeout(f.session.Context(), cleanupPatience)
		defer cancel()
		_, _ = f.RemoveTree(cleanup, Caller{}, dir, unfinished)
	}
	return Cloned{Files: made.Items, Bytes: made.Bytes}, err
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
	return f.learnLimits(ctx)
}

// A cloneJob copies a file or a tree out of a snapshot. Its items are the files, and each directory's twin is its copy.
type cloneJob struct {
	f        *FS
	snapshot Snapshot
	top      Ino
}

// A cloning is one step of it.
type cloning struct {
	*cloneJob
	ctx, past context.Context // for writing, and for reading the snapshot
}

func (j *cloneJob) within(ctx context.Context, do func(*cloning) error) error {
	realm := Realm{Project: j.snapshot.Project, Dir: j.top, Snapshot: j.snapshot.ID}
	return j.f.In(ctx, realm, func(past context.Context) error { return do(&cloning{j, ctx, past}) })
}

func (j *cloneJob) run(ctx context.Context, to schema.NameIn) (made job.Counts, _ error) {
	var isTree bool
	err := j.within(ctx, func(c *cloning) error {
		n, err := j.f.readInode(c.past, j.top)
		isTree = n.Kind == Directory
		switch {
		case err != nil:
			return err
		case !n.MayBeNamedIn(j.snapshot.Project):
			return ErrStale // It has been removed, or moved away, since it was looked up.
		case isTree:
			return nil
		}
		made = countsOfCopy(&n)
		_, err = c.copyInode(&n, to)
		return err
	})
	if err != nil || !isTree {
		return made, err
	}
	start := wholeTree(j.top)
	start.twin, start.name = to.Dir, to.Name
	s := j.snapshot
	// The name makes the spec this call's own.
	spec := codec.Writer(nil).Word(uint64(s.Project)).String(s.Name).Word(uint64(s.ID)).Word(uint64(j.top)).String(to.Name)
	subject := func() string { return strings.TrimSuffix(j.f.subjectOf(ctx, to.Dir)(), "/") + "/" + to.Name }
	done, err := j.f.jobs.Do(ctx, job.Job{Kind: CloneJob, Spec: spec, Subject: subject, Start: start.encode(), Step: j.step, IsAttended: true})
	return done.Counts, translate(err)
}

// openClone is a job.Opener.
func (f *FS) openClone(ctx context.Context, spec []byte) (job.Step, error) {
	r := codec.NewReader(spec)
	project, name, id, top := Ino(r.Word()), string(r.Bytes()), Ino(r.Word()), Ino(r.Word())
	s, err := f.readSnapshot(ctx, project, name)
	if err = cmp.Or(r.Err(), err); err == nil && s.ID != id {
		err = job.ErrRefer
	}
	return (&cloneJob{f, s, top}).step, err
}

func (j *cloneJob) step(ctx context.Context, s *job.Slice, cursor []byte) (p job.Progress, err error) {
	err = j.within(ctx, func(c *cloning) (err error) {
		walk := treeJob{
			f:        j.f,
			enter:    func(_ context.Context, v *dirVisit) (bool, error) { return true, c.beginDir(v) },
			files:    func(_ context.Context, v *dirVisit, files []DirEntry) error { return c.copyFiles(v, files) },
			leave:    func(_ context.Context, v *dirVisit) error { return c.finishDir(v.dir, v.twin) },
			unlisted: func(_ *dirVisit, err error) error { return err },
		}
		p, err = walk.step(c.past, s, cursor)
		return err
	})
	return p, err
}

func (c *cloning) copyFiles(v *dirVisit, files []DirEntry) error {
	if err := c.f.measureIfDue(c.ctx); err != nil {
		return err
	}
	return v.changeEach(c.ctx, files, func(e DirEntry, counts *job.Counts) error {
		return c.copyFile(v.slice, e.Ino, schema.NameIn{Dir: v.twin, Name: e.Name}, counts)
	})
}

// orEarlierCopy takes the outcome of making a copy of n. If the name is taken, the step is being repeated, and it returns the
// copy that is there. Anybody who may write in the directory could have put something there too, but only as their own.
func (c *cloning) orEarlierCopy(made Ino, err error, n *schema.Inode, at schema.NameIn) (Ino, error) {
	if !errors.Is(err, ErrExists) {
		return made, err
	}
	found, _, lookupErr := c.f.Lookup(c.ctx, Caller{}, at.Dir, at.Name)
	if lookupErr != nil || found.Kind != n.Kind || found.UID != n.UID {
		return 0, cmp.Or(lookupErr, err)
	}
	return found.Ino, nil
}

// create makes an empty inode like n.
func (c *cloning) create(n *schema.Inode, target string, to schema.NameIn) (Ino, error) {
	attrs := Change{Mode: &n.Mode, UID: &n.UID, GID: &n.GID, Atime: &n.Atime, Mtime: &n.Mtime}
	made, _, err := c.f.Create(c.ctx, Caller{copiesNames: true}, to.Dir, to.Name, Spec{Kind: n.Kind, Attrs: attrs, Target: target, Device: n.Device})
	return c.orEarlierCopy(made.Ino, err, n, to)
}

func (c *cloning) beginDir(v *dirVisit) error {
	if v.depth > maxWalkDepth {
		return errTooDeep
	}
	n, err := c.f.readInode(c.past, v.dir)
	if err == nil {
		v.twin, err = c.create(&n, "", schema.NameIn{Dir: v.twin, Name: v.name})
	}
	if err != nil {
		return err
	}
	return c.copyXattrs(&n, v.twin)
}

// finishDir sets the mtime that filling a directory has moved, and what S3 knows of the directory.
// It sets the mode again, since an earlier build's step lets a directory inherit its parent's setgid bit.
func (c *cloning) finishDir(dir, made Ino) error {
	source, err := c.f.readInode(c.past, dir)
	if err != nil {
		return err
	}
	change := Change{Mode: &source.Mode, Mtime: new(source.AttrAt(c.snapshot.Created).Mtime)}
	err = Insist(c.ctx, func() error {
		_, err := c.f.SetAttr(c.ctx, Caller{}, made, change)
		return err
	})
	if err != nil {
		return err
	}
	const asKey = schema.Marked | schema.Implied | schema.KeepsFirstOwner
	if !source.Is(asKey) && !source.Shared {
		return nil
	}
	return c.f.rewriteInode(c.ctx, made, func(n *schema.Inode) error {
		n.Flags |= source.Flags & asKey
		n.Shared = source.Shared
		n.Tag = source.Tag
		n.SetBlob(source.Blob)
		return nil
	})
}

func countsOfCopy(n *schema.Inode) job.Counts {
	if n.Kind != Regular {
		return job.Counts{Items: 1}
	}
	return job.Counts{Items: 1, Bytes: n.Size}
}

// copyFile copies a file that has several names under the first that the job comes to, and links the others to that.
func (c *cloning) copyFile(s *job.Slice, ino Ino, to schema.NameIn, counts *job.Counts) error {
	n, err := c.f.readInode(c.past, ino)
	if err != nil {
		return err
	}
	if !n.HasOtherNames() {
		*counts = countsOfCopy(&n)
		_, err := c.copyInode(&n, to)
		return err
	}
	name := string(codec.Writer(nil).Word(uint64(to.Dir)).String(to.Name))
	firstName, result, err := s.Once(c.ctx, string(ino.Key()), name, func(firstName string) (string, error) {
		r := codec.NewReader([]byte(firstName))
		made, err := c.copyInode(&n, schema.NameIn{Dir: Ino(r.Word()), Name: string(r.Bytes())})
		return string(made.Key()), err
	})
	if err != nil || firstName == name {
		*counts = countsOfCopy(&n)
		return err
	}
	made, _, _ := schema.ParseKey([]byte(result))
	_, _, err = c.f.Link(c.ctx, Caller{copiesNames: true}, made, to.Dir, to.Name)
	if found, err := c.orEarlierCopy(made, err, &n, to); err != nil || found != made {
		return cmp.Or(err, ErrExists)
	}
	return nil
}

func (c *cloning) copyInode(n *schema.Inode, to schema.NameIn) (Ino, error) {
	made, err := c.copyContent(n, to)
	if err != nil {
		return 0, err
	}
	return made, c.copyXattrs(n, made)
}

func (c *cloning) copyContent(n *schema.Inode, to schema.NameIn) (Ino, error) {
	var blob []byte
	err := c.f.run(c.past, func(tx *txn.Tx) (err error) {
		blob, err = readBlob(n, tx)
		return err
	})
	if err != nil {
		return 0, err
	}
	if n.Kind != Regular {
		return c.create(n, string(blob), to)
	}
	d, err := c.stage(n)
	if errors.Is(err, errSparse) {
		return c.copySparse(n, blob, to)
	}
	if err != nil {
		return 0, err
	}
	defer d.Discard()
	return c.name(d, n, blob, to)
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
func (c *cloning) name(d *Draft, source *schema.Inode, meta []byte, to schema.NameIn) (Ino, error) {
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
	return c.orEarlierCopy(d.ino, err, source, to)
}
