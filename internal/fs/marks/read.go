package marks

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// A live session narrows its marks just after a snapshot. A reader waits up to narrowingPatience for that, to read less.
const (
	narrowingPatience = 500 * time.Millisecond
	narrowingPoll     = 20 * time.Millisecond
)

// Between returns spans, in order and apart, outside which no record of a project differs between two
// cuts. The earlier must be that of a marked snapshot, which must still exist when Between has returned.
func (k *Marker) Between(ctx context.Context, project schema.Ino, earlier, later uint64) ([]Span, error) {
	due := make([]cluster.SessionID, shards)
	for i := range due {
		due[i] = cluster.SessionID(i)
	}
	var mu sync.Mutex
	var spans []Span
	deadline := time.Now().Add(narrowingPatience)
	err := parallel.Each(due, shards, func(shard cluster.SessionID) error {
		for {
			found, willNarrow, err := k.readShard(ctx, shard, project, earlier, later)
			if err != nil || !willNarrow || time.Now().After(deadline) {
				mu.Lock()
				defer mu.Unlock()
				spans = append(spans, found...)
				return err
			}
			if err := pace.Sleep(ctx, narrowingPoll); err != nil {
				return err
			}
		}
	})
	return Merge(spans), err
}

func (k *Marker) readShard(ctx context.Context, shard cluster.SessionID, project schema.Ino, earlier, later uint64) (spans []Span, willNarrow bool, _ error) {
	err := k.db.Scan(ctx, shardKey(shard).Word(earlier), shardKey(shard).Word(later), func(key, value []byte) bool {
		if m, _ := decode(key, value); m.concerns(project) { // The DB has checked its format.
			spans = append(spans, m.spans...)
			willNarrow = willNarrow || (m.isOpen && !k.session.Map().Evicted(m.session))
		}
		return true
	})
	return Merge(spans), willNarrow, err
}

// Needless returns the keys of the marks, among some records of any kind, that no diff will read.
// A snapshot that it does not find has a later cut than any of them.
func (k *Marker) Needless(ctx context.Context, records []txn.Record) (keys [][]byte, _ error) {
	records = slices.DeleteFunc(slices.Clone(records), func(r txn.Record) bool { return r.Key[0] != keyspace.ChangeMarks })
	if len(records) == 0 {
		return nil, nil
	}
	snapshots, err := k.snapshots(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range records {
		m, _ := decode(r.Key, r.Value)
		needs := func(s schema.Snapshot) bool { return s.IsMarked && s.Cut <= m.since && m.concerns(s.Project) }
		if !slices.ContainsFunc(snapshots, needs) {
			keys = append(keys, r.Key)
		}
	}
	return keys, nil
}
