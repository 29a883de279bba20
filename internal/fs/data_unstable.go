package fs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/bufpool"
	"shoal/internal/cluster"
	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// An unstable write is answered while its bytes are only in this front-end's memory.
// They are gathered into a tall stripe, and a file's stored writes are then published
// together: see data_publish.go. Its client keeps the bytes until Commit has returned the
// verifier that the write did, and sends them again if it has not.
//
// What must hold:
//
//  1. Commit returns a write's verifier only if the write has been published. Each
//     session has a verifier of its own, and a file gets another once it has lost a write.
//  2. A write that is published late undoes nothing. Its client has had an answer, so it
//     may move to another front-end at once, send the bytes again, commit them, and go on
//     to overwrite or truncate them. All that can take less time than two clocks differ by,
//     so no stamp can tell. Instead, an unstable write only ever fills a hole, and only
//     while the inode is as it was at some time before the write was answered. Newer bytes
//     would have filled the hole, and only a truncate could have opened it again.
//  3. A write that was held up before it was answered is a request like any other. It is
//     published under its own deadline and stamp.
//  4. A client that sends its writes again finishes. A file that has lost a write takes only
//     durable ones from then on, which also report whatever error caused the loss.
//  5. A write that continues an unstable one is not shown without it, or a reader who follows
//     the file would find zeros. If the first is lost, the second is dropped too.
//
// Any write that cannot be unstable is simply made durable, as a client must allow.
// Among those are all that overlap an earlier one, which is flushed first.

const (
	// minUnstable is the least write that is worth a place in a stripe by itself. A
	// shorter one is unstable only if it follows others that have yet to be stored.
	minUnstable = 64 << 10
	// maxUnpublishedWrites bounds the unstable writes of a session. The gate and the
	// caller's Memory bound their bytes, but those are given back before they are published.
	maxUnpublishedWrites = 16 << 10
	// maxLossyFiles bounds the files that are remembered to have lost a write.
	maxLossyFiles = 64 << 10
)

// A Verifier tells a client whether its unstable writes have been kept.
type Verifier uint64

// Memory pays for the bytes of unstable writes until they are stored.
type Memory interface {
	TryAcquire(bytes int64) bool
	Release(bytes int64)
}

// A WriteResult is the answer to WriteUnstable.
type WriteResult struct {
	// Delta is empty if the write is unstable, since the inode has not been read for it.
	Delta
	Unstable bool
	Verifier Verifier
}

// unstableWrites are those of a session.
type unstableWrites struct {
	// busyFiles is len(files), so that reads of other files need not take the mutex.
	busyFiles atomic.Int64
	// flushes counts the files whose last unstable write has been published or lost.
	// lastFlush has the count at which that last happened, by a hash of the inode.
	flushes   atomic.Uint64
	lastFlush [251]atomic.Uint64

	mu     sync.Mutex
	files  map[Ino]*unstableFile
	writes int // in all files
	// minLength is minUnstable, unless a test has lowered it.
	minLength int64
	// verifier is that of all files but the lossy ones, whose verifier is the next number.
	verifier Verifier
	// lossy has the end of the furthest write that each such file has lost.
	lossy map[Ino]int64
}

// An unstableFile is a file that has unstable writes.
type unstableFile struct {
	// writer is who they are all from.
	writer Caller
	// seen is the inode as it was before any of them was answered.
	seen schema.Inode
	// wake tells the publisher to look at the writes again.
	wake chan struct{}

	// The rest is guarded by unstableWrites.mu.
	writes   []*unstableWrite // in the order of their answers
	byOffset []*unstableWrite // the same writes, which do not overlap
	// size is the file's, as last seen. Beyond it there is thought to be a hole.
	size int64
	// stored counts the first writes that are no longer on their way to a stripe, and
	// storedBytes their bytes. isAwaited says that somebody waits for one of them.
	stored      int
	storedBytes int64
	isAwaited   bool
}

// An unstableWrite lasts from its answer until it is published or lost.
type unstableWrite struct {
	offset, end int64
	id          uint64 // Caller.OpID
	request     *txn.Request
	answered    time.Time
	pending     stripe.Pending

	// These are guarded by unstableWrites.mu until the write's bytes have been stored.
	isAwaited   bool
	isStored    bool
	pendingData pendingData
	err         error

	finished chan struct{}
}

func newUnstableWrites(s *cluster.Session) *unstableWrites {
	// Session ids never repeat, unless the cluster is restored from a copy. The time
	// covers that. Each session leaves room after its verifier for those that follow.
	const spread = 0x9e3779b97f4a7c15
	verifier := Verifier(uint64(s.ID())*spread + uint64(s.Now().UnixNano()))
	return &unstableWrites{files: map[Ino]*unstableFile{}, lossy: map[Ino]int64{}, verifier: verifier, minLength: minUnstable}
}

// AllowShortUnstableWrites lets tests with small files reach this code.
func (f *FS) AllowShortUnstableWrites() {
	f.unstable.mu.Lock()
	defer f.unstable.mu.Unlock()
	f.unstable.minLength = 1
}

// Verifier returns what Commit would, if nothing more were lost.
func (f *FS) Verifier(ino Ino) Verifier {
	u := f.unstable
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.isLossy(ino) {
		return u.verifier + 1
	}
	return u.verifier
}

func (u *unstableWrites) isLossy(ino Ino) bool {
	_, lossy := u.lossy[ino]
	return lossy
}

// lostEnd returns 0 if the file has lost no write.
func (u *unstableWrites) lostEnd(ino Ino) int64 {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.lossy[ino]
}

// markLossy changes a file's verifier. Changing the session's would be as safe, but
// would make all its clients send everything again, so it is the last resort.
func (u *unstableWrites) markLossy(ino Ino, lostEnd int64) {
	if len(u.lossy) >= maxLossyFiles {
		clear(u.lossy)
		u.verifier += 2
	}
	u.lossy[ino] = max(u.lossy[ino], lostEnd)
}

// Commit waits for a file's unstable writes, and returns its attributes and its verifier.
// The writes that were answered with that verifier before the call are durable.
func (f *FS) Commit(ctx context.Context, c Caller, ino Ino) (Attr, Verifier, error) {
	attr, err := f.GetAttrFor(ctx, c, ino, MayWrite) // which flushes the file
	return attr, f.Verifier(ino), err
}

// WriteUnstable is Write, but may return before the write is durable, and before other
// sessions can see it. It does not keep data.
func (f *FS) WriteUnstable(ctx context.Context, c Caller, ino Ino, offset int64, data []byte, memory Memory) (WriteResult, error) {
	return f.writeUnstableOr(ctx, c, ino, offset, data, memory, func() (Delta, error) { return f.Write(ctx, c, ino, offset, data) })
}

func (f *FS) writeUnstableOr(ctx context.Context, c Caller, ino Ino, offset int64, data []byte, memory Memory, writeDurably func() (Delta, error)) (WriteResult, error) {
	if err := checkWrite(offset, data); err != nil {
		return WriteResult{}, err
	}
	c.isUnstable = true
	verifier, err := f.takeUnstable(f.begin(ctx, c), c, ino, offset, data, memory)
	if err == nil {
		unstableBytes.Add(float64(len(data)))
		return WriteResult{Unstable: true, Verifier: verifier}, nil
	}
	if isDropped, err := f.dropAfterLoss(ctx, ino, offset, offset+int64(len(data))); isDropped || err != nil {
		// The verifier is one that this file has had, and will not have again.
		return WriteResult{Unstable: true, Verifier: f.Verifier(ino) - 1}, err
	}
	// Write finds the reason again, if it is one to refuse the client for.
	delta, err := writeDurably()
	return WriteResult{Delta: delta, Verifier: f.Verifier(ino)}, err
}

// dropAfterLoss waits for any unstable write that ends at offset. If that has been lost, and the
// file stops short of offset, the write of [offset, end) counts as lost too. That happens only
// once to each, so rule 4 holds.
func (f *FS) dropAfterLoss(ctx context.Context, ino Ino, offset, end int64) (isDropped bool, _ error) {
	u := f.unstable
	if err := f.flushRange(ctx, ino, offset-1, offset); err != nil || offset == 0 || offset == end || u.lostEnd(ino) != offset {
		return false, err
	}
	n, err := f.readInode(ctx, ino)
	if err != nil || n.Size >= offset {
		return false, ignoring(err, ErrStale)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.markLossy(ino, end)
	return true, nil
}

var errMustBeDurable = errors.New("the write cannot be unstable")

// takeUnstable makes a write unstable, or fails having done nothing.
func (f *FS) takeUnstable(ctx context.Context, c Caller, ino Ino, offset int64, data []byte, memory Memory) (Verifier, error) {
	if len(data) == 0 {
		return 0, errMustBeDurable
	}
	if err := f.mayGrow(); err != nil {
		return 0, err
	}
	w := &unstableWrite{offset: offset, end: offset + int64(len(data)), id: c.OpID, request: txn.RequestOf(ctx), finished: make(chan struct{})}
	seen, err := f.findHole(ctx, c, ino, w)
	if err != nil {
		return 0, err
	}
	c.Project.Set(seen.Project) // Its rights may have been checked by an earlier write.
	// Write lowers the flag before it stores any bytes. If this session died in the middle of
	// publishing, whoever finished the write would take the mtime for one that was set after it.
	if seen.Is(schema.MtimePinned) {
		return 0, errMustBeDurable
	}
	if err := f.mayExtend(seen, w.end); err != nil {
		return 0, err
	}

	// The write has a turn until it is stored, so no more is answered than the drives
	// can take in a moment. A Commit, which waits for it all, is then not kept long.
	size := bufpool.Size(len(data))
	turns := float64(size) / admit.LargeBlock
	if err := f.writes.EnterFor(ctx, ino, turns); err != nil {
		return 0, err
	}
	if !memory.TryAcquire(int64(size)) {
		f.writes.Adjust(-turns, 0)
		return 0, errMustBeDurable
	}
	copied := bufpool.Borrow(len(data))
	copy(*copied, data)
	free := func(workDone float64) {
		bufpool.Recycle(copied)
		memory.Release(int64(size))
		f.writes.Adjust(-turns, workDone)
	}
	file, verifier, err := f.addUnstable(c, seen, w, *copied)
	if err != nil {
		free(0)
		return 0, err
	}
	go func() {
		stored, err := awaitStored(f.session.Context(), w.pending)
		free(turns)
		f.unstable.noteStored(file, w, stored, err)
	}()
	return verifier, nil
}

// findHole checks that w seems to fall in a hole, and returns the inode as it was at some
// time before now. Only publish can be sure. A wrong guess costs the client a second sending.
func (f *FS) findHole(ctx context.Context, c Caller, ino Ino, w *unstableWrite) (*schema.Inode, error) {
	var current schema.Inode
	u := f.unstable
	u.mu.Lock()
	accepted := u.accepts(c, ino, w)
	if file := u.files[ino]; file != nil {
		current = file.seen
		current.Size = file.size
	}
	u.mu.Unlock()
	if !accepted {
		return nil, errMustBeDurable
	}
	if current.Exists() && w.offset >= current.Size {
		return &current, nil
	}

	err := f.run(ctx, func(tx *txn.Tx) error {
		tx.LeaveNoTrace() // Publishing leaves the stamp.
		if f.findReceipt(tx, ino, w.offset, w.id) != nil {
			return errMustBeDurable
		}
		for start := schema.ChunkStart(w.offset); start < w.end; start += schema.ChunkSize {
			if len(schema.DecodeChunk(start, tx.Get(ino.ChunkKey(start))).Within(w.offset, w.end)) > 0 {
				tx.Forget() // A hint will do for this, so an overwrite costs no more reads.
				return errMustBeDurable
			}
		}
		_, err := f.watchForWrite(tx, c, ino, func(_, now *schema.Inode) bool {
			current = schema.Inode{Attr: now.Attr, Flags: now.Flags, Counter: now.Counter, BaseSize: now.BaseSize, Tag: slices.Clone(now.Tag)}
			return true
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	// Nobody may see new bytes under the old size, tag or privileges. Write sees to that.
	straddles := w.offset < current.Size && current.Size < w.end
	// The parts that an object was completed from are in none of its chunks, but are no hole.
	overwritesPart := w.offset < current.BaseSize
	if straddles || overwritesPart || current.IsVouchedFor() || current.Is(schema.Truncating) || w.request.Refused() {
		return nil, errMustBeDurable
	}
	return &current, nil
}

// accepts reports whether w could join a file's unstable writes.
func (u *unstableWrites) accepts(c Caller, ino Ino, w *unstableWrite) bool {
	if u.isLossy(ino) || u.writes >= maxUnpublishedWrites {
		return false
	}
	isLong := w.end-w.offset >= u.minLength
	file := u.files[ino]
	if file == nil {
		return isLong
	}
	followsOthers := file.stored < len(file.writes)
	// A batch is published under its first request, whose guard must stand for them all.
	isSameWriter := c.isSameUser(file.writer) && c.Mount == file.writer.Mount && c.Guard.Is(file.writer.Guard)
	return (isLong || followsOthers) && isSameWriter && !file.overlaps(w.offset, w.end)
}

func (c Caller) isSameUser(other Caller) bool {
	return c.UID == other.UID && c.GID == other.GID && slices.Equal(c.Groups, other.Groups)
}

// addUnstable sends w's bytes on their way, unless the file can no longer accept it.
func (f *FS) addUnstable(c Caller, seen *schema.Inode, w *unstableWrite, data []byte) (*unstableFile, Verifier, error) {
	enough := f.writes.GatherBytes()
	ino := seen.Ino
	u := f.unstable
	u.mu.Lock()
	defer u.mu.Unlock()
	file := u.files[ino]
	if !u.accepts(c, ino, w) || (file != nil && !file.seen.StillHoldsFor(seen)) {
		return nil, 0, errMustBeDurable
	}
	if file == nil {
		c.Groups = slices.Clone(c.Groups)
		file = &unstableFile{writer: c, seen: *seen, wake: make(chan struct{}, 1)}
		u.files[ino] = file
		u.busyFiles.Add(1)
		go f.keepPublishing(file)
	}
	file.size = max(file.size, seen.Size)
	w.answered = time.Now()
	w.pending = f.data.Gather(uint64(ino), w.offset, data, enough)
	file.writes = append(file.writes, w)
	file.byOffset = slices.Insert(file.byOffset, file.firstEndingAfter(w.offset), w)
	u.writes++
	return file, u.verifier, nil
}

// firstEndingAfter returns an index of byOffset.
func (file *unstableFile) firstEndingAfter(offset int64) int {
	i, _ := slices.BinarySearchFunc(file.byOffset, offset+1, func(w *unstableWrite, end int64) int { return cmp.Compare(w.end, end) })
	return i
}

func (file *unstableFile) overlaps(from, to int64) bool {
	i := file.firstEndingAfter(from)
	return i < len(file.byOffset) && file.byOffset[i].offset < to
}

// flush waits until the unstable writes that a file has now are published or lost.
func (f *FS) flush(ctx context.Context, ino Ino) error { return f.flushRange(ctx, ino, 0, MaxFileSize) }

// flushRange is flush, but only if one of the writes falls in [from, to).
func (f *FS) flushRange(ctx context.Context, ino Ino, from, to int64) error {
	last := f.unstable.hurry(ino, from, to)
	if last == nil || !realmOf(ctx).IsLive() {
		return nil
	}
	select {
	case <-last.finished:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// hurry returns a file's last unstable write, or nil if none falls in [from, to).
func (u *unstableWrites) hurry(ino Ino, from, to int64) *unstableWrite {
	if u.busyFiles.Load() == 0 {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	file := u.files[ino]
	if file == nil || !file.overlaps(from, to) {
		return nil
	}
	last := file.writes[len(file.writes)-1]
	last.isAwaited = true
	last.pending.Hurry()
	if file.stored == len(file.writes) {
		file.isAwaited = true
		file.wakePublisher()
	}
	return last
}

// FlushAll waits until the session's unstable writes are published or lost, or ctx ends.
func (f *FS) FlushAll(ctx context.Context) {
	u := f.unstable
	var flushes sync.WaitGroup
	u.mu.Lock()
	for ino := range u.files {
		flushes.Go(func() { _ = f.flush(ctx, ino) }) // It fails only if ctx ends.
	}
	u.mu.Unlock()
	flushes.Wait()
}

// findFlushed is flush for a read that learns its inode only as it goes. It calls find,
// and calls it again if the file that it found had unstable writes meanwhile.
func (f *FS) findFlushed(ctx context.Context, find func() (Ino, error)) error {
	u := f.unstable
	flushesBefore := u.flushes.Load()
	ino, err := find()
	if ino == 0 {
		return err
	}
	hasWrites := u.hurry(ino, 0, MaxFileSize) != nil
	if !hasWrites && u.lastFlushOf(ino).Load() <= flushesBefore {
		return err
	}
	if err := f.flush(ctx, ino); err != nil {
		return err
	}
	_, err = find()
	return err
}

func (u *unstableWrites) lastFlushOf(ino Ino) *atomic.Uint64 {
	return &u.lastFlush[ino%Ino(len(u.lastFlush))]
}

// ends returns where the last unstable write ends, for each of the files that has any.
func (u *unstableWrites) ends(inos []Ino) map[Ino]int64 {
	if u.busyFiles.Load() == 0 {
		return nil
	}
	ends := map[Ino]int64{}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, ino := range inos {
		if file := u.files[ino]; file != nil {
			ends[ino] = file.byOffset[len(file.byOffset)-1].end
		}
	}
	return ends
}
