package tcp

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/fabric"
)

// unconnectedLink never dials, so long as nothing is enqueued.
func unconnectedLink() *link { return New(Options{}).Dial([]string{"first", "second"}).(*link) }

func bulkRead(bytes int, isSample bool) call {
	return call{op: &fabric.Op{Space: fabric.Bulk, IsSample: isSample}, bulkBytes: bytes}
}

// spreadReads keeps reads outstanding for a time, and counts those that each server got.
func spreadReads(l *link, bytes int, takes [2]time.Duration, duration time.Duration) (counts *[2]atomic.Int64) {
	counts = new([2]atomic.Int64)
	end := time.Now().Add(duration)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			for time.Now().Before(end) {
				c := bulkRead(bytes, false)
				kind, server := l.choose(c)
				load := &l.paths[server].Load().lanes[kind].load
				load.begin(&c)
				time.Sleep(takes[server])
				load.end(&c)
				counts[server].Add(1)
			}
		})
	}
	readers.Wait()
	return counts
}

func TestACrawlingServerIsSeldomTriedUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, crawl = 5 * time.Millisecond, 500 * time.Millisecond
		l := unconnectedLink()
		l.favourite.Store(0)
		for _, bytes := range []int{maxBatchedRead / 2, 1 << 20} {
			// By its backlog alone, it would be kept busy, with 40 or more.
			if got := spreadReads(l, bytes, [2]time.Duration{crawl, quick}, 20*time.Second)[0].Load(); got > 12 {
				t.Errorf("it got %d reads of %d bytes", got, bytes)
			}
		}
		counts := spreadReads(l, 1<<20, [2]time.Duration{quick, quick}, 30*time.Second)
		if counts[0].Load() < counts[1].Load()/3 {
			t.Errorf("afterwards it got %d reads, and the other %d", counts[0].Load(), counts[1].Load())
		}
	})
}

func TestOnlyABoundedBacklogOfSamplesHasPriority(t *testing.T) {
	const sampleBytes = 128 << 10
	l := unconnectedLink()
	bytesByLane := map[laneKind]int{}
	for range 100 {
		c := bulkRead(sampleBytes, true)
		kind, server := l.choose(c)
		l.paths[server].Load().lanes[kind].load.begin(&c)
		bytesByLane[kind] += sampleBytes
	}
	if bytesByLane[sampleLane] != maxSampleBytes {
		t.Errorf("the lanes got %v", bytesByLane)
	}
}
