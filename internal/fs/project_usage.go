package fs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/txn"
)

// Ledger returns the session's part in the accounts of projects.
func (f *FS) Ledger() *project.Ledger { return f.ledger }

// A charge is what an inode adds to which project. It is zero if that is nothing.
type charge struct {
	project project.ID
	usage   project.Usage
}

func chargeOf(ino Ino, value []byte) charge {
	// Every change to any inode comes here, so the rest is decoded only if it matters.
	r := codec.NewReader(value)
	if _, set := r.Byte(), schema.Flags(r.Uint()); set&schema.InProject == 0 {
		return charge{}
	}
	n := schema.DecodeInode(ino, value)
	if n.Usage() == (project.Usage{}) {
		return charge{}
	}
	return charge{project.ID(n.Project), n.Usage()}
}

// usageChanges tells the ledger of the inodes whose charges a transaction changes.
// Every transaction has one, from run, so no operation can go round the accounts.
type usageChanges struct {
	ledger *project.Ledger
	mu     sync.Mutex
	held   []Ino
	// strays are the files that it may take out of their projects, and that may have names in others.
	strays []Ino
}

// inspect is a txn.Inspector.
func (c *usageChanges) inspect(key, old, new []byte) error {
	if key[0] != keyspace.Inodes || len(key) != schema.InodeKeySize {
		return nil
	}
	ino, _, _ := schema.ParseKey(key)
	if chargeOf(ino, old) == chargeOf(ino, new) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := schema.DecodeInode(ino, new); n.IsStray() && !slices.Contains(c.strays, ino) {
		c.strays = append(c.strays, ino)
	}
	if slices.Contains(c.held, ino) {
		return nil
	}
	if !c.ledger.Hold(uint64(ino)) {
		return prerequisite(func() error { return c.ledger.Mark(uint64(ino)) })
	}
	c.held = append(c.held, ino)
	return nil
}

// release is called once the transaction has ended.
func (c *usageChanges) release() {
	for _, ino := range c.held {
		c.ledger.Release(uint64(ino))
	}
}

// PrepareLedger sees to it that the session's next files need not wait for the ledger.
func (f *FS) PrepareLedger(ctx context.Context) error {
	if f.tight.Load() {
		return nil // It only adds speed, and the reserve is for deletes.
	}
	return f.ledger.Prepare(ctx, uint64(f.fileIno(f.numbers.files.Load()+1)))
}

// counter is the namespace as the ledger sees it.
type counter struct{}

func (counter) FirstOf(s cluster.SessionID) uint64 { return uint64(firstIno(s)) }

func (counter) Count(ctx context.Context, scan project.Scanner, s project.Span, visit func(uint64, project.ID, project.Usage)) error {
	return scanInodes(ctx, scan, s, func(ino Ino, value []byte) {
		if c := chargeOf(ino, value); c.project != 0 {
			visit(uint64(ino), c.project, c.usage)
		}
	})
}

// scanInodes visits the inodes in a span. It leaps over the other records of a large
// file or directory, so its cost does not depend on their sizes.
func scanInodes(ctx context.Context, scan project.Scanner, s project.Span, visit func(Ino, []byte)) error {
	// A leap costs a round trip. A longer run of records would fill a leaf, and cost one too.
	const maxPassedOver = 64
	for from, leaps := Ino(s.From), true; leaps; {
		leaps = false
		var owner Ino
		passedOver := 0
		err := scan(ctx, from.Key(), Ino(s.To).Key(), func(key, value []byte) bool {
			ino, kind, _ := schema.ParseKey(key)
			if ino != owner {
				owner, passedOver = ino, 0
			}
			if kind == 0 {
				visit(ino, value)
				return true
			}
			passedOver++
			leaps = passedOver == maxPassedOver
			return !leaps
		})
		if err != nil {
			return err
		}
		from = owner + 1
	}
	return nil
}

// withinQuota answers from memory, which upkeep renews every few seconds.
func (f *FS) withinQuota(id Ino) error {
	if id != 0 && f.ledger.Recall(project.ID(id)).IsOverQuota() {
		return cmp.Or(f.withinMetadataLimit(id), ErrQuota)
	}
	return f.withinHeldLimit(id)
}

// ErrHeldLimit is the ErrQuota that deleting more files would not end.
var ErrHeldLimit = fmt.Errorf("%w for what its trash, snapshots and open deleted files hold", ErrQuota)

// withinHeldLimit is the part of withinQuota that applies to overwrites too, since a snapshot keeps what those replace, and each leaves records.
func (f *FS) withinHeldLimit(id Ino) error {
	if id != 0 && f.ledger.Recall(project.ID(id)).HoldsTooMuch() {
		return cmp.Or(f.withinMetadataLimit(id), ErrHeldLimit)
	}
	return f.withinMetadataLimit(id)
}

// mayAdd applies the quota to a new inode. An upload may always be completed,
// since its parts have been counted already.
func (f *FS) mayAdd(ctx context.Context, n *schema.Inode) error {
	if n.Upload != 0 && !n.IsClone() {
		return nil
	}
	if n.Project == 0 {
		return f.withinPendingQuota(ctx, Root, n.Parent)
	}
	return f.mayGain(n.Project, n.Ino, 0, max(n.Holes, n.BaseSize))
}

// mayFillHoles applies the quota to a write within a file's length. The length has been counted, but a sparse
// file can leap far past the quota before that bites, and would then be a permit to store as much.
func (f *FS) mayFillHoles(n *schema.Inode) error {
	if n.Holes == 0 || n.Project == 0 {
		return nil
	}
	p := f.ledger.Recall(project.ID(n.Project))
	if p.IsOverQuota() && p.Bytes-p.Quota > max(p.Quota, minLeap) {
		return ErrQuota
	}
	return nil
}

// mayBringIn applies a project's quota to a file that comes from outside it.
func (f *FS) mayBringIn(n *schema.Inode, id Ino) error { return f.mayGain(id, n.Ino, 0, n.Size) }

// mayExtend applies the quota to a change that leaves a file at least so long.
func (f *FS) mayExtend(n *schema.Inode, size int64) error {
	if size <= n.Size {
		return nil
	}
	return f.mayGain(n.Project, n.Ino, n.Size, size)
}

// A project's usage is some seconds old. Writers pass the quota meanwhile by what they can write,
// but a sparse file can leap to any length at once. A few such would make the sum wrap round,
// and so turn the quota off. Therefore between two refreshes a session lets a project's files
// leap by no more than maxLeaps, or its whole quota if that is more, all together.
type leaps struct {
	mu     sync.Mutex
	files  map[Ino]leap
	totals map[Ino]int64 // by project
}

// A leap is the lengths between which a file has been allowed to grow, in a project.
type leap struct {
	project  Ino
	from, to int64
}

const (
	// minLeap is small enough that lesser steps cannot add up to an overflow within days.
	minLeap = 1 << 30
	// maxLeaps is far beyond honest use, and yet 8,192 such periods are needed to overflow.
	maxLeaps = 1 << 50
)

func (l *leaps) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.files, l.totals = nil, nil
}

// mayGain applies a project's quota to a file that grows between two lengths. It may be asked again.
func (f *FS) mayGain(id, file Ino, from, to int64) error {
	if err := f.withinQuota(id); err != nil || to-from < minLeap {
		return err
	}
	p := f.ledger.Recall(project.ID(id))
	isKnown := p.ID == project.ID(id)
	if isKnown && p.Quota == 0 {
		return nil
	}
	l := &f.leaps
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.files[file]
	if before.project != id {
		before = leap{id, from, from}
	}
	after := leap{id, min(before.from, from), max(before.to, to)}
	gain := (after.to - after.from) - (before.to - before.from)
	if gain > max(p.Quota, maxLeaps)-l.totals[id] {
		if !isKnown {
			return ErrTooOld // The project is new. Its quota will have been read when the client comes again.
		}
		return ErrQuota
	}
	if l.files == nil {
		l.files, l.totals = map[Ino]leap{}, map[Ino]int64{}
	}
	l.files[file] = after
	l.totals[id] += gain
	return nil
}

// UsageAt is Usage, as far as the quota of an inode's project allows.
func (f *FS) UsageAt(ctx context.Context, c Caller, ino Ino) (Usage, error) {
	attr, err := f.GetAttrFor(ctx, c, ino, MayRead)
	if err != nil {
		return Usage{}, err
	}
	u, err := f.Usage(ctx)
	if err != nil || attr.Project == 0 {
		return u, err
	}
	p, err := f.ledger.Get(ctx, project.ID(attr.Project))
	if p.Quota > 0 {
		u.Bytes = p.Quota
		unused := max(0, p.Quota-p.Bytes)
		u.FreeBytes = min(u.FreeBytes, unused)
		u.UnbackedBytes = unused - u.FreeBytes
		u.Files = p.Files + u.FreeFiles
	}
	return u, translate(err)
}

// DiskUsage returns what a file or a tree uses. For the top of a project that is the
// total in the ledger, which is a few seconds old. Any other tree is walked, and
// its trash is left out. It checks no permissions.
func (f *FS) DiskUsage(ctx context.Context, ino Ino) (project.Usage, error) {
	n, err := f.readInode(ctx, ino)
	switch {
	case err != nil:
		return project.Usage{}, err
	case n.Kind != Directory:
		return n.Usage(), nil
	case n.IsProjectTop() && !n.Is(schema.Adopting) && realmOf(ctx).IsLive():
		p, err := f.ledger.Get(ctx, project.ID(ino))
		return p.Usage, translate(err)
	}
	m := &measurement{f: f, linked: map[Ino]bool{}, waiting: []Ino{ino}}
	w := f.newWalker(ctx, Caller{})
	w.files = func(_ Ino, files []DirEntry) error { return m.add(ctx, files) }
	w.enter = func(_ Ino, dir DirEntry) (bool, error) { return true, m.add(ctx, []DirEntry{dir}) }
	if err := w.walk(ino); err != nil {
		return project.Usage{}, err
	}
	err = m.read(ctx, m.waiting)
	return m.total, err
}

// A measurement adds up files. A directory lists them in no useful order, so they are
// gathered and sorted first. One read of a leaf then yields dozens.
type measurement struct {
	f       *FS
	mu      sync.Mutex
	waiting []Ino
	linked  map[Ino]bool // files with several names, which count once
	total   project.Usage
}

const (
	maxWaitingInodes = 1 << 20
	inodesPerRead    = 2048
)

func (m *measurement) add(ctx context.Context, files []DirEntry) error {
	m.mu.Lock()
	for _, e := range files {
		m.waiting = append(m.waiting, e.Ino)
	}
	var batch []Ino
	if len(m.waiting) >= maxWaitingInodes {
		batch, m.waiting = m.waiting, nil
	}
	m.mu.Unlock()
	return m.read(ctx, batch)
}

func (m *measurement) read(ctx context.Context, inos []Ino) error {
	slices.Sort(inos)
	return parallel.Each(slices.Collect(slices.Chunk(inos, inodesPerRead)), maxWalkers, func(inos []Ino) error {
		inodes, err := readInodes(m.f.db.View(ctx), inos)
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, n := range inodes {
			if !n.Exists() || n.Is(schema.Removed) || m.linked[n.Ino] {
				continue
			}
			if n.Links > 1 {
				m.linked[n.Ino] = true
			}
			m.total = m.total.Plus(n.Usage())
		}
		return translate(err)
	})
}

// learnLimits is for a tool's session, which does no upkeep, and so knows of neither quotas nor room. It fails if there is none.
func (f *FS) learnLimits(ctx context.Context) error {
	_, err := f.RefreshProjects(ctx)
	if err = cmp.Or(err, f.measureIfDue(ctx), f.mayGrow()); err == nil {
		f.surveyIfPossible(ctx)
	}
	return err
}

// keepAccounts does what upkeep does for quotas, until stop is called. It is for long work in a tool's
// session, whose changes would otherwise count only at its end. A round that fails is made up for by the next.
func (f *FS) keepAccounts(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(txn.WithoutRequest(ctx))
	var rounds sync.WaitGroup
	rounds.Go(func() {
		for pace.Sleep(ctx, project.RefreshPeriod) == nil {
			if f.ledger.RecountDue(ctx) == nil {
				_, _ = f.RefreshProjects(ctx)
				f.surveyIfPossible(ctx)
			}
		}
	})
	return func() {
		cancel()
		rounds.Wait()
	}
}
