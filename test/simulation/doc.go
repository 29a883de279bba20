// Package simulation tests the whole stack, below the protocols, under faults.
//
// One seed makes one small cluster, a few front-ends with their upkeep, and
// clients that race for a few names, files and keys while faults strike. A
// client that gets no answer sends its request again elsewhere, and moves on;
// the first copy stays where it is, and may wake at any later time.
//
// Most stripes skip some of their columns, whether or not an enclosure is slow.
//
// A run passes if every request is answered, the answers are linearizable, and
// the cluster heals until fsck finds it clean. An abandoned copy of a request
// counts as ending when the request is answered. So one that wakes and
// overwrites what came after it makes the history illegal, although
// linearizability alone would allow that.
//
// From seed 1,000,000,000 on, clients also give requests up for good. Such a request
// may take effect late, but not over an acked change that was sent after that.
// From 2,000,000,000 on, they give up renames of directories that hold keys.
//
//	SHOAL_TESTS=full go test ./test/simulation -seeds 3000  # 3,000 seeds of each sort
//	go test ./test/simulation -seed 417 -v                  # one, with its story
//
// On one commit and one version of Go, a seed repeats to the microsecond:
// package replay says how. Under -race, -cover or -exact=false it fixes only the
// workload, the faults and the delays.
package simulation
