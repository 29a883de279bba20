package fs

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/job"
)

// A walk of a tree that the cluster shares. A range is a directory with all that lies below it, or some
// of a large directory's lanes. Cookies are hashes, so one page of a listing tells how many more there are.

const (
	// A step lists up to namesPerStep names, and forks for up to subdirsPerStep of them.
	namesPerStep   = 256
	subdirsPerStep = 32
	// The rest of a directory is forked into at most maxShares shares, each of stepsPerShare steps or more.
	maxShares     = job.MaxForks - subdirsPerStep
	stepsPerShare = 2

	cookiesPerLane = 1 << (cookieBits - laneBits)
	lastCookie     = 1<<cookieBits - 1
)

// A treeJob says what a walk does. It is no snapshot, and any of its functions may be called again after a crash.
type treeJob struct {
	f *FS
	c Caller // who lists the directories
	// keepsPaths gives each visit its path. The job must not want an entry whose path is longer than MaxKey.
	keepsPaths bool
	// wants, unless nil, says whether an entry is to be visited.
	wants func(v *dirVisit, e DirEntry) bool
	// enter says whether to go into a directory, and leave follows once all below it has been visited. Either may be nil.
	enter func(ctx context.Context, v *dirVisit) (bool, error)
	leave func(ctx context.Context, v *dirVisit) error
	// files is given some of a directory's entries that are not directories.
	files func(ctx context.Context, v *dirVisit, files []DirEntry) error
	// unlisted is told why a directory could not be listed. If it returns nil, the walk goes on.
	unlisted func(v *dirVisit, err error) error
}

// A dirVisit is one step in a directory.
type dirVisit struct {
	treeCursor
	slice  *job.Slice
	counts job.Counts
}

// A treeCursor is stored as varints.
//
//	| stage | depth | parent | dir | twin | after | last | name | path |
type treeCursor struct {
	stage       stage
	depth       int // 0 at the top
	parent, dir Ino
	// twin is for the job's own use. A directory starts with that of its parent.
	twin Ino
	// What is left to list has cookies above after, and up to last.
	after, last uint64
	// name is the directory's own. A job that keeps paths has path instead, which leads from the top, and ends with a slash.
	name, path string
}

type stage byte

const (
	toEnter stage = iota
	toList
	toListShare // and not to leave
	toLeave
)

func (c treeCursor) encode() []byte {
	w := codec.Writer{byte(c.stage)}.Uint(uint64(c.depth)).Uint(uint64(c.parent)).Uint(uint64(c.dir)).Uint(uint64(c.twin))
	return w.Uint(c.after).Uint(lastCookie - c.last).String(c.name).String(c.path)
}

func decodeTreeCursor(cursor []byte) (treeCursor, error) {
	r := codec.NewReader(cursor)
	c := treeCursor{stage: stage(r.Byte()), depth: int(r.Uint()), parent: Ino(r.Uint()), dir: Ino(r.Uint()), twin: Ino(r.Uint())}
	c.after = r.Uint()
	c.last = lastCookie - r.Uint()
	c.name = string(r.Bytes())
	c.path = string(r.Bytes())
	r.Require(c.stage <= toLeave && c.last <= lastCookie)
	return c, r.End()
}

// wholeTree is the cursor at which a walk begins.
func wholeTree(top Ino) treeCursor { return treeCursor{dir: top, last: lastCookie} }

func (v *dirVisit) entry() DirEntry { return DirEntry{Name: v.name, Ino: v.dir, Kind: Directory} }

// changeEach is job.Each for a change to each of some files, which adds to the step's counts.
func (v *dirVisit) changeEach(ctx context.Context, files []DirEntry, change func(DirEntry, *job.Counts) error) error {
	var mu sync.Mutex
	return job.Each(ctx, v.slice, files, job.ChangeCost, func(e DirEntry) error {
		var counts job.Counts
		err := change(e, &counts)
		mu.Lock()
		defer mu.Unlock()
		v.counts.Add(counts)
		return err
	})
}

// step is a job.Step.
func (t *treeJob) step(ctx context.Context, s *job.Slice, cursor []byte) (p job.Progress, err error) {
	v := &dirVisit{slice: s}
	if v.treeCursor, err = decodeTreeCursor(cursor); err != nil {
		return p, err
	}
	isLeft := true
	if v.stage == toEnter {
		v.stage = toList
		if t.enter != nil {
			err = s.Paying(ctx, job.ChangeCost, func() (err error) {
				isLeft, err = t.enter(ctx, v)
				return err
			})
		}
	}
	if err == nil && isLeft && v.stage != toLeave {
		var hasEnded bool
		p.Forks, hasEnded, err = t.list(ctx, v)
		if hasEnded {
			isLeft = v.stage == toList && t.leave != nil
			v.stage = toLeave
		}
	}
	if err == nil && isLeft && v.stage == toLeave && p.Forks == nil {
		isLeft = false
		err = s.Paying(ctx, job.ChangeCost, func() error { return t.leave(ctx, v) })
	}
	if isLeft {
		p.Next = v.encode()
	}
	p.Counts = v.counts
	return p, err
}

// list visits one page. hasEnded says that the forks have all the rest.
func (t *treeJob) list(ctx context.Context, v *dirVisit) (forks [][]byte, hasEnded bool, _ error) {
	var entries []DirEntry
	err := v.slice.Paying(ctx, job.PageCost, func() (err error) {
		entries, hasEnded, err = t.readPage(ctx, &v.treeCursor)
		return err
	})
	if err != nil {
		return nil, true, t.unlisted(v, err)
	}
	began := v.after
	var files []DirEntry
	for _, e := range entries {
		if len(forks) == subdirsPerStep {
			hasEnded = false
			break
		}
		v.after = e.Cookie
		switch {
		case t.wants != nil && !t.wants(v, e):
		case e.Kind == Directory:
			forks = append(forks, t.subdir(v, e).encode())
		default:
			files = append(files, e)
		}
	}
	if files != nil {
		if err := t.files(ctx, v, files); err != nil {
			return nil, false, err
		}
	}
	if hasEnded {
		return forks, true, nil
	}
	shares := v.shares(v.after-began, forks != nil)
	return append(forks, shares...), shares != nil, nil
}

func (t *treeJob) subdir(v *dirVisit, e DirEntry) treeCursor {
	c := treeCursor{depth: v.depth + 1, parent: v.dir, dir: e.Ino, twin: v.twin, last: lastCookie}
	if t.keepsPaths {
		c.path = v.path + e.Name + "/"
	} else {
		c.name = e.Name
	}
	return c
}

// shares divides what is left to list, given how many cookies a step gets through. It returns nil if that is
// little. After a step that has forked, a few more steps make a share too, so that they need not wait for the forks.
func (c treeCursor) shares(perStep uint64, hasForked bool) (cursors [][]byte) {
	wanted := (c.last - c.after) / perStep / stepsPerShare
	count := min(wanted, (c.last-c.after)/cookiesPerLane, maxShares)
	if hasForked && wanted < 2 {
		count = 1
	} else if count < 2 {
		return nil
	}
	share := treeCursor{stage: toListShare, depth: c.depth, dir: c.dir, twin: c.twin, last: c.after, path: c.path}
	for left := count; left > 0; left-- {
		share.after = share.last
		share.last = (share.after + (c.last-share.after)/left) | (cookiesPerLane - 1)
		if share.last > share.after {
			cursors = append(cursors, share.encode())
		}
	}
	return cursors
}

// readPage is readDir, but stops at the end of a share, beyond which there may be nothing but others' tombstones.
func (t *treeJob) readPage(ctx context.Context, c *treeCursor) (entries []DirEntry, isLast bool, _ error) {
	view := t.f.db.View(ctx)
	dir, err := viewInode(view, c.dir)
	if err = cmp.Or(err, t.c.mayUseDir(&dir, MayRead)); err != nil {
		return nil, false, err
	}
	isLast = true
	lane := laneOf(min(c.after+1, lastCookie))
	// A lane is stored by name and listed by cookie, so it is read whole.
	err = scanManyEntries(view, &dir, int(lane), namesPerStep, func(key, value []byte) bool {
		name := schema.KeyName(key)
		cookie := t.f.cookie(name)
		if cookie > c.last {
			return false
		}
		if laneOf(cookie) != lane && len(entries) >= namesPerStep {
			isLast = false
			return false
		}
		lane = laneOf(cookie)
		if ino, kind := schema.DecodeTarget(value); ino != 0 && cookie > c.after {
			entries = append(entries, DirEntry{Name: name, Ino: ino, Kind: kind, Cookie: cookie})
		}
		return true
	})
	slices.SortFunc(entries, func(a, b DirEntry) int { return cmp.Compare(a.Cookie, b.Cookie) })
	if len(entries) > namesPerStep {
		entries, isLast = entries[:namesPerStep], false
	}
	return entries, isLast, translate(err)
}
