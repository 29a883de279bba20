# The namespace: busy directories, chunks and garbage

*2027-01-04. In force,* except that [stamps](stale-requests.md) have replaced the dates in the last section,
and the sweep now has [one budget for the cluster](arenas.md#upkeep-has-a-budget-for-the-cluster).
A directory that changes quickly is declared *busy* for a short time, during which creates do not write its inode. A file's extents are kept in one
record for each 256 KiB, and one background sweep finds all garbage, with no queues.

Commits: a612b4a built the namespace, and 2c91c01 the sweep. For pruned directories, 4e497f6 is the loser, a9c71bc removed it, and aafc111 is the winner.

Apart from that last question, these were decided by counting round trips and states, and then tested. No rival
was built. Lanes have [their own entry](lanes.md).

## A directory's times

Clients notice new files by the directory's mtime, but 2,000 creators cannot all
write one inode.

- *The [starting design](starting-design.md):* a directory is either quiet or busy. To make it quiet again, upkeep puts it in a
  closing state and then writes every one of its leaves. That needs a list of busy directories,
  and thousands of CASes for a large one.
- *Chosen:* the inode says that the directory is busy until a time 1.5 s ahead, and writers keep extending that time.
  Until then the directory reports the clock as its mtime, and afterwards it is quiet with no further write. A writer whose
  commit was slow makes the directory busy again before its ack.

The cost: after a storm, mtime is up to 1.5 s later than the last change. An unacked
create, whose front-end died, can land without moving it. And a directory that gains
subdirectories while busy reports one link, as ext4 does for a very large one. Slow
changes update the inode exactly, and so do the first 64 of a burst, [unless front-ends contend for it](splits.md).

## Extents

An extent says where a range of a file's bytes is stored. A write must atomically replace the extents that it overlaps. With a key per extent that
needs a lock on a range, across leaves. With all the extents of a 256 KiB chunk in one
record, the keys are known in advance. It costs four records per MiB, and a limit:
a chunk that gets some seventy unaligned writes is read and rewritten as one extent.
Aligned 4 KiB writes never reach that limit.

Size stays in the inode, not in the last extent, so that `stat` is one read. Writers
to one file at first skipped the update if another had already made one that covered it.
That [left clients with old bytes](../bugs/client1-one-ctime-for-two-writes.md), so now each makes its own.

## Garbage

Every operation writes a thing before it writes the pointer to it, so a crash leaves only things that nothing
points at. One pass over the pages scrubs them, merges sparse ones, resolves dead
sessions' intents, frees orphans and expires tombstones. There are no queues of
things to delete, which would be hot leaves of their own. The cost is delay: what a
dead front-end was deleting waits for the next pass, at 500 pages a second for each
front-end.

## Request ids

A client may send a request again, and must then get the first answer. So requests are remembered by their ids.
The last eight ids are kept in the entry itself, so a create stays one CAS. On a name
that changes faster, older ones move to records of their own for the rest of their
two minutes. Only successes are recorded: a request that failed, and is repeated, is
judged afresh.

## The date of a pruned directory

Over S3, an empty directory is removed (*pruned*) when it is in the way of a key. That leaves a tombstone with a date, and an old request
was refused if it met a date later than its own. So a PUT that had been held up for half a second, and had to prune a directory,
was refused because of the tombstone that it had just written.

- *Tried (4e497f6):* date such tombstones by the last delete inside. A review found two ways
  for a woken request to bring back what had been deleted, both when its retry had been
  refused during a slow prune. It was taken out again.
- *Chosen:* date them with the present time, like any other, and let the request remember which
  tombstones are its own, by key and date. Each step of the pruning is itself a dated change, so the
  request gains no right that it did not have. An entry's date now rises with every change,
  or a front-end with a slower clock could have written the same date again.

Two holes came to light on the way. Deleting the key `d/` can leave the directory, and no tombstone,
so its inode now records when that happened. And pruning could remove a subdirectory that had
become a key since the scan, which lost an acked `PUT d/e/`; the removal now checks for itself.
