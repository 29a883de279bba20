# Why no lock manager is needed

**The problem.** Eighty front-ends change one tree. The usual answer is locks,
kept by a service or on the media. Any lock has a holder, and a holder can be
frozen. The others must then wait out a lease, which is time added to the
checkpoint stall; and when the holder wakes, something other than the lock must
stop it anyway. That something is a version compared at the drive. So we kept
the comparison and dropped the lock.

**What stands in for each lock.**

| A lock would guard | Instead | If its user freezes |
|---|---|---|
| a page | a CAS on its version | the next writer finishes the half-done CAS |
| a split or merge | a mark on the node, and one CAS that makes it take effect | whoever meets the mark does the rest |
| a rename | intents, and one CAS on a decision record | readers look through; a writer aborts it after 50 ms |
| a directory, for its times | a period in which it is "busy" and need not be written | the period ends by itself |
| a directory against rmdir, a file against truncate | a mark on the inode, then a fence on the leaves | a creator takes the mark off; a reader finishes the cut |
| an allocator | a segment that only one session appends to | the others have their own |
| a leader for repairs | work shared out by hash, and safe to do twice | its share moves |

Two waits remain, both short and bounded: about 70 ms for another's split, and 50 ms for
another's transaction, doubling up to 800 ms for one that keeps being aborted.
They only save duplicate work. Setting them to zero would cost speed, not safety.

**What it costs.** Optimism wastes work under contention. So contention is
avoided rather than queued for: names are hashed over lanes, and the requests of
one front-end for one page share a CAS. See [metadata speed](metadata-speed.md)
for what is still wasted.

**What it does not solve.** A request that has not started holds no version. It can
sit in a frozen front-end's socket, and start afresh after its client has moved
on. No lock would stop that either. See [dating requests](dating-requests.md).

**Evidence.** `test/faults/frontends` freezes a front-end for 15 s under load while
others write the same files. [The simulation](simulation.md) pauses one at every
step of each operation in turn.
