// Package locks is a mount's side of the cluster's locks: what it holds, the lease that it
// holds that under, and which of its changes must fail if that lease is lost.
//
// Invariant: the table lists every range that the cluster has granted and that has not
// been released. So a call that changes a lock is never abandoned, even if its caller is
// killed, and each owner makes only one such call at a time.
//
// A lock whose lease has ended stays in the table until its owner releases it. The owner
// believes that it holds the lock until then, and so its changes must go on failing.
package locks

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"shoal/internal/lock"
	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
	"shoal/internal/pace"
)

const (
	// maxAwaits bounds the calls that wait at the front-ends. A connection may have only so
	// many calls in flight, and the release that they wait for may need one.
	maxAwaits = 64
	// crowdedPause is how long a waiter rests instead, when there is no room for its call.
	crowdedPause = 200 * time.Millisecond
	// A refused release is repeated after firstReleasePause. The pause then doubles, up to maxReleasePause.
	firstReleasePause = time.Second
	maxReleasePause   = 16 * time.Second
)

// ErrConflict means that another owner's lock is in the way.
var ErrConflict = errors.New("the lock is held by another owner")

// A File is what one open(2) made.
type File struct {
	Ino      uint64
	Handle   nfsclient.Handle
	Affinity pool.Affinity
	Cred     nfsclient.Cred
	// Opener is the thread that opened it, or 0 if the mount cannot see that.
	Opener uint32
	// Flush returns once the writes to the file are durable, or have been refused.
	Flush func()
	// BeforeRelease, if set, is called by Release if there are locks to release. Requests for the file's locks wait for it.
	BeforeRelease func()

	// closedAt is when a descriptor of it was last closed. It is under the table's lock.
	closedAt time.Time
	// process is that of the Opener, if the file can be mapped for writing.
	process uint32
}

// A Request asks for a lock, or for its release.
type Request struct {
	File  *File
	Owner uint64 // as the kernel numbers them
	lock.Range
	// Process is the one that asks, or 0 if the mount cannot see it.
	Process uint32
	// IsFlock says that the process's children share the lock.
	IsFlock bool
}

func (r Request) wire() nfsclient.Lock {
	return nfsclient.Lock{Owner: r.Owner, Start: r.Start, End: r.End, Mode: nfsclient.LockMode(r.Mode), PID: r.Process}
}

// A Table is one mount's locks. It is safe for concurrent use.
type Table struct {
	// SavePages must be set before any file is noted as mappable. It returns once the dirty pages of some inodes are durable, or have been refused.
	SavePages func(inodes []uint64)

	pool   *pool.Pool
	leases *leases
	logger *slog.Logger
	// size counts the holdings, so that a mount which has none need not take mu.
	size                   atomic.Int64
	families               families
	device                 atomic.Uint64
	openFiles, mappedFiles inodesByProcess
	awaits                 *semaphore.Weighted
	// isBacklogged reports whether the kernel may be holding back its reports of last closes.
	isBacklogged func() bool

	mu       sync.Mutex
	holdings map[uint64]map[uint64]*holding // by inode, and then by owner
	writers  map[*holding]struct{}          // those that hold something exclusively
	mappable map[*File]struct{}             // see pages.go
}

// A holding is what one owner holds of one file. It exists while that is anything, or
// while a call uses it.
type holding struct {
	ino, owner uint64
	// turn is held for each call that changes it.
	turn sync.Mutex

	// The rest is under the table's lock.
	users  int
	ranges lock.Ranges
	// byFile divides ranges by the open file that each was last taken through. The kernel numbers
	// the owner of an flock or OFD lock by its open file's address, and may give that to a new one
	// before it has reported the old one's last close.
	byFile map[*File]lock.Ranges
	lease  *lease // nil while it holds nothing
	// These are of the latest request for a lock.
	file    *File
	process uint32
	isFlock bool
	// inherited has the inodes that the process had open or mapped then, or is nil if its ancestors tell enough. See pages.go.
	inherited map[uint64]bool
	// isLeft says that the process or a descendant has closed its descriptor of an flock: see heirs.go.
	isLeft bool
	// written are the open files that have been written under it since its last release.
	written map[*File]struct{}
	// closing, if not nil, is closed once the last close of a file has been dealt with.
	closing chan struct{}
}

// New returns an empty table. It talks to the cluster only once a lock is asked for.
func New(p *pool.Pool, self nfsclient.Cred, isBacklogged func() bool, logger *slog.Logger) *Table {
	return &Table{
		isBacklogged: isBacklogged,
		pool:         p, leases: newLeases(p, self, logger), logger: logger, awaits: semaphore.NewWeighted(maxAwaits),
		holdings: map[uint64]map[uint64]*holding{}, writers: map[*holding]struct{}{}, mappable: map[*File]struct{}{},
	}
}

// IsEmpty reports whether no lock is held or asked for.
func (t *Table) IsEmpty() bool { return t.size.Load() == 0 }

// Close releases every lock.
func (t *Table) Close(ctx context.Context) { t.leases.close(ctx) }

// Test returns a lock that is in the way of a request, or nil.
func (t *Table) Test(ctx context.Context, r Request) (*nfsclient.Lock, error) {
	if err := t.awaitClosings(ctx, r.File.Ino); err != nil {
		return nil, err
	}
	l, err := t.leases.take(ctx)
	if err != nil {
		return nil, err
	}
	defer t.leases.put(l)
	hadClosedRivals := t.hasClosedRivals(r)
	conflict, err := t.client(r.File).TestLock(ctx, r.File.Handle, l.id, r.wire())
	if conflict != nil && hadClosedRivals && t.awaitClosedRivals(ctx, r) {
		return t.client(r.File).TestLock(ctx, r.File.Handle, l.id, r.wire())
	}
	return conflict, err
}

func (t *Table) client(f *File) nfsclient.Client { return t.pool.Client(f.Cred, f.Affinity) }

// Lock takes a lock, or fails with ErrConflict. If the owner has lost other locks on the file,
// it fails with nfsclient.ErrExpired.
func (t *Table) Lock(ctx context.Context, r Request) error {
	if err := t.awaitClosings(ctx, r.File.Ino); err != nil {
		return err
	}
	try := func() error {
		return t.inTurn(ctx, t.use(r.File.Ino, r.Owner), func(h *holding) error { return t.lock(ctx, h, r) })
	}
	hadClosedRivals := t.hasClosedRivals(r)
	err := try()
	if errors.Is(err, ErrConflict) && hadClosedRivals && t.awaitClosedRivals(ctx, r) {
		err = try()
	}
	// As on Linux, an flock that cannot change its mode is given up. Otherwise two readers
	// that both want to write would wait for each other for ever.
	if errors.Is(err, ErrConflict) && r.IsFlock {
		r.Mode = lock.Unlocked
		return errors.Join(err, t.Unlock(ctx, r))
	}
	return err
}

// Await returns once it is worth asking for a lock again. It fails if ctx ends first.
func (t *Table) Await(ctx context.Context, r Request) error {
	if !t.awaits.TryAcquire(1) {
		return pace.Sleep(ctx, crowdedPause)
	}
	defer t.awaits.Release(1)
	l, err := t.leases.take(ctx)
	if err != nil {
		return err
	}
	defer t.leases.put(l)
	seemsFree := false
	for !seemsFree && err == nil {
		seemsFree, err = t.client(r.File).AwaitLock(ctx, r.File.Handle, l.id, r.wire())
	}
	if errors.Is(err, nfsclient.ErrResource) {
		return pace.Sleep(ctx, crowdedPause)
	}
	return err
}

// Unlock releases a range, once what has been written under it is durable.
func (t *Table) Unlock(ctx context.Context, r Request) error {
	h := t.useIfKnown(r.File.Ino, r.Owner)
	if h == nil {
		return nil
	}
	return t.inTurn(ctx, h, func(h *holding) error { return t.unlock(h, r) })
}

// Release is for an open file's last close. It releases the flock and OFD locks that
// were taken through it. Those of fcntl went when their process closed it.
func (t *Table) Release(f *File) {
	if t.IsEmpty() {
		return
	}
	closed := make(chan struct{})
	defer close(closed)
	closing := t.beginClosing(f, closed)
	if len(closing) > 0 && f.BeforeRelease != nil {
		f.BeforeRelease()
	}
	for _, h := range closing {
		if err := t.releaseHolding(h, f); err != nil {
			t.logger.Error("could not release the lock of a closed file, and will try again; see 'shoal locks list'", "inode", f.Ino, "error", err)
			go t.repeatRelease(h.owner, f)
		}
	}
}

// releaseHolding gives up the caller's use of h.
func (t *Table) releaseHolding(h *holding, f *File) error {
	return t.inTurn(context.Background(), h, func(h *holding) error { return t.unlockTakenThrough(h, f) })
}

// repeatRelease goes on until it succeeds or the mount ends, as when an export has been withdrawn for a while.
// No program is left to ask again, and the lock keeps its lease alive. If the kernel has given
// the owner's number to another open file meanwhile, what was taken through that one is left alone.
func (t *Table) repeatRelease(owner uint64, f *File) {
	for pause := firstReleasePause; pace.Sleep(t.leases.life, pause) == nil; pause = min(2*pause, maxReleasePause) {
		h := t.useIfKnown(f.Ino, owner)
		if h == nil || t.releaseHolding(h, f) == nil {
			return
		}
	}
}

func (t *Table) beginClosing(f *File, closed chan struct{}) (closing []*holding) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.holdings[f.Ino] {
		if h.file == f || h.byFile[f] != nil {
			h.users++
			h.closing = closed
			closing = append(closing, h)
		}
	}
	return closing
}

func (t *Table) unlockTakenThrough(h *holding, f *File) (err error) {
	t.mu.Lock()
	taken := h.byFile[f]
	if len(h.byFile) == 1 && taken != nil {
		taken = lock.Ranges{{End: lock.ToEnd}} // One call will do.
	}
	t.mu.Unlock()
	for _, r := range taken {
		r.Mode = lock.Unlocked
		err = errors.Join(err, t.unlock(h, Request{File: f, Owner: h.owner, Range: r}))
	}
	return err
}

// awaitClosings is needed because close(2) returns before the kernel reports a last close.
// A program that opens the file again must not be denied for the lock that it has just dropped.
func (t *Table) awaitClosings(ctx context.Context, ino uint64) error {
	var closings []chan struct{}
	t.mu.Lock()
	for _, h := range t.holdings[ino] {
		if h.closing != nil {
			closings = append(closings, h.closing)
		}
	}
	t.mu.Unlock()
	for _, closed := range closings {
		select {
		case <-closed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// inTurn runs change when the holding's earlier calls have ended, and then gives up the
// caller's use of it. If ctx ends first it returns, but change still runs to its end.
func (t *Table) inTurn(ctx context.Context, h *holding, change func(*holding) error) error {
	result := make(chan error, 1)
	go func() {
		h.turn.Lock()
		err := change(h)
		h.turn.Unlock()
		t.endUse(h)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (t *Table) lock(ctx context.Context, h *holding, r Request) error {
	holder := t.holderOf(r)
	inherited := t.inheritedBy(holder, r)
	t.mu.Lock()
	h.file, h.process, h.isFlock = r.File, holder, r.IsFlock
	h.inherited = inherited
	h.isLeft = false
	held, l := h.ranges, h.lease
	t.mu.Unlock()
	// If the caller has been killed, its file may be closed already, and nothing would
	// release the lock. If it is killed after this, Release finds h.file and waits its turn.
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if l != nil {
		if r.Mode == lock.Shared && held.HasExclusive() {
			t.flush(h) // It may let readers in.
		}
		return t.set(h, l, r)
	}
	// An owner that holds nothing has lost nothing, so it may as well use a new lease.
	for {
		l, err := t.leases.take(context.Background())
		if err != nil {
			return err
		}
		err = t.set(h, l, r)
		t.leases.put(l)
		if !errors.Is(err, nfsclient.ErrExpired) {
			return err
		}
	}
}

func (t *Table) unlock(h *holding, r Request) error {
	t.mu.Lock()
	held, l := h.ranges, h.lease
	t.mu.Unlock()
	if !slices.ContainsFunc(held, r.Overlaps) {
		return nil
	}
	t.flush(h)
	err := t.set(h, l, r)
	if errors.Is(err, nfsclient.ErrExpired) {
		t.record(h, l, r)
		return nil
	}
	return err
}

// set makes the call, and records what it has changed.
func (t *Table) set(h *holding, l *lease, r Request) error {
	granted, err := t.client(r.File).SetLock(context.Background(), r.File.Handle, l.id, r.wire())
	switch {
	case errors.Is(err, nfsclient.ErrExpired):
		t.leases.noteEnded(l)
		return err
	case err != nil:
		return err
	case !granted:
		return ErrConflict
	}
	t.record(h, l, r)
	return nil
}

// record also makes the holding use its lease for as long as it holds anything.
func (t *Table) record(h *holding, l *lease, change Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.ranges = h.ranges.With(change.Range)
	for f, taken := range h.byFile {
		h.byFile[f] = taken.With(lock.Range{Start: change.Start, End: change.End, Mode: lock.Unlocked})
	}
	h.byFile[change.File] = h.byFile[change.File].With(change.Range)
	maps.DeleteFunc(h.byFile, func(_ *File, taken lock.Ranges) bool { return len(taken) == 0 })
	switch {
	case len(h.ranges) > 0 && h.lease == nil:
		h.lease = l
		t.leases.share(l)
	case len(h.ranges) == 0 && h.lease != nil:
		h.lease = nil
		t.leases.put(l)
	}
	if h.ranges.HasExclusive() {
		t.writers[h] = struct{}{}
	} else {
		delete(t.writers, h)
	}
}

// flush makes durable the locked file, and whatever else has been written under the lock.
func (t *Table) flush(h *holding) {
	t.savePagesUnder(h)
	t.mu.Lock()
	files := append(slices.Collect(maps.Keys(h.written)), h.file)
	h.written = nil
	t.mu.Unlock()
	for _, f := range files {
		f.Flush()
	}
}

func (t *Table) use(ino, owner uint64) *holding {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.holdings[ino][owner]
	if h == nil {
		h = &holding{ino: ino, owner: owner, byFile: map[*File]lock.Ranges{}}
		if t.holdings[ino] == nil {
			t.holdings[ino] = map[uint64]*holding{}
		}
		t.holdings[ino][owner] = h
		t.size.Add(1)
	}
	h.users++
	return h
}

func (t *Table) useIfKnown(ino, owner uint64) *holding {
	if t.IsEmpty() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.holdings[ino][owner]
	if h != nil {
		h.users++
	}
	return h
}

func (t *Table) endUse(h *holding) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h.users--
	if h.users > 0 || len(h.ranges) > 0 {
		return
	}
	delete(t.holdings[h.ino], h.owner)
	if len(t.holdings[h.ino]) == 0 {
		delete(t.holdings, h.ino)
	}
	t.size.Add(-1)
}
