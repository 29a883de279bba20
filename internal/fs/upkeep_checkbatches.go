package fs

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	inodesPerBatch = 4096
	// maxBatches is a prime, so that the sessions' ranges of numbers spread over them all.
	maxBatches = 4194301
	// maxExactRecords bounds the inodes and names that one further scan keeps tallies for.
	maxExactRecords = 4 << 20
)

type batchID uint32

func batchIDOf(ino Ino) batchID { return batchID(ino / inodesPerBatch % maxBatches) }

type batch struct {
	sum     uint64
	records int64
	counts  Counts // of its files, if it is not in doubt
	isOdd   bool
}

func (b *batch) isInDoubt() bool { return b.isOdd || b.sum != 0 }

type batches map[batchID]*batch

func (all batches) of(ino Ino) *batch {
	id := batchIDOf(ino)
	if all[id] == nil {
		all[id] = new(batch)
	}
	return all[id]
}

// inDoubt returns the batches that are in doubt, in sets that each fit in memory.
func (all batches) inDoubt() (sets []map[batchID]bool) {
	var records int64
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if !all[id].isInDoubt() {
			continue
		}
		if sets == nil || records+all[id].records > maxExactRecords {
			sets, records = append(sets, map[batchID]bool{}), 0
		}
		sets[len(sets)-1][id] = true
		records += all[id].records
	}
	return sets
}

var nameSeed = maphash.MakeSeed()

// nameHash covers all that a file and its name must agree on.
func nameHash(ino Ino, kind Kind, project Ino) uint64 {
	return maphash.Comparable(nameSeed, [3]uint64{uint64(ino), uint64(kind), uint64(project)})
}

// sumInode is step 1, once all of a file's records have been read.
func (c *Census) sumInode(ino Ino, t tally) {
	if t.flags&(schema.Removed|schema.IsDropBox|schema.IsUpload|schema.IsPart) == 0 {
		t.names, t.namedKind = t.links, t.kind
	}
	b := c.batches.of(ino)
	b.records++
	b.sum += uint64(t.names) * nameHash(ino, t.kind, t.project)
	b.sum += uint64(t.keptNames) * keptNameHash(ino)
	t.namesInTrash = t.keptNames
	if c.judge(ino, &t, &tally{kind: Directory, project: t.project}, &b.counts).Fault != "" {
		b.isOdd = true
	}
}

// sumName is step 2.
func (c *Census) sumName(dir *tally, ino Ino, kind Kind) {
	b := c.batches.of(ino)
	b.records++
	b.sum -= nameHash(ino, kind, dir.project)
	if !dir.canHoldNames() {
		b.isOdd = true
	}
}

func keptNameHash(file Ino) uint64 { return maphash.Comparable(nameSeed, file) }

// sumKeptName is step 2 for a name in the trash.
func (c *Census) sumKeptName(file Ino) {
	b := c.batches.of(file)
	b.records++
	b.sum -= keptNameHash(file)
}

// FindNames prepares a census for calls of Path with the given inodes. That may take a scan.
func (f *FS) FindNames(ctx context.Context, c *Census, inodes []Ino, progress func()) error {
	wanted := map[Ino]bool{}
	for _, ino := range inodes {
		for ino != 0 && ino != Root && !wanted[ino] && c.tally(ino).dir == 0 {
			wanted[ino] = true
			progress()
			value, err := f.db.Get(ctx, ino.Key())
			if err != nil && !errors.Is(err, txn.ErrDamaged) && !errors.Is(err, txn.ErrMalformed) {
				return err
			}
			// A part, or a finished upload, goes by the name of its object.
			if n := schema.DecodeInode(ino, value); n.Is(schema.IsPart | schema.Completed) {
				c.tally(ino).flags, c.tally(ino).parent = n.Flags, n.Parent
				ino = n.Parent
			} else if !n.Exists() { // A clone's source goes by the clone's name, as a part does.
				pins, err := f.pinsOn(ctx, ino)
				if err != nil {
					return err
				}
				if len(pins) > 0 {
					clone := pins[0].Clone
					c.tally(ino).flags, c.tally(ino).parent = schema.IsPart, clone
					ino = clone
				}
			} else if n.Is(schema.IsUpload) {
				if err := f.findUploadsName(ctx, c, n); err != nil {
					return err
				}
			} else if n.Is(schema.Trashed | schema.Lingering) { // It has no entry. In the trash, it remembers its name itself.
				t := c.tally(ino)
				t.flags, t.parent, t.name = n.Flags, n.Parent, string(n.Name)
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	err := f.salvageNamespace(ctx, func(key, value []byte) bool {
		progress()
		if dir, kind, _ := schema.ParseKey(key); kind == schema.EntryRecord {
			if child, _ := schema.DecodeTarget(value); wanted[child] {
				c.tally(child).dir, c.tally(child).name = dir, schema.KeyName(key)
			}
		} else if kind == 0 {
			c.noteKeptName(schema.DecodeInode(dir, value), wanted)
		}
		return true
	}, func([]byte, error) {}) // The census has reported what is lost.
	if err != nil {
		return err
	}
	return f.findFormerNames(ctx, c, wanted)
}

// noteKeptName has a wanted file that is nameless go by a name in the trash.
func (c *Census) noteKeptName(kept schema.Inode, wanted map[Ino]bool) {
	if !wanted[kept.StandsFor] {
		return
	}
	if t := c.tally(kept.StandsFor); t.flags&schema.Nameless != 0 {
		t.parent, t.name = kept.Parent, string(kept.Name)
	}
}

// findUploadsName has an unfinished upload go by its bucket and its key.
func (f *FS) findUploadsName(ctx context.Context, c *Census, n schema.Inode) error {
	value, err := f.db.Get(ctx, uploadKeyOf(&n))
	if err != nil && !errors.Is(err, txn.ErrDamaged) && !errors.Is(err, txn.ErrMalformed) {
		return err
	}
	if value != nil {
		c.tally(n.Ino).parent = n.Parent
		c.uploads[n.Ino] = decodeUpload(uploadKeyOf(&n), value)
	}
	return nil
}

func (f *FS) salvageNamespace(ctx context.Context, visit txn.Visitor, lost func(from []byte, err error)) error {
	for _, prefix := range [][]byte{{keyspace.Inodes}, {keyspace.Lanes}} {
		if err := f.db.Salvage(ctx, prefix, keyspace.End(prefix), visit, lost); err != nil {
			return err
		}
	}
	return nil
}

func (f *FS) takeCensus(ctx context.Context, progress func()) (*Census, error) {
	c, err := f.scanNamespace(ctx, nil, progress)
	if err != nil {
		return nil, err
	}
	for ino, t := range c.inodes {
		if t.kind != Directory { // It has entries, or is named as a directory.
			c.batches.of(ino).isOdd = true
		}
	}
	c.judgeAll(c, func(ino Ino) bool { return !c.batches.of(ino).isInDoubt() })
	for _, b := range c.batches {
		if !b.isInDoubt() {
			c.Files += b.counts.Files
			c.Garbage += b.counts.Garbage
		}
	}
	for _, set := range c.batches.inDoubt() {
		exact, err := f.scanNamespace(ctx, set, progress)
		if err != nil {
			return nil, err
		}
		c.judgeAll(exact, exact.isExact)
		c.addNewLosses(exact.Problems)
	}
	c.batches = nil
	slices.SortFunc(c.Problems, func(a, b Problem) int { return cmp.Compare(a.Ino, b.Ino) })
	return c, nil
}

// judgeAll adds to c the verdicts on some of the tallies of a scan.
func (c *Census) judgeAll(scan *Census, isWanted func(Ino) bool) {
	scan.findLoops()
	scan.doubtSubdirs()
	for ino, t := range scan.inodes {
		if !isWanted(ino) {
			continue
		}
		if p := scan.judge(ino, t, scan.inodes[t.dir], &c.Counts); p.Fault != "" {
			p.Ino, p.ctime = ino, t.ctime
			c.Problems = append(c.Problems, p)
			c.inodes[ino] = t // for its path
		}
	}
}

// addNewLosses takes in the records that a further scan could not read. Its verdicts may rest on those.
func (c *Census) addNewLosses(problems []Problem) {
	known := map[Problem]bool{}
	for _, p := range c.Problems {
		known[p] = true
	}
	for _, p := range problems {
		if (p.Fault == LostRecords || p.Fault == BadRecord) && !known[p] {
			c.Problems = append(c.Problems, p)
		}
	}
}
