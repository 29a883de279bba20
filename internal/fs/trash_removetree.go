package fs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/project"
	"shoal/internal/txn"
)

// A tree is removed in two steps. One transaction takes away the name of its top
// directory, which is then detached, and writes a record of the removal. Upkeep later
// takes the tree apart with ordinary deletes. Those have the rights of whoever asked for
// the removal, so they do just what that user's own rm -r would. Whatever they may not
// delete is put back.
//
// Clients that hold handles below the top are shut out before the ack: see trash_removedtree.go.
// From the first step on, no directory can be moved into the tree or out of it: see pinAncestors.
// Otherwise the deletes could carry on in a directory that had been moved to safety.
// Nor can a file be moved in: see entersRemovedTree.
//
// NFS has no call for all this. So the top of each project has a drop box: a directory
// that can be looked up but is not listed, and that removes whatever is renamed into it.

// DropBoxName is the name of a drop box. An entry that had that name before its
// directory became a project hides it.
const DropBoxName = ".trash"

var errDropBox = fmt.Errorf("%w: things can only be moved into %s", ErrAccess, DropBoxName)

// keepDropBoxName refuses a new entry that would hide a drop box. Its owner would be
// handed whatever other users meant to remove.
func keepDropBoxName(tx *txn.Tx, s *slot) error {
	hidesBox := s.name == DropBoxName && s.Ino == 0 && watchInode(tx, s.dir, nil).IsProjectTop()
	if hidesBox && !s.isRegained {
		return fmt.Errorf("%w: the name %s is reserved at the top of a project", ErrAccess, DropBoxName)
	}
	return nil
}

// A removal is stored as varints.
//
//	| at | deadline | uid | gid | count | group ... | [ 1, if it is of a bucket ]
type removal struct {
	top Ino
	at  Time // the top's RemovedAt
	by  Caller
	// deadline, if not 0, is the latest time in any change that was acked before the request arrived.
	// Later writes in the tree leave no stamp on the top, and so cannot refuse the request.
	// Instead the deletes spare all that has changed since the deadline.
	deadline Time
	// isOfBucket says that the top was a closed bucket, which held only links and directories.
	// To the trash those are ordinary deletes, so a restore also brings back the keys that went before.
	isOfBucket bool
	// keepsNoLinks is not stored. It is set by a session that is about to empty the trash.
	keepsNoLinks bool
}

func removalKey(top Ino) []byte { return codec.Writer{keyspace.Removals}.Word(uint64(top)) }

func parseRemovalKey(key []byte) Ino { return Ino(binary.BigEndian.Uint64(key[1:])) }

// maxRemovalGroups keeps a removal within one record. To leave groups out could give a
// caller the rights of others, which may be wider, so more are refused.
const maxRemovalGroups = 256

func (r *removal) encode() []byte {
	w := codec.Writer(nil).Int(int64(r.at)).Int(int64(r.deadline)).
		Uint(uint64(r.by.UID)).Uint(uint64(r.by.GID)).Uint(uint64(len(r.by.Groups)))
	for _, group := range r.by.Groups {
		w = w.Uint(uint64(group))
	}
	if r.isOfBucket {
		w = w.Byte(1)
	}
	return w
}

func readRemoval(r *codec.Reader, top Ino) *removal {
	found := &removal{top: top, at: Time(r.Int()), deadline: Time(r.Int())}
	found.by = Caller{UID: uint32(r.Uint()), GID: uint32(r.Uint()), removal: found}
	for range r.Count() {
		found.by.Groups = append(found.by.Groups, uint32(r.Uint()))
	}
	if r.More() {
		r.Require(r.Byte() == 1)
		found.isOfBucket, found.by.emptiesBucket = true, true
	}
	return found
}

func decodeRemoval(top Ino, value []byte) *removal {
	r := codec.NewReader(value)
	return readRemoval(&r, top)
}

func checkRemoval(key, value []byte) error {
	r := codec.NewReader(value)
	readRemoval(&r, 0)
	r.Require(len(key) == len(removalKey(0)))
	return r.End()
}

// RemoveTree removes a name, and all that is below it, at one instant.
func (f *FS) RemoveTree(ctx context.Context, c Caller, dir Ino, name string) (Delta, error) {
	if err := checkName(name); err != nil {
		return Delta{}, err
	}
	if isDots(name) {
		return Delta{}, ErrInvalid
	}
	return f.removeTree(f.begin(ctx, c), c, dir, name, 0)
}

// removeTree insists that dir is in the given project, unless that is 0.
func (f *FS) removeTree(ctx context.Context, c Caller, dir Ino, name string, within Ino) (Delta, error) {
	if len(c.Groups) > maxRemovalGroups {
		return Delta{}, ErrInvalid
	}
	var warning forewarning
	m := f.newMutation(ctx, c)
	err := m.runDelete(func() error {
		s, err := m.open(dir, name)
		switch {
		case errors.Is(err, errAlreadyDone):
			m.detachAgain(s)
		case err != nil:
		case s.Ino == 0, c.onlyRemoves != 0 && s.Ino != c.onlyRemoves:
			err = ErrNotFound
		case within != 0 && s.parent.Project != within:
			err = ErrCrossProject
		case s.Kind == Directory:
			err = m.detach(s, &warning)
		default:
			err = m.unlink(s)
		}
		if err != nil {
			return err
		}
		m.setName(s, schema.Entry{})
		return nil
	})
	return m.delta(dir), err
}

// detach is the first step of a tree's removal, but for the slot itself.
func (m *mutation) detach(s *slot, warning *forewarning) error {
	f, ctx, tx, c, d := m.f, m.ctx, m.Tx, m.c, s.parent
	if err := m.spareProjects(s); err != nil {
		return err
	}
	// To the keys below it, this is a rename of the directory.
	if err := m.move(s, s.dir); err != nil {
		return err
	}
	if !c.May(watchInode(tx, s.Ino, nil).Attr, MayRead|MayWrite|MayExecute) {
		return ErrAccess
	}
	// Writes below leave no stamp on the top. A client that looks the tree up must not find it, if it is yet to go.
	tx.CommitWhileYoung()
	r := &removal{top: s.Ino, at: f.now(), by: c.identity()}
	if !c.Arrived.IsZero() {
		r.deadline = f.removalDeadline(c, tx.Request())
	}
	editInode(tx, s.Ino, func(n *schema.Inode) error {
		n.Flags |= schema.RemovedTreeTop
		n.Name, n.RemovedAt = []byte(s.name), r.at
		return nil
	})
	if d.Project == 0 {
		noteTrashBelow(tx, d.Inode) // It may be removed before the tree has been taken apart.
	}
	value := r.encode()
	tx.Rewrite(removalKey(s.Ino), func([]byte) ([]byte, error) { return value, nil })
	m.endRemoval = func() error { return f.markTreeRemoved(ctx, r) }
	if r.deadline == 0 {
		return nil
	}
	return f.forewarn(ctx, tx, warning, s.Ino, d.Project)
}

// detachAgain is detach for a request that was sent again.
func (m *mutation) detachAgain(s *slot) {
	m.endRemoval = func() error { return m.f.markTreeRemovedAgain(m.ctx, s.dir, s.name) }
}

func (f *FS) removalDeadline(c Caller, request *txn.Request) Time {
	received := request.Stamp().Time()
	if !c.Received.IsZero() {
		received = f.session.TimeAt(c.Received) // The stamp of a repeated rename is later.
	}
	return timeOf(received.Add(min(f.session.ClockLead(), txn.ClockError)))
}

// Removals visits the tops of the trees that are yet to be taken apart, until visit returns false.
func (f *FS) Removals(ctx context.Context, visit func(top Ino) bool) error {
	prefix := []byte{keyspace.Removals}
	return translate(f.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, _ []byte) bool {
		return visit(parseRemovalKey(key))
	}))
}

// removedTreeTops returns the inodes of those tops.
func (f *FS) removedTreeTops(ctx context.Context) ([]schema.Inode, error) {
	var tops []Ino
	err := f.Removals(ctx, func(top Ino) bool {
		tops = append(tops, top)
		return true
	})
	if err != nil {
		return nil, err
	}
	inodes, err := readInodes(f.db.View(ctx), tops)
	return slices.DeleteFunc(inodes, func(n schema.Inode) bool { return !n.Is(schema.RemovedTreeTop) }), translate(err)
}

var (
	errRemovalEnded = errors.New("another session has finished the removal")
	errSpared       = errors.New("changed since the removal was asked for")
)

// FinishRemoval takes a removed tree apart. It may be stopped at any point, and several
// sessions may do it at once. If its job is cancelled, what is left is put back.
func (f *FS) FinishRemoval(ctx context.Context, top Ino) error {
	return f.finishRemoval(ctx, top, false)
}

func (f *FS) finishRemoval(ctx context.Context, top Ino, keepsNoLinks bool) error {
	// retryPause is for clients that still create in the tree as fast as it is emptied.
	const retryPause = 100 * time.Millisecond
	ctx = txn.WithoutRequest(ctx)
	for {
		value, err := f.db.Get(ctx, removalKey(top))
		if err != nil || value == nil {
			return translate(err)
		}
		if err := f.adoptForTrash(ctx, top); err != nil {
			return err
		}
		p := &removalPass{f: f, removal: decodeRemoval(top, value)}
		p.keepsNoLinks = keepsNoLinks
		done, err := p.run(ctx)
		isCancelled := errors.Is(err, job.ErrCancelled)
		switch {
		case errors.Is(err, errRemovalEnded):
		case !errors.Is(err, ErrNotEmpty) && !isCancelled:
			return err
		case done.Items > 0 && !isCancelled:
		case done.Marks&lackedRoom != 0 && !isCancelled:
			return errNoRoomForName // The tree stays removed, and is tried again later.
		case done.Marks&wasRefused != 0 || isCancelled:
			if err := f.putBack(ctx, p.removal); !errors.Is(err, errRemovalEnded) {
				return err
			}
		}
		if err := pace.Sleep(ctx, retryPause); err != nil {
			return err
		}
	}
}

// A removalPass is one walk over a removed tree, which deletes all that it may. It is a job, whose items are the deletes.
type removalPass struct {
	f *FS
	*removal
}

// These are its marks.
const (
	wasRefused = 1 << iota
	lackedRoom
)

// run returns ErrNotEmpty if anything is left.
func (p *removalPass) run(ctx context.Context) (job.Counts, error) {
	spec := codec.Writer(nil).Word(uint64(p.top)).Int(int64(p.at)).Byte(0)
	if p.keepsNoLinks {
		spec[len(spec)-1] = 1
	}
	done, err := p.f.jobs.Do(ctx, job.Job{
		Kind: RemovalJob, Spec: spec, Subject: p.f.subjectOf(ctx, p.top), Start: wholeTree(p.top).encode(), Step: p.walk().step,
	})
	if err != nil {
		return done.Counts, translate(err)
	}
	return done.Counts, p.deleteTop(ctx)
}

// openRemoval is a job.Opener.
func (f *FS) openRemoval(ctx context.Context, spec []byte) (job.Step, error) {
	r := codec.NewReader(spec)
	top, at, keepsNoLinks := Ino(r.Word()), Time(r.Int()), r.Byte() == 1
	value, err := f.db.Get(ctx, removalKey(top))
	if err = cmp.Or(r.End(), err); err != nil {
		return nil, err
	}
	if value == nil || decodeRemoval(top, value).at != at {
		return job.NothingLeft, nil
	}
	p := &removalPass{f: f, removal: decodeRemoval(top, value)}
	p.keepsNoLinks = keepsNoLinks
	return p.walk().step, nil
}

func (p *removalPass) walk() *treeJob {
	return &treeJob{
		f: p.f, c: p.by, enter: p.enter, files: p.deleteFiles,
		leave: func(ctx context.Context, v *dirVisit) error {
			if v.depth == 0 {
				return nil
			}
			return p.delete(ctx, v.parent, v.entry(), &v.counts)
		},
		unlisted: func(v *dirVisit, err error) error { return noteInRemoval(err, &v.counts) },
	}
}

// noteInRemoval returns nil for a failure that leaves the rest of the pass worth doing.
func noteInRemoval(err error, counts *job.Counts) error {
	if errors.Is(err, errNoRoomForName) {
		counts.Marks |= lackedRoom
		return nil
	}
	if err != nil && ignoring(err, ErrAccess, ErrNotOwner, errSpared) == nil {
		counts.Marks |= wasRefused
		return nil
	}
	return ignoring(err, ErrNotFound, ErrStale, ErrNotEmpty)
}

// enter also flags a directory that markTreeRemoved has not reached, so that nobody lists it half emptied.
func (p *removalPass) enter(ctx context.Context, v *dirVisit) (bool, error) {
	if v.depth == 0 {
		return true, nil
	}
	var isFlagged bool
	err := p.f.run(ctx, func(tx *txn.Tx) error {
		isFlagged = watchInode(tx, v.dir, nil).Is(schema.InRemovedTree)
		return cmp.Or(p.by.maySearch(tx, v.parent), p.check(ctx, tx, p.f.getSlot(tx, v.parent, v.name), v.entry()))
	})
	if err == nil && !isFlagged {
		_, err = p.f.flagAsInRemovedTree(ctx, v.dir)
		err = ignoring(err, ErrNoSpace) // The deletes are what makes room.
	}
	if err == nil && v.depth > maxWalkDepth {
		v.counts.Marks |= wasRefused
		return false, p.delete(ctx, v.parent, v.entry(), &v.counts) // It may be empty.
	}
	return err == nil, noteInRemoval(err, &v.counts)
}

func (p *removalPass) deleteFiles(ctx context.Context, v *dirVisit, files []DirEntry) error {
	if err := p.f.measureIfDue(ctx); err != nil {
		return err
	}
	return v.changeEach(ctx, files, func(e DirEntry, counts *job.Counts) error { return p.delete(ctx, v.dir, e, counts) })
}

func (p *removalPass) delete(ctx context.Context, dir Ino, e DirEntry, counts *job.Counts) error {
	_, err := p.f.remove(ctx, p.by, dir, e.Name, schema.Entry{}, func(tx *txn.Tx, s *slot) error { return p.check(ctx, tx, s, e) })
	if err == nil {
		counts.Items++
	}
	return noteInRemoval(err, counts)
}

// check makes tx depend on e being due to go.
//
// A session could pause after it has checked the top, and wake when the tree has been put back.
func (p *removalPass) check(ctx context.Context, tx *txn.Tx, s *slot, e DirEntry) error {
	tx.HoldWatches()
	top := watchInode(tx, p.top, func(past, current *schema.Inode) bool { return past.RemovedAt == current.RemovedAt })
	switch {
	case !top.Is(schema.RemovedTreeTop) || top.RemovedAt != p.at:
		return errRemovalEnded
	case s.Ino != e.Ino:
		return ErrNotFound
	case p.spares(tx, s):
		return errSpared
	case p.deadline != 0 && s.Written > p.deadline:
		return errSpared
	case s.Kind == Directory:
		return nil
	}
	n := schema.DecodeInode(s.Ino, tx.Get(s.Ino.Key()))
	switch {
	case n.Links > 1:
		return nil // Its bytes stay.
	case p.deadline != 0 && n.LastSaved() > p.deadline:
		return errSpared
	}
	return p.f.requireSealed(ctx, &n)
}

// end makes tx delete a removal's record, if that is still as it was read.
func (r *removal) end(tx *txn.Tx) error {
	if !bytes.Equal(tx.Get(removalKey(r.top)), r.encode()) {
		return errRemovalEnded
	}
	tx.Put(removalKey(r.top), nil)
	return nil
}

func (p *removalPass) deleteTop(ctx context.Context) error {
	var proof vacancy
	var top schema.Inode
	m := p.f.newMutation(ctx, Caller{})
	err := m.runDelete(func() error {
		if err := p.end(m.Tx); err != nil {
			return err
		}
		top = schema.DecodeInode(p.top, m.Get(p.top.Key()))
		if !top.Is(schema.RemovedTreeTop) {
			return nil // Only damage, or its repair, can leave a record like that.
		}
		if err := p.f.requireVacant(ctx, m.Tx, p.top, &proof); err != nil {
			return err
		}
		id := p.f.trashFor(ctx, m.Tx, &top, top.Project)
		keep := wantsTrash(m.Tx, id)
		editInode(m.Tx, p.top, func(n *schema.Inode) error {
			n.Flags = n.Flags&^schema.RemovedTreeTop | schema.Trashed
			n.SetFlag(schema.RemovedWithTree|schema.WasTreeTop, !p.isOfBucket)
			n.Project = id
			if !keep {
				n.Ino = 0
			}
			return nil
		})
		return nil
	})
	if err == nil && top.Parent == Root && top.Is(schema.RemovedTreeTop) {
		err = p.f.abortAll(ctx, p.top)
	}
	return err
}

// asideSuffix, and a number, end the name of what is put back when its own name has been taken.
const asideSuffix = ".not-removed-"

var asideSuffixes = regexp.MustCompile(regexp.QuoteMeta(asideSuffix) + `[0-9a-f]{8}(/|$)`)

// formerPath returns a path as it was before any directory in it was put back under another name.
func formerPath(path string) string {
	if !strings.Contains(path, asideSuffix) {
		return path
	}
	return asideSuffixes.ReplaceAllString(path, "$1")
}

// putBack gives what is left of a removed tree its name again, or one like it.
func (f *FS) putBack(ctx context.Context, r *removal) error {
	for attempt := 0; ; attempt++ {
		top, err := f.readInode(ctx, r.top)
		if err != nil || !top.Is(schema.RemovedTreeTop) {
			return cmp.Or(ignoring(err, ErrStale), errRemovalEnded)
		}
		parent, err := f.GetAttr(ctx, top.Parent)
		if errors.Is(err, ErrStale) {
			parent, err = f.lostAndFoundFor(ctx, top.Project)
		}
		if err == nil {
			err = f.adoptDetached(ctx, r.top, parent.Project)
		}
		if err != nil {
			return err
		}
		name := string(top.Name)
		if attempt > 0 {
			// Another user could take any name that can be guessed.
			suffix := fmt.Sprintf(asideSuffix+"%08x", uint32(f.session.Random()))
			name = name[:min(len(name), MaxName-len(suffix))] + suffix
		}
		err = f.relink(ctx, &top, parent.Ino, name, false, r.end)
		if ignoring(err, ErrExists, ErrStale, ErrCrossProject) != nil || err == nil {
			return err
		}
	}
}

// lostAndFoundFor returns the place for a project's leftovers whose directory has gone. They must
// stay under its quota, since their owner's handles still work.
func (f *FS) lostAndFoundFor(ctx context.Context, id Ino) (Attr, error) {
	if id != 0 {
		found, err := f.lostAndFound(ctx, id)
		if !errors.Is(err, ErrStale) {
			return found, err
		}
	}
	return f.lostAndFound(ctx, Root)
}

// adoptForTrash adopts a tree that was removed from a project before its adoption had got so far.
// That would never find it, and its files would have no trash.
func (f *FS) adoptForTrash(ctx context.Context, top Ino) error {
	id, err := f.readProjectAbove(ctx, top)
	if err != nil || id == 0 {
		return err
	}
	if p, err := f.ledger.Get(ctx, project.ID(id)); err != nil || p.Trash == 0 {
		return translate(err)
	}
	// Whoever makes room in a full cluster must be able to finish the removal.
	return ignoring(f.adoptDetached(ctx, top, id), ErrNoSpace)
}

// adoptDetached gives a removed tree a project.
func (f *FS) adoptDetached(ctx context.Context, top, id Ino) error {
	err := f.rewriteInode(ctx, top, func(n *schema.Inode) error {
		if n.Is(schema.RemovedTreeTop) && n.Project != id && !n.IsProjectTop() && !n.Is(schema.Adopting) {
			n.Project = id
			n.Flags |= schema.Adopting
		}
		return nil
	})
	if err != nil {
		return ignoring(err, ErrStale)
	}
	return f.adopt(ctx, top, true) // Its removal cannot go on without this.
}
