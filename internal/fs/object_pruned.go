package fs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// An implied directory goes with its last key, and takes the stamps of its keys out of their paths.
// A put that was held up must still meet those, or it would bring back a key that was deleted later.
//
// A replacing stamp on the directory's name would do. But that would also refuse every put of
// another key that is being served at that moment. So the name gets only a merged stamp, and a
// record beside the parent says which directories have lately been pruned there. Their tombstones and dead
// ends stay for as long as any stamp does. A request that may be older follows its key through those too.
//
// The record is stored as the id of a request is, and swept as one.
//
//	key:   | Inodes | parent | 'a' | hash of the name and a slash |
//	value: an entry with an op for each directory, which has its number and when it was pruned.
//	       Its Spilled is when the last was pruned that has had to make room.

// maxPrunedDirs bounds the directories in one record. Beyond it the oldest is dropped, and
// requests that are older still are refused. If even that one is new, the name gets a replacing stamp.
const maxPrunedDirs = 16

// prunedMargin is how much later than its pruning a stamp in a directory may seem to be. It allows
// for the clock of the stamp's writer, and for those that a request doubts after a pause.
const prunedMargin = Time(5 * cluster.MaxClockSkew)

func (f *FS) prunedKey(parent Ino, name string) []byte {
	return parent.Numbered(schema.OpRecord, f.cookie(name+"/"))
}

// pruneName is setName for the tombstone of a name that a delete prunes.
func (m *mutation) pruneName(s *slot, tombstone schema.Entry) error {
	if !m.mayKeepPruned(s) {
		m.setName(s, tombstone)
		return nil
	}
	key, now := m.f.prunedKey(s.dir, s.name), m.f.now()
	record := schema.DecodeEntry(m.Get(key))
	record.Written = max(now, record.Written+1)
	record.Ops = slices.DeleteFunc(record.Ops, func(o schema.Op) bool { return schema.Forgotten(o.At, now) })
	if len(record.Ops) == maxPrunedDirs {
		if record.Ops[0].At+2*prunedMargin > now {
			m.setName(s, tombstone)
			return nil
		}
		record.Spilled, record.Ops = record.Ops[0].At, record.Ops[1:]
	}
	if m.Overtakes(m.Request(), s.key) {
		return ErrTooOld
	}
	record.Ops = append(record.Ops, schema.Op{At: record.Written, Ino: s.Ino})
	value := record.Encode()
	m.Rewrite(key, func([]byte) ([]byte, error) { return value, nil })
	m.mergeName(s, tombstone)
	return nil
}

func (m *mutation) mayKeepPruned(s *slot) bool {
	f := m.f
	if s.Kind != Directory || s.isWanted || m.Request() == nil || f.tight.Load() {
		return false
	}
	// The stamp of the directory's own key goes with its inode.
	dir := schema.DecodeInode(s.Ino, m.Get(s.Ino.Key()))
	hasOnlyHeldKeys := dir.Is(schema.Implied) && dir.MarkedAt == 0
	return hasOnlyHeldKeys && timeOf(m.Request().Latest()) <= f.now()+Time(cluster.MaxClockSkew)
}

// meetPruned makes tx meet the stamps that a key has in the directories which its path has lately led through.
// The path goes on from parent, where its next name has the entry e.
func (f *FS) meetPruned(ctx context.Context, tx *txn.Tx, parent Ino, e schema.Entry, rest path) error {
	if tx.Request() == nil || !mayHideLaterStamps(tx.Request(), e.Written) {
		return nil
	}
	key := f.prunedKey(parent, rest.dirs[0])
	record := tx.Peek(key)
	tx.Watch(key, func(value []byte) bool { return bytes.Equal(value, record) })
	return f.meetStampsInPruned(ctx, record, rest.from(1))
}

func mayHideLaterStamps(r *txn.Request, prunedAt Time) bool {
	return prunedAt+prunedMargin > timeOf(r.Cutoff())
}

// meetStampsInPruned follows the rest of a path through the directories of a record. Nothing
// changes in those any more, so plain reads will do.
func (f *FS) meetStampsInPruned(ctx context.Context, record []byte, rest path) (err error) {
	e := schema.DecodeEntry(record)
	if mayHideLaterStamps(txn.RequestOf(ctx), e.Spilled) {
		return ErrTooOld
	}
	for _, pruned := range e.Ops {
		if err == nil && mayHideLaterStamps(txn.RequestOf(ctx), pruned.At) {
			// A put starts again after each directory that it makes.
			look := fmt.Sprintf("%d %q %q", pruned.Ino, rest.dirs, rest.name)
			err = txn.RequestOf(ctx).LookOnce(look, func() error { return f.meetStampsIn(ctx, pruned.Ino, rest) })
		}
	}
	return err
}

func (f *FS) meetStampsIn(ctx context.Context, dir Ino, rest path) error {
	// A scan meets the stamps that a replacement would.
	meetAll := func(key []byte) error {
		return f.db.Scan(ctx, key, append(slices.Clip(key), 0), func(_, _ []byte) bool { return true })
	}
	if len(rest.dirs) == 0 {
		keys := f.bothKeys(dir, rest.name)
		return cmp.Or(meetAll(keys[0]), meetAll(keys[1]))
	}
	for _, key := range f.bothKeys(dir, rest.dirs[0]) {
		if _, err := f.db.Get(ctx, key); err != nil {
			return err
		}
	}
	record, err := f.db.Get(ctx, f.prunedKey(dir, rest.dirs[0]))
	return cmp.Or(err, meetAll(f.deadEndIn(dir, rest)), f.meetStampsInPruned(ctx, record, rest.from(1)))
}
