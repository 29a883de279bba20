package fs

import (
	"cmp"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// An inode, and all that is below it, must be read after its name. Otherwise a listing could show a file as it was
// before it was put, or renamed, into place. But any earlier sight of the same entry will do, since an entry never
// gets an old value back. So a listing reads many inodes early, each time through a new view:
//
//   - those that hints lead to, in the same round trip as the entries of the listed directory;
//   - those in many small directories together, before it enters the first of them.

const (
	// maxLeavesHeld bounds the leaves in all a listing's views, beyond those of one batch.
	maxLeavesHeld = 4096
	// maxDepthAhead bounds the levels of small directories that are read at a time.
	maxDepthAhead = 8
)

// A sighting is one value of an entry, on one visit to its directory. A directory that is moved may be
// visited again, and what was read for its old place may be from before it had the new one.
type sighting struct {
	visit *txn.View // in which the directory's entries are read
	dir   Ino
	name  string
	schema.Link
	written Time
}

func sightingOf(visit *txn.View, dir Ino, c child) sighting {
	return sighting{visit, dir, c.name(), c.Link, c.written}
}

// lookahead is what a listing has read before it was needed.
type lookahead struct {
	// early has, for an entry, a view that was begun after it had been seen.
	early map[sighting]*txn.View
	// lookedInto has the directories that lookInto has dealt with.
	lookedInto map[Ino]bool
	views      []*txn.View
}

// newView makes the earlier ones forget their leaves, if those are too many. They read them again if need be.
func (l *lister) newView() *txn.View {
	held := 0
	for _, v := range l.views {
		held += v.Leaves() + 1
	}
	if l.early == nil || held > maxLeavesHeld {
		l.views = nil
		l.early, l.lookedInto = map[sighting]*txn.View{}, map[Ino]bool{}
		for _, at := range l.levels {
			at.forgetLeaves()
		}
	}
	l.views = append(l.views, l.f.db.View(l.ctx))
	return l.views[len(l.views)-1]
}

func (at *level) forgetLeaves() {
	at.view.Forget()
	for _, v := range at.views {
		if v != nil {
			v.Forget()
		}
	}
}

// needsInode is false for a child whose entry says all that the listing will use.
func (l *lister) needsInode(base string, c child) bool {
	return c.Kind == Directory || c.Kind == Regular && l.commonPrefix(base+c.key) == ""
}

// readBatchInodes gives a level the inodes of its batch, and the views in which it has found them.
func (l *lister) readBatchInodes(at *level) error {
	at.inodes, at.views = make([]schema.Inode, len(at.batch)), make([]*txn.View, len(at.batch))
	fresh := l.newView()
	keys := map[*txn.View][][]byte{}
	for i, c := range at.batch {
		if !l.needsInode(at.base, c) {
			continue
		}
		view := c.early
		if view == nil {
			view = cmp.Or(l.early[sightingOf(at.view, at.dir, c)], fresh)
		}
		at.views[i] = view
		keys[view] = append(keys[view], c.Ino.Key())
	}
	for i, view := range at.views {
		if view == nil {
			continue
		}
		if err := view.Prefetch(keys[view]); err != nil {
			return err
		}
		keys[view] = nil
		value, err := view.Get(at.batch[i].Ino.Key())
		if err != nil {
			return err
		}
		at.inodes[i] = schema.DecodeInode(at.batch[i].Ino, value)
	}
	return nil
}

// guessFirstBatch reads the leaves that hints say a level's first batch will need.
// If those have not changed, the level keeps the batch that was guessed.
func (l *lister) guessFirstBatch(at *level) {
	if l.full() || !realmOf(l.ctx).IsLive() { // A snapshot's hints need no check.
		return
	}
	guessed := *at
	guessed.view = l.f.db.Guess(l.ctx)
	guessErr := l.takeBatch(&guessed)
	keys := guessed.view.Wanted()
	if guessErr != nil && at.layout == schema.Wide {
		_, start := l.resumeAt(at)
		keys = append(keys, startsInLanes(at.dir.LaneKey, start)...)
	}
	view := l.newView()
	keys = slices.Grow(keys, len(guessed.batch))
	for i, c := range guessed.batch {
		if l.needsInode(at.base, c) {
			keys = append(keys, c.Ino.Key())
			guessed.batch[i].early = view
		}
	}
	if view.Prefetch(keys) != nil {
		return // That may be for a leaf which the page does not need.
	}
	at.view = view
	if guessErr == nil && view.Confirms(guessed.view) {
		at.children, at.batch = guessed.children, guessed.batch
		at.children.view = view
		return
	}
	for _, c := range guessed.batch {
		if c.early != nil {
			l.early[sightingOf(view, at.dir, c)] = view
		}
	}
}

// A dirAhead is a directory that the listing is likely to enter.
type dirAhead struct {
	ino  Ino
	base string
	view *txn.View // that has its inode
}

// lookInto reads the inodes below the directories that a level is about to enter, as far as those are small.
// It takes a round trip for each depth. Its failures cost only speed.
func (l *lister) lookInto(at *level) {
	if first := at.batch[0]; first.Kind != Directory || l.lookedInto[first.Ino] || !realmOf(l.ctx).IsLive() {
		return
	}
	var dirs []dirAhead
	for i, c := range at.batch {
		dirs = l.appendIfEntered(dirs, at.base, c, at.views[i])
	}
	for depth := 0; depth < maxDepthAhead && len(dirs) > 0; depth++ {
		dirs = l.readChildrenOf(dirs)
	}
}

func (l *lister) appendIfEntered(dirs []dirAhead, base string, c child, view *txn.View) []dirAhead {
	if c.Kind != Directory {
		return dirs
	}
	key := base + c.key
	if len(key) > l.maxKey || l.commonPrefix(key) != "" || l.isPast(key) {
		l.lookedInto[c.Ino] = true
		return dirs
	}
	return append(dirs, dirAhead{c.Ino, key, view})
}

// readChildrenOf reads the inodes of as many directories' children as the page has room for. It returns the directories among those.
func (l *lister) readChildrenOf(dirs []dirAhead) (below []dirAhead) {
	view := l.newView()
	var keys [][]byte
	for _, d := range dirs {
		if len(keys)+len(l.page) > l.Limit {
			break
		}
		l.lookedInto[d.ino] = true
		children := l.childrenBesideInode(d)
		slices.SortFunc(children, compareChildren)
		for _, c := range children {
			if l.needsInode(d.base, c) && (c.Kind == Directory || d.base+c.key > l.After) {
				keys = append(keys, c.Ino.Key())
				l.early[sightingOf(d.view, d.ino, c)] = view
				below = l.appendIfEntered(below, d.base, c, view)
			}
		}
	}
	if view.Prefetch(keys) != nil {
		return nil
	}
	return below
}

// childrenBesideInode returns nothing for a directory that may not be listed, or whose entries need more reads.
func (l *lister) childrenBesideInode(d dirAhead) (children []child) {
	if !d.view.Holds(d.ino.Key()) {
		return nil
	}
	n, err := viewInode(d.view, d.ino)
	if err != nil || n.Layout == schema.Wide || !l.c.May(n.Attr, MayRead|MayExecute) {
		return nil
	}
	from, to := d.ino.Span(schema.EntryRecord)
	if isSmall, _ := d.view.Together(d.ino.Key(), to); !isSmall {
		return nil
	}
	_ = d.view.Scan(from, to, func(key, value []byte) bool { // The listing itself will meet any error.
		c := childOf(schema.KeyName(key), value)
		if c.Kind == Directory {
			c = c.asDirectory()
		}
		children = append(children, c)
		return true
	})
	return children
}
