package worklist

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/cluster"
	"shoal/internal/parallel"
)

const (
	// MaxVisits bounds the leaves that a session visits at once.
	MaxVisits = 16
	// maxItemsAtOnce bounds the items whose spans are in memory.
	maxItemsAtOnce = 1024
	// maxOverdue bounds the list of a cluster that cannot keep up. The sweep has been everywhere by then.
	maxOverdue = period(48 * time.Hour / Period)
)

var visitsTotal = promauto.NewCounter(prometheus.CounterOpts{
	Namespace: "shoal", Subsystem: "worklist", Name: "visits_total", Help: "Leaves swept because a change had left garbage there.",
})

// A Visitor clears the garbage out of the leaf that covers a key, and returns the least key above that leaf. m is a sealed map.
type Visitor func(m *cluster.Map, key []byte) (end []byte, _ error)

// A batch is some items that are visited together.
type batch struct {
	keys  [][]byte
	spans []Span
}

func (b *batch) add(key, value []byte) (hasRoom bool) {
	spans, _ := decodeSpans(value) // checkItem has seen it.
	b.keys = append(b.keys, key)
	b.spans = append(b.spans, spans...)
	return len(b.keys) < maxItemsAtOnce
}

// Visit visits the session's share of what is due, and takes that off the list. A leaf that fails is not tried again.
func (l *List) Visit(ctx context.Context, visit Visitor) error {
	for {
		b, err := l.nextBatch(ctx)
		if err == nil && b.keys != nil {
			err = l.visitBatch(ctx, b, visit)
		}
		if err != nil || b.keys == nil {
			return err
		}
	}
}

// nextBatch returns the session's items that are for evictions, or else those of its earliest period.
func (l *List) nextBatch(ctx context.Context) (b batch, _ error) {
	view := l.db.View(ctx)
	err := view.Scan(periodStart(atEviction), periodStart(atEviction+1), func(key, value []byte) bool {
		_, s := parseItemKey(key)
		isDue := l.session.Map().Evicted(s) && l.session.Owns(uint64(s))
		return !isDue || b.add(key, value)
	})
	now := periodOf(l.session.Now())
	for from := atEviction + 1; err == nil && b.keys == nil && from <= now; {
		first := now + 1
		err = view.Scan(periodStart(from), periodStart(now+1), func(key, value []byte) bool {
			due, _ := parseItemKey(key)
			first = min(first, due)
			return due == first && l.session.Owns(uint64(due)) && b.add(key, value)
		})
		if first+maxOverdue < now {
			b.spans = nil
		}
		from = first + 1
	}
	return b, err
}

func (l *List) visitBatch(ctx context.Context, b batch, visit Visitor) error {
	m, err := l.session.Seal(ctx)
	if err != nil {
		return err
	}
	slices.SortFunc(b.spans, func(x, y Span) int { return bytes.Compare(x.First, y.First) })
	runs := slices.Collect(slices.Chunk(b.spans, max(MaxVisits, len(b.spans)/MaxVisits+1)))
	failure := parallel.Each(runs, MaxVisits, func(run []Span) error { return visitRun(m, run, visit) })
	for _, key := range b.keys {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		if err := l.put(ctx, key, nil); err != nil {
			return err
		}
	}
	// The list's own leaves are merged as they empty.
	return cmp.Or(failure, visitRun(m, []Span{{b.keys[0], b.keys[len(b.keys)-1]}}, visit))
}

// visitRun visits each leaf of some spans once. They are in the order of their first keys.
func visitRun(m *cluster.Map, spans []Span, visit Visitor) (failure error) {
	var next []byte
	for _, s := range spans {
		if bytes.Compare(next, s.First) < 0 {
			next = s.First
		}
		for bytes.Compare(next, s.Last) <= 0 {
			visitsTotal.Inc()
			end, err := visit(m, next)
			if err != nil {
				failure = err
				break
			}
			next = end
		}
	}
	return failure
}
