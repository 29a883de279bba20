// Package worklist tells upkeep where in the tree there will be garbage, and when, so that it need not
// wait for the sweep of all pages.
//
// The list is only a hint. Its visitor judges what it finds by the sweep's own rules, so an item too
// many frees nothing wrongly. An item that is lost leaves its garbage to the sweep.
//
// A session gathers keys in memory, and saves them every few seconds as one span for each leaf. No
// request waits for that. All that falls due in one Period goes to one session. So a leaf that
// eighty front-ends have changed is read once.
package worklist

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	// Period is the step in which items fall due, and how often a session should call Save and Visit.
	Period = 10 * time.Second
	// maxUnsaved bounds the keys in memory. Any more are dropped.
	maxUnsaved = 1 << 19
)

// A Span is the keys from First to Last, both included.
type Span struct{ First, Last []byte }

// A period is a time, counted in Periods since 1970.
type period uint64

func periodOf(t time.Time) period { return period(t.Unix() / int64(Period/time.Second)) }

// A List is one session's access to the cluster's work list.
type List struct {
	session *cluster.Session
	db      *txn.DB
	// delay is the least time from the saving of a key until it is due.
	delay   time.Duration
	serials atomic.Uint64

	mu      sync.Mutex
	unsaved map[period][][]byte
	count   int
}

// Open returns the list. No key falls due sooner than delay after it was added.
func Open(s *cluster.Session, db *txn.DB, delay time.Duration) *List {
	db.Expect(keyspace.WorkList, checkItem)
	db.Declare(keyspace.WorkList, txn.Region{
		Boundaries: func() [][]byte {
			if !s.Owns(uint64(keyspace.WorkList)) {
				return nil
			}
			return [][]byte{{keyspace.WorkList}}
		},
		Keeps: func(_ *cluster.Map, low []byte) bool { return len(low) == 1 },
	})
	return &List{session: s, db: db, delay: delay, unsaved: map[period][][]byte{}}
}

// Add asks for a visit to a key's leaf, once the list's delay has passed. It does not block.
func (l *List) Add(key []byte) { l.add(0, bytes.Clone(key)) }

// AddAt is Add for a visit that must not come before a given time either.
func (l *List) AddAt(key []byte, due time.Time) { l.add(periodOf(due)+1, bytes.Clone(key)) }

func (l *List) add(due period, keys ...[]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count < maxUnsaved {
		l.unsaved[due] = append(l.unsaved[due], keys...)
		l.count += len(keys)
	}
}

// take empties the memory.
func (l *List) take() map[period][][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := l.unsaved
	l.unsaved, l.count = map[period][][]byte{}, 0
	return taken
}

// Save makes durable what has been added. What it cannot save stays for the next call.
func (l *List) Save(ctx context.Context) (err error) {
	taken := l.take()
	if !l.db.Has(cluster.WorkLists) {
		return nil
	}
	soonest := periodOf(l.session.Now().Add(l.delay)) + 1
	for _, due := range slices.Sorted(maps.Keys(taken)) {
		if err == nil {
			err = l.saveKeys(ctx, max(due, soonest), taken[due])
		}
		if err != nil {
			l.add(due, taken[due]...)
		}
	}
	return err
}

func (l *List) saveKeys(ctx context.Context, due period, keys [][]byte) error {
	for spans := l.spansOf(ctx, keys); len(spans) > 0; {
		var value []byte
		value, spans = encodeSpans(spans)
		if err := l.put(ctx, itemKey(due, l.session.ID(), l.serials.Add(1)), value); err != nil {
			return err
		}
	}
	return nil
}

// spansOf returns a span for each leaf. One key would not do, since the leaf may be split before its visit.
func (l *List) spansOf(ctx context.Context, keys [][]byte) (spans []Span) {
	slices.SortFunc(keys, bytes.Compare)
	var endOfLeaf []byte
	for _, key := range keys {
		if bytes.Compare(key, endOfLeaf) < 0 {
			spans[len(spans)-1].Last = key
			continue
		}
		spans = append(spans, Span{key, key})
		endOfLeaf = l.db.GuessEndOfLeaf(ctx, key)
	}
	return spans
}

// SaveForEviction asks for a visit to a few spans once the session has ended, in place of those that it last gave.
func (l *List) SaveForEviction(ctx context.Context, spans ...Span) error {
	value, _ := encodeSpans(spans)
	return l.put(ctx, itemKey(atEviction, l.session.ID(), 0), value)
}

func (l *List) put(ctx context.Context, key, value []byte) error {
	return l.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Put(key, value)
		return nil
	})
}
