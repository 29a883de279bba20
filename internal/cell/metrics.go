package cell

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	readsTotal        = counter("reads_total", "Reads of a cell, each shared by any number of requests.")
	oneCopyTotal      = counter("one_copy_reads_total", "Reads that took the word of one copy.")
	notesTotal        = counter("notes_total", "Versions that their members were told are complete.")
	editsTotal        = counter("edits_total", "Edits submitted. Concurrent ones share a swap.")
	swapsTotal        = counter("swaps_total", "Compare-and-swaps of a cell begun.")
	pipelinedTotal    = counter("pipelined_swaps_total", "Swaps from a version that was not known to have reached every member.")
	lateSwapsTotal    = counter("overtaking_swaps_total", "Pipelined swaps that reached a member before their base, and were repeated.")
	conflictsTotal    = counter("conflicts_total", "Swaps lost to another front-end.")
	doubtsTotal       = counter("doubts_total", "Swaps whose outcome had to be looked up.")
	completionsTotal  = counter("completions_total", "Versions copied by a reader to members that lacked them.")
	reissuesTotal     = counter("reissues_total", "Pages given a new version to end a fork, or to fill a new member.")
	reservationsTotal = counter("reservations_total", "Pages reserved on members that held no version, before one is written there.")
	rottenTotal       = counter("rotten_total", "Pages found with a damaged copy.")
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Namespace: "shoal", Subsystem: "cell", Name: name, Help: help})
}
