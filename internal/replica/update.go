package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/fs"
	"shoal/internal/pace"
)

// An update makes one copy, by applying changes to the index of the last.
//
// New files are told of in the order of their names' hashes, and so a page of them touches as many leaves as it has files.
// An update therefore gathers many pages into a round, and goes through the index once for each round, in order.
//
// It saves its progress between any two batches, with the cursor at which its round began.
// So part of a round may be applied twice, and every step is such that this does no harm.
type update struct {
	store   Store
	changes *fs.Changes
	limits  Limits
	// Reads of the cluster yield to the checkpoints of its clients.
	clients *pace.Foreground
	// The manifest is current only just after save.
	*manifest
	index       *index
	data, nodes *packer
	// inUse has what is yet to be added to each pack's record.
	inUse   map[packID]int64
	savedAt time.Time
}

// Limits are for tests, which reach them with a few files. The zero value stands for the usual ones.
type Limits struct {
	PackSize, NodeSize int
	// Batch bounds the records, or the inodes, that are worked on together.
	Batch int
	// Round is about how many names are sorted together.
	Round int
	// An update saves its progress so often, and once its index holds so many bytes in memory.
	SaveEvery time.Duration
	MaxHeld   int64
}

var defaultLimits = Limits{PackSize: 16 << 20, NodeSize: 16 << 10, Batch: 4096, Round: 1 << 19, SaveEvery: time.Minute, MaxHeld: 96 << 20}

const (
	// maxBatchBytes bounds the data between two chances to save, unless one file has more.
	maxBatchBytes = 4 << 30
	// maxReads bounds the blobs that are being read from the cluster.
	maxReads = 32
)

func newUpdate(store Store, changes *fs.Changes, clients *pace.Foreground, m *manifest, l Limits, sent *atomic.Int64) (*update, error) {
	x, err := m.openIndex(store, l.NodeSize)
	return &update{
		store: store, changes: changes, clients: clients, limits: l, manifest: m, index: x, inUse: map[packID]int64{}, savedAt: time.Now(),
		data: newPacker(store, m.Number, l.PackSize, sent), nodes: newPacker(store, m.Number, l.PackSize, sent),
	}, err
}

// run writes all of the copy but its manifest.
func (u *update) run(ctx context.Context) error {
	ctx = pace.WithHeadStart(ctx)
	if err := u.forgetEarlierDeaths(ctx); err != nil {
		return err
	}
	for isLast := false; !isLast; {
		r, err := u.gatherRound(ctx)
		if err == nil {
			err = u.applyRound(ctx, r)
		}
		if err != nil {
			return err
		}
		u.Cursor, isLast = &r.next, r.isLast
	}
	if err := u.removeOrphans(ctx); err != nil {
		return err
	}
	u.Cursor = nil
	return u.flush(ctx)
}

// forgetEarlierDeaths drops the last copy's list of dead packs, unless this copy has been saved before, and so has its own.
func (u *update) forgetEarlierDeaths(ctx context.Context) error {
	if u.index.root.stored.pack.number == u.Number {
		return nil
	}
	maps.DeleteFunc(u.index.packs, func(_ packID, nodes int) bool { return nodes == 0 })
	dead, err := u.index.scan(ctx, deadPacks, after(deadPacks), math.MaxInt)
	for _, r := range dead {
		err = cmp.Or(err, u.index.set(ctx, r.key, nil))
	}
	return err
}

// flush makes all that has been done durable, and brings the manifest up to date.
func (u *update) flush(ctx context.Context) error {
	if err := u.data.flush(ctx); err != nil {
		return err
	}
	if err := u.countPacks(ctx); err != nil {
		return err
	}
	root, err := u.index.flush(ctx, u.nodes)
	if err != nil {
		return err
	}
	// This copy's own unused packs are found by listing them.
	maps.DeleteFunc(u.index.packs, func(p packID, nodes int) bool { return nodes == 0 && p.number == u.Number })
	u.Root, u.NodePacks = root.appendTo(nil), maps.Clone(u.index.packs)
	return u.changes.Confirm(ctx)
}

func (u *update) countPacks(ctx context.Context) error {
	defer clear(u.inUse)
	var keys []string
	for p := range u.inUse {
		keys = append(keys, packKey(livePacks, p))
	}
	slices.Sort(keys)
	if err := u.index.prefetch(ctx, keys); err != nil {
		return err
	}
	for _, key := range keys {
		p := packOfKey(key)
		old, err := u.index.get(ctx, key)
		switch bytes := int64(decodeNumber(old)) + u.inUse[p]; {
		case err != nil:
		case bytes < 0:
			err = fmt.Errorf("%w: its count of the bytes in use in %s is wrong", ErrDamaged, p.key())
		case bytes > 0:
			err = u.index.set(ctx, key, encodeNumber(uint64(bytes)))
		case p.number == u.Number:
			err = u.index.set(ctx, key, nil)
		default:
			err = cmp.Or(u.index.set(ctx, key, nil), u.index.set(ctx, packKey(deadPacks, p), present))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (u *update) saveIfDue(ctx context.Context) error {
	if time.Since(u.savedAt) < u.limits.SaveEvery && u.index.held.Load() <= u.limits.MaxHeld {
		return nil
	}
	if err := u.flush(ctx); err != nil {
		return err
	}
	u.index.forgetBeyond(u.limits.MaxHeld / 2)
	u.savedAt = time.Now()
	return saveProgress(ctx, u.store, u.manifest)
}

func saveProgress(ctx context.Context, store Store, m *manifest) error {
	encoded, err := m.encode()
	if err != nil {
		return err
	}
	return store.Put(ctx, manifestKey(unfinished, m.Number), encoded)
}

// An inodeCopy is an inode on its way into the index.
type inodeCopy struct {
	*fs.InodeChange
	old, next inode
	// extents take the place of all that it had in Written.
	extents []extent
}

func (u *update) copyInodes(ctx context.Context, changes []fs.InodeChange) error {
	slices.SortFunc(changes, func(a, b fs.InodeChange) int { return cmp.Compare(a.Ino, b.Ino) })
	for len(changes) > 0 {
		var batch []*inodeCopy
		var keys []string
		for bytes := int64(0); len(changes) > 0 && len(batch) < u.limits.Batch && bytes < maxBatchBytes; changes = changes[1:] {
			c := &changes[0]
			if c.IsNew && c.Kind == fs.Regular && c.Size > 0 {
				c.Written = []fs.ByteRange{{To: c.Size}}
			}
			for _, r := range c.Written {
				bytes += r.To - r.From
			}
			batch, keys = append(batch, &inodeCopy{InodeChange: c}), append(keys, inodeKey(c.Ino))
		}
		if err := u.index.prefetch(ctx, keys); err != nil {
			return err
		}
		if err := u.copyBatch(ctx, batch); err != nil {
			return err
		}
		if err := u.saveIfDue(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (u *update) copyBatch(ctx context.Context, batch []*inodeCopy) error {
	var due []*inodeCopy
	for _, c := range batch {
		key := inodeKey(c.Ino)
		value, err := u.index.get(ctx, key)
		if err == nil && value != nil {
			c.old, err = decodeInode(record{key, value})
		}
		if err != nil {
			return err
		}
		// One that is neither new nor here is in no tree yet. It will be new when it gets a name.
		if isDone := c.old.number == u.Number; !isDone && (c.IsNew || value != nil) {
			due = append(due, c)
		}
	}
	if err := each(ctx, due, maxRequests, u.describe); err != nil {
		return err
	}
	if err := u.sendData(ctx, due); err != nil {
		return err
	}
	for _, c := range due {
		if err := u.enter(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// describe reads all of an inode but its bytes, and divides those into blobs.
func (u *update) describe(ctx context.Context, c *inodeCopy) (err error) {
	if err := u.clients.YieldToRush(ctx); err != nil {
		return err
	}
	c.next.number = u.Number
	if c.next.Description, err = u.changes.Describe(ctx, c.InodeChange); err != nil {
		return err
	}
	for _, written := range c.Written {
		data, err := u.changes.DataIn(ctx, c.Ino, written)
		if err != nil {
			return err
		}
		for _, r := range data {
			for from := r.From; from < r.To; from += maxBlob {
				c.extents = append(c.extents, extent{ByteRange: fs.ByteRange{From: from, To: min(from+maxBlob, r.To)}})
			}
		}
	}
	return nil
}

func (u *update) sendData(ctx context.Context, files []*inodeCopy) error {
	type piece struct {
		file fs.Ino
		*extent
	}
	var pieces []piece
	for _, c := range files {
		for i := range c.extents {
			pieces = append(pieces, piece{c.Ino, &c.extents[i]})
		}
	}
	return each(ctx, pieces, maxReads, func(ctx context.Context, p piece) (err error) {
		if err := u.clients.YieldToRush(ctx); err != nil {
			return err
		}
		data := make([]byte, p.length())
		if err := u.changes.ReadAt(ctx, p.file, data, p.From); err != nil {
			return fmt.Errorf("read inode %#x of the snapshot: %w", uint64(p.file), err)
		}
		p.blob, err = u.data.add(ctx, data)
		return err
	})
}

func (u *update) enter(ctx context.Context, c *inodeCopy) error {
	if c.old.Kind == fs.Regular {
		for _, r := range append(c.Written, fs.ByteRange{From: c.Size, To: c.old.Size}) {
			if err := u.punch(ctx, c.Ino, r); err != nil {
				return err
			}
		}
	}
	for _, e := range c.extents {
		if err := u.putExtent(ctx, c.Ino, e); err != nil {
			return err
		}
	}
	u.count(&c.old, -1)
	u.count(&c.next, +1)
	return u.index.set(ctx, inodeKey(c.Ino), c.next.encode())
}

func (u *update) count(n *inode, sign int64) {
	if n.Kind != 0 && n.Kind != fs.Directory {
		u.Files += sign
	}
	if n.Kind == fs.Regular {
		u.Bytes += sign * n.Size
	}
}

func (u *update) putExtent(ctx context.Context, file fs.Ino, e extent) error {
	if e.length() == 0 {
		return nil
	}
	u.inUse[e.blob.pack] += e.length()
	return u.index.set(ctx, extentKey(file, e.To), e.encode())
}

// punch makes a range of a file a hole.
func (u *update) punch(ctx context.Context, file fs.Ino, hole fs.ByteRange) error {
	if hole.From >= hole.To {
		return nil
	}
	// An extent that starts within the hole ends within maxBlob of that.
	found, err := u.index.scan(ctx, extentKey(file, hole.From+1), extentKey(file, hole.To+maxBlob), math.MaxInt)
	if err != nil {
		return err
	}
	for _, r := range found {
		e, err := decodeExtent(r)
		if err != nil || e.From >= hole.To {
			return err
		}
		u.inUse[e.blob.pack] -= e.length()
		err = cmp.Or(u.index.set(ctx, r.key, nil), u.putExtent(ctx, file, e.within(0, hole.From)), u.putExtent(ctx, file, e.within(hole.To, e.To)))
		if err != nil {
			return err
		}
	}
	return nil
}

// A round is what is left to do for some pages of changes.
type round struct {
	// newInodes are read again when their turn comes, since their numbers take a hundredth of the memory.
	newInodes []fs.Ino
	edits     []record
	next      fs.ChangeCursor
	isLast    bool
}

// gatherRound copies the inodes that are not new, which come in order anyway.
func (u *update) gatherRound(ctx context.Context) (r round, _ error) {
	for r.next = *u.Cursor; !r.isLast && len(r.edits) < 2*u.limits.Round; {
		if err := u.clients.YieldToRush(ctx); err != nil {
			return r, err
		}
		page, err := u.changes.Next(ctx, r.next)
		if err != nil {
			return r, err
		}
		r.next, r.isLast = page.Next, page.End
		var changed []fs.InodeChange
		for _, c := range page.Inodes {
			if c.IsNew {
				r.newInodes = append(r.newInodes, c.Ino)
			} else {
				changed = append(changed, c)
			}
		}
		if err := u.copyInodes(ctx, changed); err != nil {
			return r, err
		}
		r.edits = appendEdits(r.edits, page.Names)
	}
	slices.Sort(r.newInodes)
	r.newInodes = slices.Compact(r.newInodes)
	sortRecords(r.edits)
	return r, nil
}

// applyRound enters each inode just before the names that lead to it, which lie in the same leaf.
func (u *update) applyRound(ctx context.Context, r round) error {
	for inos := range slices.Chunk(r.newInodes, u.limits.Batch) {
		changes, err := u.changes.AsNew(ctx, inos)
		if err == nil {
			err = u.copyInodes(ctx, changes)
		}
		if err != nil {
			return err
		}
		due, _ := slices.BinarySearchFunc(r.edits, inodeKey(inos[len(inos)-1]+1), func(e record, key string) int { return cmp.Compare(e.key, key) })
		if err := u.applyInBatches(ctx, r.edits[:due]); err != nil {
			return err
		}
		r.edits = r.edits[due:]
	}
	return u.applyInBatches(ctx, r.edits)
}

func appendEdits(edits []record, names []fs.NameChange) []record {
	for _, n := range names {
		entry := record{key: entryKey(n.Dir, n.Name)}
		if n.Before != 0 {
			edits = append(edits, loseName(n.Before, n.Dir, n.Name)...)
		}
		if n.After != 0 {
			entry.value = encodeNumber(uint64(n.After))
			edits = append(edits, record{nameKey(n.After, n.Dir, n.Name), present})
		}
		edits = append(edits, entry)
	}
	return edits
}

func (u *update) applyInBatches(ctx context.Context, sorted []record) error {
	for batch := range slices.Chunk(sorted, u.limits.Batch) {
		if err := u.apply(ctx, batch); err != nil {
			return err
		}
		if err := u.saveIfDue(ctx); err != nil {
			return err
		}
	}
	return nil
}

// loseName leaves the inode to removeOrphans, since a later page may give it another.
func loseName(ino, dir fs.Ino, name string) []record {
	return []record{{key: nameKey(ino, dir, name)}, {orphanKey(ino), present}}
}

func sortRecords(records []record) {
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.key, b.key) })
}

func keysOf(records []record) []string {
	keys := make([]string, len(records))
	for i, r := range records {
		keys[i] = r.key
	}
	return keys
}

// apply takes sorted edits.
func (u *update) apply(ctx context.Context, edits []record) error {
	if err := u.index.prefetch(ctx, keysOf(edits)); err != nil {
		return err
	}
	for _, e := range edits {
		if isNewName := e.key[:1] == inodes && kindOf(e.key) == nameRecord && e.value != nil; isNewName {
			if named, err := u.index.get(ctx, e.key[:inodeKeySize]); err != nil || named == nil {
				return cmp.Or(err, fmt.Errorf("%w: it lacks inode %#x, which its snapshot has", ErrDamaged, wordAt(e.key, 1)))
			}
		}
		if err := u.index.set(ctx, e.key, e.value); err != nil {
			return err
		}
	}
	return nil
}

// removeOrphans deletes the inodes that have no name left, and whatever only those lead to.
func (u *update) removeOrphans(ctx context.Context) error {
	for {
		batch, err := u.index.scan(ctx, orphans, after(orphans), u.limits.Batch)
		if err != nil || len(batch) == 0 {
			return err
		}
		keys := keysOf(batch)
		for i, key := range keys {
			keys[i] = inodes + key[1:]
		}
		if err := u.index.prefetch(ctx, keys); err != nil {
			return err
		}
		var edits []record
		for i := 0; i < len(keys) && len(edits) < u.limits.Batch; i++ {
			if edits, err = u.removeSomeOf(ctx, fs.Ino(wordAt(keys[i], 1)), edits); err != nil {
				return err
			}
		}
		sortRecords(edits)
		if err := u.apply(ctx, edits); err != nil {
			return err
		}
		if err := u.saveIfDue(ctx); err != nil {
			return err
		}
	}
}

// removeSomeOf deletes a batch of an orphan's records. It adds to edits what must follow for the inodes that those have named.
func (u *update) removeSomeOf(ctx context.Context, ino fs.Ino, edits []record) ([]record, error) {
	names, err := u.index.scan(ctx, kindKey(ino, nameRecord), kindKey(ino, nameRecord+1), 1)
	var found []record
	if err == nil && len(names) == 0 {
		found, err = u.index.scan(ctx, inodeKey(ino), inodeKey(ino+1), u.limits.Batch)
	}
	if err == nil && len(found) < u.limits.Batch {
		err = u.index.set(ctx, orphanKey(ino), nil)
	}
	for _, r := range found {
		if err != nil {
			break
		}
		switch kindOf(r.key) {
		case 0:
			var n inode
			n, err = decodeInode(r)
			u.count(&n, -1)
		case entryRecord:
			edits = append(edits, loseName(fs.Ino(decodeNumber(r.value)), ino, r.key[inodeKeySize+1:])...)
		case extentRecord:
			var e extent
			e, err = decodeExtent(r)
			u.inUse[e.blob.pack] -= e.length()
		}
		err = cmp.Or(err, u.index.set(ctx, r.key, nil))
	}
	return edits, err
}
