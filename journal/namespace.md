# The namespace: busy directories, chunks and garbage

These were decided by counting round trips and states, and then tested; no rival
was built. Lanes have [their own entry](lanes.md).

## A directory's times

Clients notice new files by the directory's mtime, but 2,000 creators cannot all
write one inode.

- *The starting design:* a directory is quiet or busy, and upkeep ends busy by a
  closing state and a bump of every leaf. That needs a list of busy directories,
  and thousands of CASes to quieten a large one.
- *Chosen:* busy until a time, 1.5 s ahead, which writers push on. The directory
  reports the clock as its mtime until then, and stops by itself. A writer whose
  commit was slow makes it busy again before its ack.

The cost: after a storm, mtime is up to 1.5 s later than the last change. An unacked
create, whose front-end died, can land without moving it. And a directory that gains
subdirectories while busy reports one link, as ext4 does for a very large one. Slow
changes update the inode exactly, and so do the first 64 of a burst, [unless front-ends contend for it](splits.md).

## Extents

A write must replace the extents under it atomically. With a key per extent that
needs a lock on a range, across leaves. With all the extents of a 256 KiB chunk in one
record, the keys are known in advance. It costs four records per MiB, and a limit:
a chunk that gets some seventy unaligned writes is read and rewritten as one extent.
Aligned 4 KiB writes never reach that limit.

Size stays in the inode, not in the last extent, so that `stat` is one read. Writers
to one file do not queue on it, because each skips the update if another has already
made one that covers it.

## Garbage

Every operation writes from the bottom up, so a crash leaves only things that nothing
points at. One pass over the pages scrubs them, merges sparse ones, resolves dead
sessions' intents, frees orphans and expires tombstones. There are no queues of
things to delete, which would be hot leaves of their own. The cost is delay: what a
dead front-end was deleting waits for the next pass, at 500 pages a second for each
front-end.

## Request ids

The last eight ids are kept in the entry itself, so a create stays one CAS. On a name
that changes faster, older ones move to records of their own for the rest of their
two minutes. Only successes are recorded: a request that failed, and is repeated, is
judged afresh.

## The date of a pruned directory

A PUT that had been held up for half a second, and had to prune an empty directory out of
its way, was refused for the tombstone that it had just written.

- *Tried (4e497f6):* date such tombstones by the last delete inside. A review found two ways
  for a woken request to bring back what had been deleted, both when its retry had been
  refused during a slow prune. It was taken out again.
- *Chosen:* date them now, as for everyone else, and let the request remember which
  are its own, by key and date. Each step of the pruning is itself a dated change, so the
  request gains no right that it did not have. An entry's date now rises with every change,
  or a front-end with a slower clock could have written the same date again.

Two holes came to light on the way. Deleting the key `d/` can leave the directory, and no tombstone,
so its inode now records when that happened. And pruning could remove a subdirectory that had
become a key since the scan, which lost an acked `PUT d/e/`; the removal now checks for itself.
