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

// The kernel names no writer of a mapped page, and sends it under whichever open file was mapped last.
// A process that ends has all the file's dirty pages written back, whoever dirtied them, and waits for that.
// So a page is taken to be of every program that can have mapped the file for writing.
//
// Before Linux 6.16 it does not wait. The kernel sends maxBackground pages at a time, and in an outage keeps the
// others for as long as that lasts. So there a program that has ended goes on counting among the sharers of
// the pages that come, until the kernel is seen to have no backlog. But it takes a page back no further
// than that can have waited in the kernel: see earliestDate.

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

// opener and heirs are a mapper's writers, before and after its opener's end.
type (
	opener struct{ *mapper }
	heirs  struct{ *mapper }
)

func (o opener) IsThere() bool { return o.opener.IsThere() }
func (h heirs) IsThere() bool  { return !h.isReleased.Load() }

// LeftAt makes an opener a writebehind.Sharer.
func (o opener) LeftAt() nfsclient.Date {
	leftAt := o.leftAt.Load()
	if leftAt == 0 && o.opener.look() == ended {
		return nfsclient.Date(o.seenAt.Load()) // It has gone between two looks.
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

// origin says whose a page is that the kernel sends now. If all its mappers are leaving,
// it was dirtied before they began to, however long the kernel has held it since.
func (all *mappers) origin(now, drainedAt nfsclient.Date) (origin writebehind.Origin) {
	var isAnyThere bool
	for _, m := range all.current() {
		state := m.look(now)
		leftAt := nfsclient.Date(m.leftAt.Load())
		if state == ended {
			origin.Writers = append(origin.Writers, heirs{m})
		} else {
			origin.Writers = append(origin.Writers, opener{m})
		}
		if state != ended {
			origin.Sharers = append(origin.Sharers, opener{m})
		} else if nfsclient.Date(m.endedAt.Load()) >= drainedAt {
			origin.Sharers = append(origin.Sharers, endedSharer(max(opener{m}.LeftAt(), earliestDate(now, drainedAt))))
		}
		if state == leaving {
			origin.LeftAt = max(origin.LeftAt, leftAt)
		}
		isAnyThere = isAnyThere || leftAt == 0
	}
	if isAnyThere {
		origin.LeftAt = 0
	}
	return origin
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
	origin := n.mappers.origin(fs.pool.Now(), fs.drainedAt())
	descendants := fs.descendantsOfMappers(n)
	origin.Sharers = append(origin.Sharers, descendants...)
	isKilled := func(d writebehind.Sharer) bool { return d.LeftAt() != 0 }
	var hasStretched bool
	mayDrop := func() bool {
		if len(fs.pool.Addresses()) > 0 {
			return false
		}
		isAnyKilled, isAnySpared := n.mappers.census()
		if !hasStretched && (isAnyKilled || slices.ContainsFunc(descendants, isKilled)) {
			hasStretched = true
			n.writes.Stretch()
			return false
		}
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
	return err
}

// drainedAt returns a date such that all the pages have come of the programs that were found to have ended before it.
func (fs *fileSystem) drainedAt() nfsclient.Date {
	if !fs.copiesWriteBacks {
		return math.MaxInt64
	}
	return nfsclient.Date(fs.withoutBacklogAt.Load())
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
		fs.dropIdleAnchor()
	}
}
