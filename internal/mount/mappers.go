package mount

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/mount/pool"
	"shoal/internal/mount/writebehind"
	"shoal/internal/nfsclient"
)

// The kernel names no writer of a mapped page, and sends it under whichever open file was mapped last. Mostly that
// does not matter, since a page replaces only bytes that it has seen. But two things depend on whether anybody is
// left to want a file's pages, and go by the programs that have opened it for reading and writing:
//
//   - A killed program cannot end until the file's dirty pages have been taken. See writeBack.
//   - A job that is run again may write the very bytes that a page has seen. So once those programs
//     have all left, their pages are dated as any other bytes of theirs are: see writebehind's departure.go.
//     In an outage it is enough that one of them, or a descendant, is killed: see writebehind's sharers.go.
//
// Without an outage, a killed program's write-backs and its close wait until the file's pages are stored, so that no rerun can
// begin before that. To date the pages would fail every pool of workers that shares a page with another machine.
//
// Before Linux 6.16 a program ends without waiting for its pages, and in an outage the kernel may keep them
// for as long as that lasts. So there a program that has just ended counts as having left, if an outage follows.

var errPagesDropped = errors.New("the dirty pages of a file were dropped, to let a killed program end")

// A mapper stands for the programs that share a file which is open for reading and writing.
// That is its opener, and once the opener has ended by itself, whoever has inherited the file.
type mapper struct {
	opener *process // or nil
	// leftAt is when the opener was first seen to be leaving, or 0.
	leftAt atomic.Int64
	// seenAt is when it was last seen to be present. endedAt is when it was first seen to have ended, or 0.
	seenAt, endedAt atomic.Int64
	isReleased      atomic.Bool
}

// heirs are a mapper's writers after its opener's end.
type heirs struct {
	*mapper
	// outages is set if the page may be the opener's own, which has come late.
	outages *pool.Pool
}

func (h heirs) IsThere() bool { return !h.isReleased.Load() && !h.mayBeCutOff() }

func (h heirs) mayBeCutOff() bool {
	return h.outages != nil && h.outages.LastOutage().End >= nfsclient.Date(h.endedAt.Load())
}

// LeftAt makes a mapper a writebehind.Sharer, which stands for its opener.
func (m *mapper) LeftAt() nfsclient.Date {
	leftAt := m.leftAt.Load()
	if leftAt == 0 && m.opener.look() == ended {
		return nfsclient.Date(m.seenAt.Load()) // It has gone between two looks.
	}
	return nfsclient.Date(leftAt)
}

// An endedSharer is a program that had ended before a page came. It is taken to have left at that date.
type endedSharer nfsclient.Date

func (s endedSharer) LeftAt() nfsclient.Date { return nfsclient.Date(s) }

// earliestDate is how far back a program that has ended may date a page that comes now.
//
// Unless the kernel has had a backlog, or the mount a pause, the page has only just been let go. An earlier date
// would have a living program's page refused for a change that it has seen, whenever a front-end is lost.
// ClockError is added so that a change from just before the page came does not count as newer.
func earliestDate(now, drainedAt nfsclient.Date) nfsclient.Date {
	// Without a backlog, watchMappers keeps drainedAt within two rounds of the present.
	if time.Duration(now-drainedAt) > 3*killCheckInterval {
		return drainedAt
	}
	return now + nfsclient.Date(pool.ClockError)
}

// look returns the presence of the opener.
func (m *mapper) look(now nfsclient.Date) presence {
	state := m.opener.look()
	switch state {
	case present:
		m.leftAt.Store(0)
		m.seenAt.Store(int64(now))
	case leaving:
		m.leftAt.CompareAndSwap(0, int64(now))
	case ended:
		m.endedAt.CompareAndSwap(0, int64(now))
	}
	return state
}

// mappers are those of one node. They are safe for concurrent use.
type mappers struct {
	mu   sync.Mutex
	list []*mapper // replaced at each change
	// arePagesRead says that the kernel has read some since the list was last empty.
	arePagesRead bool
}

// add returns nil if the opener cannot be seen.
func (all *mappers) add(thread uint32, now nfsclient.Date) *mapper {
	m := &mapper{opener: processOf(thread)}
	if m.opener == nil {
		return nil
	}
	m.seenAt.Store(int64(now))
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = append(slices.Clip(all.list), m)
	return m
}

func (all *mappers) notePagesRead() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.arePagesRead = len(all.list) > 0
}

func (all *mappers) mayBeMapped() bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.arePagesRead
}

func (all *mappers) remove(m *mapper) {
	if m == nil {
		return
	}
	m.isReleased.Store(true)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.list = slices.DeleteFunc(slices.Clone(all.list), func(other *mapper) bool { return other == m })
	if len(all.list) == 0 {
		all.arePagesRead = false
	}
}

func (all *mappers) current() []*mapper {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.list
}

// originOfPages says whose a page is that the kernel sends now. If all its mappers have left,
// it was dirtied before they did, however long the kernel has held it since.
func (fs *fileSystem) originOfPages(n *node) (origin writebehind.Origin) {
	var isAnyThere bool
	var all anyWriter
	for _, m := range n.mappers.current() {
		writer, leftAt := fs.writerFor(m)
		all = append(all, writer)
		origin.LeftAt = max(origin.LeftAt, leftAt)
		isAnyThere = isAnyThere || leftAt == 0
	}
	if isAnyThere {
		origin.LeftAt = 0
	}
	if len(all) > 0 {
		origin.Writers = []writebehind.Writer{&all}
	}
	origin.Sharers = append(fs.sharingOpeners(n), fs.descendantsOfMappers(n)...)
	if fs.copiesWriteBacks {
		origin.MayHaveLeftAt = earliestDate(fs.pool.Now(), fs.drainedAt())
	}
	return origin
}

// sharingOpeners returns the openers that may have stored into a page that the kernel sends now.
func (fs *fileSystem) sharingOpeners(n *node) (sharers []writebehind.Sharer) {
	now, drainedAt := fs.pool.Now(), fs.drainedAt()
	for _, m := range n.mappers.current() {
		if m.look(now) != ended {
			sharers = append(sharers, m)
		} else if nfsclient.Date(m.endedAt.Load()) >= drainedAt {
			sharers = append(sharers, endedSharer(max(m.LeftAt(), earliestDate(now, drainedAt))))
		}
	}
	return sharers
}

func (fs *fileSystem) descendantsOfMappers(n *node) (descendants []writebehind.Sharer) {
	isListed := map[uint32]bool{}
	for _, m := range n.mappers.current() {
		if !isListed[m.opener.id] && m.opener.look() != ended {
			isListed[m.opener.id] = true
			descendants = append(descendants, fs.descendantsOf(m.opener)...)
		}
	}
	return descendants
}

// An anyWriter is there while any of its members is.
type anyWriter []writebehind.Writer

func (all *anyWriter) IsThere() bool { return slices.ContainsFunc(*all, writebehind.Writer.IsThere) }

func (fs *fileSystem) writerFor(m *mapper) (_ writebehind.Writer, leftAt nfsclient.Date) {
	if m.look(fs.pool.Now()) != ended {
		return m.opener, nfsclient.Date(m.leftAt.Load())
	}
	h := heirs{mapper: m}
	endedAt := nfsclient.Date(m.endedAt.Load())
	if endedAt >= fs.drainedAt() {
		h.outages = fs.pool
	}
	if h.mayBeCutOff() {
		return h, endedAt
	}
	return h, 0
}

// census reports whether any mapper is dying of a signal, and whether any other may still want its pages.
func (all *mappers) census() (isAnyKilled, isAnySpared bool) {
	for _, m := range all.current() {
		switch {
		case m.opener.look() == ended:
			isAnySpared = isAnySpared || m.leftAt.Load() == 0
		case diesOfSignal(m.opener.id):
			isAnyKilled = true
		default:
			isAnySpared = true
		}
	}
	return isAnyKilled, isAnySpared
}

// writeBack is Write for the kernel's pages, which may come one at a time. A killed program must
// end although no front-end can be reached. So write-behind makes room for them. If that is not
// enough they are dropped, but only if they can be nobody else's.
func (fs *fileSystem) writeBack(f *openFile, in *fuse.WriteIn, data []byte) error {
	n := f.node
	cameAt := fs.pool.Now()
	origin := fs.originOfPages(n)
	var hasStretched bool
	mayDrop := func() bool {
		if len(fs.pool.Addresses()) > 0 {
			return false
		}
		if !hasStretched {
			hasStretched = true
			n.writes.Stretch()
			return false
		}
		isAnyKilled, isAnySpared := n.mappers.census()
		return isAnyKilled && !isAnySpared
	}
	reasonToEnd := func() error {
		if mayDrop() {
			return errKilled
		}
		return nil
	}
	r := fs.beginUntil(reasonToEnd, promptKillCheck, &in.InHeader)
	defer r.end()
	err := fs.write(r.ctx, f, origin, in, data)
	if errors.Is(err, errKilled) {
		n.writes.NoteLoss(errPagesDropped) // The kernel takes them for clean, and tells only one descriptor.
	}
	isDying := func(s writebehind.Sharer) bool { return s.LeftAt() != 0 }
	if err == nil && !fs.copiesWriteBacks && slices.ContainsFunc(origin.Sharers, isDying) {
		fs.flushUntilOutage(n, cameAt, &in.InHeader)
	}
	return err
}

// flushUntilOutage keeps a killed program from ending until the file's pages are stored, and reports whether they are.
// It gives up at any outage since the given date.
func (fs *fileSystem) flushUntilOutage(n *node, since nfsclient.Date, in *fuse.InHeader) (isFlushed bool) {
	const lag = nfsclient.Date(100 * time.Millisecond) // The end of an outage that is going on can be so far behind.
	reasonToEnd := func() error {
		if fs.pool.LastOutage().End+lag >= since {
			return errKilled
		}
		return nil
	}
	r := fs.beginUntil(reasonToEnd, 0, in)
	defer r.end()
	return n.flush(r.ctx) == nil
}

// drainedAt returns a date such that all the pages have come of the programs that were found to have ended before it.
func (fs *fileSystem) drainedAt() nfsclient.Date {
	if !fs.copiesWriteBacks {
		return math.MaxInt64
	}
	return nfsclient.Date(fs.withoutBacklogAt.Load())
}

// watchMappers notes when mappers and their descendants begin to leave, since their pages may wait
// in the kernel behind those of other files for as long as an outage lasts. It also drops the anchor once there
// are none. It returns when ctx ends.
func (fs *fileSystem) watchMappers(ctx context.Context) {
	rounds := time.NewTicker(killCheckInterval)
	defer rounds.Stop()
	var quietSince nfsclient.Date // the round before, if that found no backlog
	for {
		select {
		case <-rounds.C:
		case <-ctx.Done():
			return
		}
		// The kernel may not have refilled its queue yet, so one quiet moment proves nothing.
		if fs.isBacklogged() {
			quietSince = 0
		} else {
			if quietSince != 0 {
				fs.withoutBacklogAt.Store(int64(quietSince))
			}
			quietSince = fs.pool.Now()
		}
		openers := map[uint32]*process{}
		for _, f := range fs.files.all() {
			if f.mapper != nil && f.node.hasPages.Load() && f.mapper.look(fs.pool.Now()) != ended {
				openers[f.mapper.opener.id] = f.mapper.opener
			}
		}
		for _, p := range openers {
			fs.descendantsOf(p)
		}
		fs.families.prune()
		fs.dropIdleAnchor(true)
	}
}
