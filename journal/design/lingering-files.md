# An open file outlives its name

2027-01-08. Built. Every file that loses its last name stays for a minute, and for as long as a native mount asks after it.
A queue for each session finds the files that are due. The mount hides no names.

## The problem

The promise is that readers see the whole old version or the whole new one. But a file that another machine replaced was gone at once, and its readers got ESTALE or SIGBUS.
Two nodes that ran one Hugging Face `map` with a shared cache crashed in 6 rounds of 8.

For its own removals, the mount renamed an open file to `.shoal-unlinked-*`. That took a lookup before every `unlink` and `rename`, hidden directories for `rmdir`, and 545 lines.
It left seven bugs: [CUDDY5](../bugs/cuddy5-unlink-hides-a-directory.md), [HALYARD2](../bugs/halyard2-closed-file-is-hidden.md), [HALYARD4](../bugs/halyard4-replaced-directory-over-the-quota.md),
[HALYARD10](../bugs/halyard10-replaced-directory-in-the-trash.md), [SPUME3](../bugs/spume3-living-file-with-no-links.md), [FUSE7](../bugs/fuse7-pages-of-a-removed-file.md) and half of [GUEST10](../bugs/guest10-three-differences.md).

## Who has a file open

| Option | Outcome |
|---|---|
| Tell the cluster of each open | Not built. A sample's read would cost two durable writes |
| Keep a file only for the mount that removes it | Not built. It does nothing for the readers on other machines |
| Keep every removed file for a while, and let mounts prolong that | Built. Mounts ask after their open files every second anyway. An open costs nothing, and a dead mount leaves nothing |

The call is HOLD. It writes only for a file that lingers, and only if the last hold is 3 s old, so 4,000 mounts that read one replaced file make one write in 3 s.

A hold lapses after 10 s, and the minute's grace starts when the reaper *notices* that. The first plan was one deadline, 60 s after the last hold.
An outage of the whole cluster would then have lost every temporary file, which hidden names survived.

## Finding the files that are due

| Option | Outcome |
|---|---|
| The sweep | Only as a backstop. A pass over a large namespace takes hours |
| A list in the memory of the front-end that deletes | Not built. It dies with the front-end |
| A record in the delete's own transaction, in a queue of the session, ordered by time | Built. Its intent is written beside the inode's, so it adds no round trip. Deletes that overlap share that CAS |

Each front-end reaps its own queue every 5 s. Those of tools and dead front-ends are dealt out among the rest.

## Who may do what

A mount puts a random number in its credentials. A host name would not do: one machine may have two mounts, and containers share names.
Handles without that number go stale at once, as before. So do those of older mounts, which go on hiding names.

The inode keeps the number of the mount that removed it, and only that one may write. Another machine's writer would otherwise be told that it had saved a file which nobody can find.

A deleted file leaves its project's usage at once. While its remover holds it, it counts again, since it can still grow. A reader elsewhere does not make it count:
a user who is over the quota could not otherwise make room.

## When room is short

A minute of deletes can be more than a small cluster holds. So the grace is 3 s while under an eighth of the space or of the metadata is free, or under half of what was free in the last two minutes.
A fixed threshold would either let a quick overwriter fill a small cluster, or shorten the grace for good in a large one that is half full. Files that are held stay.
Once metadata is refused, files do not linger at all, since a delete must then free more than it takes.

## What it costs

By `test/costs`, with warm hints. Trips and fsyncs are those before the ack.

| | Trips (fsyncs) | Fabric ops before | After |
|---|---|---|---|
| remove, small directory | 3 (2), as before | 15 | 21 |
| remove, busy directory | 3 (2), as before | 18 | 24 |
| DELETE | 5 (3), as before | 27 | 33 |
| PUT of 150 KB over a key | 6 (5), as before | 41 | 47 |

A front-end's very first delete takes one more trip, to fetch its queue's leaf. A delete into a trash queues nothing.
Reaping 1,000 small files that were made together took 318 ops. Files whose inodes are scattered will take a read and a CAS each; that was not measured.
Nor was this: a small write that is deleted within the minute is now moved from the buffer into a stripe, where it used to be dropped.

On a mount, `unlink` and `rename` each lose a LOOKUP. On real processes, the space of a killed mount's file came back after 101 s.
The Hugging Face job passes 20 rounds of 20.

## Wrong guesses

- That the trash would need no change but in its purge. A restore took a purged file that still lingered for one whose name was taken, and said "skipped" where it had to say "incomplete". Six tests showed that.
- That the mount's check of open files could be used as it was. It did not run under `cache`, left out writers, and stopped whenever 16 updates were held up by the kernel.
