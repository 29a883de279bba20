package fs

import (
	"context"
	"maps"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/project"
	"shoal/internal/txn"
)

// adoptions is what a session knew, at its last look, of the projects that are being added.
// While there is any, a directory with no project may lie in one that has yet to reach it.
//
// A quota is allowed to act some seconds late, and goes by this alone. A trash is not, since
// a delete is final. So the root directory counts the projects that have ever been begun, in
// the transaction that begins each. A delete believes the last look only if that count stands.
type adoptions struct {
	begun uint64
	// pending and finished divide the projects. The tops of the finished need not be read again.
	pending  []Ino
	finished map[Ino]bool
}

// countNewProject fails with errProjectsChanged unless the count is as given.
func countNewProject(tx *txn.Tx, begun uint64) {
	tx.Rewrite(Root.Key(), inodeEdit(Root, func(root *schema.Inode) error {
		if root.ProjectsBegun() != begun {
			return errProjectsChanged
		}
		root.CountProject()
		return nil
	}))
}

// RefreshProjects renews what the session remembers of the projects, and returns them.
func (f *FS) RefreshProjects(ctx context.Context) (map[project.ID]project.Project, error) {
	// The count is read first, so the projects include all that it has counted.
	root, err := f.readInode(ctx, Root)
	if err != nil {
		return nil, err
	}
	projects, err := f.ledger.Refresh(ctx)
	if err != nil {
		return nil, translate(err)
	}
	f.leaps.forget()
	last := f.adoptions.Load()
	next := &adoptions{begun: root.ProjectsBegun(), finished: map[Ino]bool{}}
	var doubtful []Ino
	for _, id := range slices.Sorted(maps.Keys(projects)) {
		if last != nil && last.finished[Ino(id)] {
			next.finished[Ino(id)] = true
		} else {
			doubtful = append(doubtful, Ino(id))
		}
	}
	tops, err := readInodes(f.db.View(ctx), doubtful)
	if err != nil {
		return nil, translate(err)
	}
	for i, top := range tops {
		if top.Is(schema.Adopting) {
			next.pending = append(next.pending, top.Ino)
		} else {
			next.finished[doubtful[i]] = true
		}
	}
	f.adoptions.Store(next)
	return projects, nil
}

// mayBeAdopting reports whether some project may be being added. If not, tx depends on that.
func (f *FS) mayBeAdopting(ctx context.Context, tx *txn.Tx) bool {
	if f.adoptions.Load() == nil { // A tool's session does no upkeep.
		if _, err := f.RefreshProjects(txn.WithoutRequest(ctx)); err != nil {
			return true
		}
	}
	last := f.adoptions.Load()
	if len(last.pending) > 0 {
		return true
	}
	// A hint may be older than the last look, so only a higher count is news.
	hasNews := func(root *schema.Inode) bool { return root.ProjectsBegun() > last.begun }
	return hasNews(watchInode(tx, Root, func(past, current *schema.Inode) bool { return hasNews(past) == hasNews(current) }))
}

// projectForDelete returns the project whose trash is to keep what tx deletes in dir, or 0.
func (f *FS) projectForDelete(ctx context.Context, tx *txn.Tx, dir *schema.Inode) Ino {
	if dir.Project != 0 || !f.mayBeAdopting(ctx, tx) {
		return dir.Project
	}
	highest := watchUpToProject(tx, dir)
	if highest.Project != 0 || !highest.Exists() || highest.Parent == Root {
		return highest.Project
	}
	// A transaction cannot watch any more directories.
	id, err := f.readProjectAbove(ctx, highest.Parent)
	tx.Refuse(err)
	return id
}

// readProjectAbove is projectAbove outside a transaction, and for any depth.
func (f *FS) readProjectAbove(ctx context.Context, dir Ino) (Ino, error) {
	for dir != Root {
		n, err := f.readInode(txn.WithoutRequest(ctx), dir)
		if err != nil || n.Project != 0 {
			return n.Project, ignoring(err, ErrStale)
		}
		dir = n.Parent
	}
	return 0, nil
}

// isAnyPendingProjectFull answers from memory, so that few changes have to climb for a quota.
func (f *FS) isAnyPendingProjectFull() bool {
	last := f.adoptions.Load()
	return last != nil && slices.ContainsFunc(last.pending, func(id Ino) bool { return f.withinQuota(id) != nil })
}

// withinPendingQuota refuses what would come into a directory with no project, if that lies in a
// full project which has yet to reach it. from is the directory that it comes from, or else Root.
func (f *FS) withinPendingQuota(ctx context.Context, from, dir Ino) error {
	if !f.isAnyPendingProjectFull() {
		return nil
	}
	target, err := f.readProjectAbove(ctx, dir)
	if err != nil || target == 0 {
		return err
	}
	source, err := f.readProjectAbove(ctx, from)
	if err != nil || source == target {
		return err
	}
	return f.withinQuota(target)
}

// keyWithinPendingQuota is withinPendingQuota for an upload, which is adopted last. Unlike a file, it knows its path.
func (f *FS) keyWithinPendingQuota(ctx context.Context, bucket, key string) error {
	if !f.isAnyPendingProjectFull() {
		return nil
	}
	p, err := parsePath(bucket, key)
	if err != nil {
		return err
	}
	var t trail
	err = f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) (err error) {
		t, err = f.follow(ctx, tx, new(Caller), p)
		return err
	})
	if err != nil {
		return err
	}
	return f.withinPendingQuota(ctx, Root, t.last())
}

// entersPendingProject reports whether a move leads into a project that has yet to reach its target.
// A directory must not, since it may be another project's top, or hold one. Its move pins the
// directories above the target, so it cannot slip past the beginning of a project there.
func entersPendingProject(tx *txn.Tx, source, target *schema.Inode) bool {
	id := projectAbove(tx, target)
	return id != 0 && id != projectAbove(tx, source)
}
