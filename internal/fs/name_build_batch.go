package fs

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// Concurrent transactions share their swaps, but each has a price in CPU, and a file takes two. So the small files that
// a Builder is making in one directory go in batches: one transaction for each leaf of their inodes, and then one for
// each leaf of their names. The order is that of a lone file, and so is what a kill leaves.
//
// A batch refuses nothing. A file that it has not named, for whatever reason, goes on by itself, and learns the reason then.
// See journal/design/import.md.

const (
	// maxBatchedRecords is the most that a file may have beside its inode.
	maxBatchedRecords = 4
	// maxNameBytes bounds the entries of one transaction, so that they fit in a leaf as intents too.
	maxNameBytes = 2400
	// entryOverhead is about what an entry takes beside its name.
	entryOverhead = 52
	// maxLeavesInFlight bounds the transactions that one batch has under way.
	maxLeavesInFlight = 256
)

// An unnamedFile has all its bytes stored.
type unnamedFile struct {
	name  schema.NameIn
	d     *Description
	draft *Draft
	// content is its inode, but for what the description and the directory give it.
	content schema.Inode

	// key is where its batch expects its entry to go.
	key []byte
	// failure is that of the work which has followed the commit of its name.
	failure error
}

// inodeIn returns the inode that a file gets in a directory.
func (b *Builder) inodeIn(dir *schema.Inode, file *unnamedFile) schema.Inode {
	d := file.d
	n := b.f.newFile(Caller{}, file.content, d.Mode, &slot{name: file.name.Name, parent: &dirChange{Inode: dir}})
	n.UID, n.GID, n.Atime, n.Mtime, n.Holes = d.UID, d.GID, d.Atime, d.Mtime, file.content.Holes
	return n
}

type fileBatch struct {
	files []*unnamedFile
	done  chan struct{}
}

// fileBatches has an entry for each directory in which a batch is under way. That is the next batch, or nil.
type fileBatches struct {
	mu   sync.Mutex
	next map[Ino]*fileBatch
}

// tryInBatch returns when the file's batch has ended.
func (b *Builder) tryInBatch(file *unnamedFile) {
	all, dir := &b.batches, file.name.Dir
	all.mu.Lock()
	next, isUnderWay := all.next[dir]
	if next == nil {
		next = &fileBatch{done: make(chan struct{})}
		all.next[dir] = next
	}
	next.files = append(next.files, file)
	all.mu.Unlock()
	if !isUnderWay {
		go b.runBatches(dir)
	}
	<-next.done
}

func (b *Builder) runBatches(dir Ino) {
	for next := b.batches.take(dir); next != nil; next = b.batches.take(dir) {
		b.runBatch(dir, next.files)
		close(next.done)
	}
}

// take returns nil if no file waits. The next to come must then begin the batches again.
func (all *fileBatches) take(dir Ino) *fileBatch {
	all.mu.Lock()
	defer all.mu.Unlock()
	next := all.next[dir]
	if all.next[dir] = nil; next == nil {
		delete(all.next, dir)
	}
	return next
}

func (b *Builder) runBatch(dir Ino, files []*unnamedFile) {
	parent, err := b.f.guessInode(b.ctx, dir)
	if err != nil || parent.Kind != Directory {
		return
	}
	for _, file := range files {
		file.key = b.f.guessEntryKey(&parent, file.name.Name)
	}
	byName := slices.SortedFunc(slices.Values(files), func(x, y *unnamedFile) int { return bytes.Compare(x.key, y.key) })
	// One transaction must not set a name twice.
	byName = slices.CompactFunc(byName, func(x, y *unnamedFile) bool { return x.name == y.name })
	var preparing sync.WaitGroup
	if namesThatFit(byName) < len(byName) {
		preparing.Go(func() { b.prepareDirectory(&parent, byName) })
	}
	slices.SortFunc(files, func(x, y *unnamedFile) int { return cmp.Compare(x.draft.ino, y.draft.ino) })
	inTransactions(b.byLeaf(files, (*unnamedFile).inodeKey), func(some []*unnamedFile) { b.writeInodes(&parent, some) })
	preparing.Wait()
	inTransactions(b.byLeaf(byName, (*unnamedFile).entryKey), b.writeNames)
}

func (file *unnamedFile) inodeKey() []byte { return file.draft.ino.Key() }
func (file *unnamedFile) entryKey() []byte { return file.key }

// prepareDirectory is for names that take several transactions. Those would otherwise wait for each other at the
// directory's inode, and for one split of its leaves after another. It costs only speed if it fails.
func (b *Builder) prepareDirectory(dir *schema.Inode, byName []*unnamedFile) {
	if !dir.Spares(b.f.now()+schema.BusyMargin, 0) {
		_ = b.f.makeBusy(txn.WithoutRequest(b.ctx), dir.Ino, false)
	}
	if b.f.tight.Load() { // The reserve of metadata is for deletes.
		return
	}
	_ = parallel.Each(b.byLeaf(byName, (*unnamedFile).entryKey), maxLeavesInFlight, func(files []*unnamedFile) error {
		var cuts [][]byte
		each := namesThatFit(files)
		for at := each; at+each <= len(files); at += each {
			cuts = append(cuts, files[at].key)
		}
		return b.f.db.Cut(b.ctx, cuts...)
	})
}

// byLeaf divides files, which are in the order of their keys, into those that probably share a leaf.
func (b *Builder) byLeaf(files []*unnamedFile, keyOf func(*unnamedFile) []byte) (leaves [][]*unnamedFile) {
	keys := make([][]byte, len(files))
	for i, file := range files {
		keys[i] = keyOf(file)
	}
	for from, to := range b.f.db.Runs(keys) {
		leaves = append(leaves, files[from:to])
	}
	return leaves
}

// inTransactions calls do side by side with the files of each leaf, as many at a time as one transaction may name.
func inTransactions(leaves [][]*unnamedFile, do func([]*unnamedFile)) {
	var runs [][]*unnamedFile
	for _, rest := range leaves {
		for len(rest) > 0 {
			count := namesThatFit(rest)
			runs, rest = append(runs, rest[:count]), rest[count:]
		}
	}
	if len(runs) == 1 {
		do(runs[0])
		return
	}
	_ = parallel.Each(runs, maxLeavesInFlight, func(run []*unnamedFile) error {
		do(run)
		return nil
	})
}

func namesThatFit(files []*unnamedFile) int {
	size := 0
	for i, file := range files {
		if size += len(file.name.Name) + entryOverhead; size > maxNameBytes {
			return i
		}
	}
	return len(files)
}

func (b *Builder) writeInodes(dir *schema.Inode, files []*unnamedFile) {
	var admitted []*pendingInode
	for _, file := range files {
		if pending := &file.draft.pendingInode; b.f.admitPending(b.ctx, pending, b.inodeIn(dir, file)) == nil {
			admitted = append(admitted, pending)
		}
	}
	_ = b.f.putPending(b.ctx, admitted...) // Each keeps the failure.
}

// writeNames takes one transaction, unless the files' leaf has been split.
func (b *Builder) writeNames(files []*unnamedFile) {
	for len(files) > 0 {
		var named []*unnamedFile
		var rest []*unnamedFile
		m := b.newMutation()
		err := m.run(func() (err error) {
			named, rest, err = b.setNames(m, files)
			return err
		})
		if !m.isCommitted {
			return
		}
		for _, file := range named {
			file.draft.named, file.failure = true, err
		}
		files = rest
	}
}

// setNames goes as far as the files share a leaf with the first. It passes over those that must go on by themselves.
func (b *Builder) setNames(m *mutation, files []*unnamedFile) (named, rest []*unnamedFile, _ error) {
	first, err := m.openToAdd(files[0].name.Dir, files[0].name.Name)
	if err != nil {
		return nil, nil, err
	}
	for i, file := range files {
		s := first
		if i > 0 {
			if !m.Together(first.key, file.key) {
				return named, files[i:], nil
			}
			s = m.openBeside(first, file.name.Name)
		}
		if n := b.inodeIn(s.parent.Inode, file); s.Ino == 0 && file.draft.isWrittenAs(&n) {
			m.setName(s, schema.Entry{Link: n.Link()})
			named = append(named, file)
		}
	}
	return named, nil, nil
}

// guessInode returns some past value of an inode that ought to exist.
func (f *FS) guessInode(ctx context.Context, ino Ino) (n schema.Inode, _ error) {
	err := f.run(ctx, func(tx *txn.Tx) error {
		n = schema.DecodeInode(ino, tx.PeekExisting(ino.Key()))
		return nil
	})
	return n, err
}

// guessEntryKey returns where a new name would go.
func (f *FS) guessEntryKey(dir *schema.Inode, name string) []byte {
	if dir.Layout == schema.Wide {
		return dir.Ino.LaneKey(f.laneOfName(name), name)
	}
	return dir.Ino.HomeKey(f.laneOfName(name), name)
}
