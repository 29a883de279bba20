package stripe

import (
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
)

// A stripe is stored when its last strip is. If the next stripes waited for that, every link
// would run at the pace of whichever is slowest at the moment. A deep pipeline would cure
// that, but when all links are slow it only makes every write late.
//
// So the pipeline is paced by the quickest links. A stripe becomes a straggler when they are
// long done with it, and then stops counting as in flight, here and at the gate of writes. The
// slow links build up a backlog, which they work off when their luck changes. One that stays
// slow is given a rest: see load.go. No write is acked any sooner than its last strip.
const (
	// The quickest links are those of one strip in quickOneIn.
	quickOneIn = 8
	// The others get as long again as those took, and at least minStraggle.
	minStraggle = 20 * time.Millisecond
)

// OnStragglers has report told whenever the bytes of clients' stragglers change. It must not call the store.
func (s *Store) OnStragglers(report func(bytes int)) {
	s.large.mu.Lock()
	defer s.large.mu.Unlock()
	s.large.stragglers.report = report
}

// stragglers counts those of an appender, whose mutex guards it.
type stragglers struct {
	count, bytes int
	report       func(bytes int) // or nil
}

func (s *stragglers) add(count, bytes int) {
	s.count += count
	s.bytes += bytes
	if s.report != nil {
		s.report(s.bytes)
	}
}

// watchForStraggling is called just before the writes of a stripe are sent.
func (a *appender) watchForStraggling(b *batch, writes []cluster.Op) {
	sent := time.Now()
	quick := int32(divideUp(len(writes), quickOneIn))
	var ended atomic.Int32
	onEnd := func() {
		if ended.Add(1) == quick {
			time.AfterFunc(max(time.Since(sent), minStraggle), func() { a.noteStraggler(b) })
		}
	}
	for i := range writes {
		writes[i].OnEnd = onEnd
	}
}

func (a *appender) noteStraggler(b *batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if b.hasEnded {
		return
	}
	b.isStraggler = true
	stragglingStripes.Inc()
	a.stragglers.add(1, b.bytes)
	a.dispatch()
}

// end is called for every stripe.
func (s *stragglers) end(b *batch) {
	b.hasEnded = true
	if b.isStraggler {
		s.add(-1, -b.bytes)
	}
}
