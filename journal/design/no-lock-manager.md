# Why no lock manager is needed

*2027-01-04. In force.* Front-ends take no locks on Shoal's own structures, and every change takes effect by a compare-and-swap (CAS) at the drives.
Whatever one front-end leaves half done, any other can finish or undo, so nobody waits out the lease of a frozen one.

The [locks that clients take on files](locks.md) came later. They are ordinary records, and need no manager either.

Commits: 6c287e4 built pages, the tree and transactions this way, and a612b4a the namespace. No design with locks was built.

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
| a rename | an [intent](transactions.md) on each record, and one CAS that records the decision | readers look up whether it has committed, and go on; a writer aborts it after 50 ms |
| a directory, for its times | a period in which it is "busy" and need not be written | the period ends by itself |
| a directory against rmdir, a file against truncate | a mark on the inode, then a [fence](transactions.md), which fails the commits that are under way in its leaves | a creator takes the mark off; a reader finishes the truncate |
| an allocator | a segment that only one session appends to | the others have their own segments |
| a leader for repairs | work shared out by hash, and safe to do twice | its share of the work moves to the others |

Two waits remain, both short and bounded: about 70 ms for another's split, and 50 ms for
another's transaction, doubling up to 800 ms for one that keeps being aborted.
They only save duplicate work. Setting them to zero would cost speed, not safety.

**What it costs.** Optimism wastes work under contention. So contention is
avoided rather than queued for: names are hashed over lanes, and the requests of
one front-end for one page share a CAS. See [metadata speed](metadata-speed.md)
for what is still wasted.

**What it does not solve.** A request that has not started holds no version. It can
sit in a frozen front-end's socket, and start afresh after its client has moved
on. No lock would stop that either. See [dating requests](dating-requests.md) and [stale requests](stale-requests.md).

**Evidence.** `test/faults/frontends` freezes a front-end for 15 s under load while
others write the same files. [The simulation](simulation.md) pauses one at every
step of each operation in turn.
