package main

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"
)

// prepareHeap readies the heap of a process that makes garbage quickly.
func prepareHeap(headroom, mostHeadroom uint64) {
	preferHugePages(2 * headroom)
	pacer{headroom, mostHeadroom}.pace()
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

// A pacer lets the heap grow by some headroom, or by a quarter if that is more,
// between collections. Go's default of doubling collects constantly while the
// heap is small, and is wasteful once it is large. A memory limit would cure
// both, but collects without pause when the live heap outgrows it.
//
// Each collection scans the stack of every request in flight. So the headroom grows
// with the stacks, or a request would cost the more, the more others were waiting.
type pacer struct{ leastHeadroom, mostHeadroom uint64 }

func (p pacer) pace() {
	if os.Getenv("GOGC") != "" {
		return
	}
	const smallestHeap, leastPercent, headroomPerStackByte = 4 << 20, 25, 8
	found := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(found)
	live, stacks := found[0].Value.Uint64(), found[1].Value.Uint64()
	headroom := min(max(p.leastHeadroom, headroomPerStackByte*stacks), p.mostHeadroom)
	debug.SetGCPercent(int(max(100*headroom/max(live, smallestHeap), leastPercent)))
	// This garbage calls back after the next collection.
	runtime.AddCleanup(new(*byte), pacer.pace, p)
}
