package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// paceCollector lets the heap grow by headroom, or by a quarter if that is more,
// between collections. Go's default of doubling collects constantly while the
// heap is small, and is wasteful once it is large. A memory limit would cure
// both, but collects without pause when the live heap outgrows it.
func paceCollector(headroom uint64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const smallestHeap, leastPercent = 4 << 20, 25
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(int(max(100*headroom/max(live[0].Value.Uint64(), smallestHeap), leastPercent)))
	// This garbage calls back after the next collection.
	runtime.AddCleanup(new(*byte), paceCollector, headroom)
}
