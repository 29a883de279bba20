package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

// prepareHeap readies the heap of a process that makes garbage quickly.
func prepareHeap(headroom uint64) {
	preferHugePages(2 * headroom)
	paceCollector(headroom)
}

// preferHugePages asks for them under the start of the heap, which the allocator
// uses first. Garbage is spread over all the headroom, and on a virtual machine
// each of its small pages costs two walks of page tables. Beyond the start, huge
// pages would only make half-used buffers wholly resident.
func preferHugePages(bytes uint64) {
	start := make([]byte, bytes) // never touched
	unix.Madvise(start, unix.MADV_HUGEPAGE)
	runtime.GC()
}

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
