# Many ranks that read one file

*2027-01-10. In force.* Once a front-end has had three reads of one place in a file, that file's readers share their fetches. The bytes are kept by their place in a stripe, for 5 s.
No format changes. The code is package `fs/popular`.

## The problem

When every rank loads one checkpoint or shard, the fabric carried 1.1 bytes for each byte that a rank got, and all from the few drives that hold the MiB at which the ranks are.
The aim was a quarter, with no price for a corpus that is read once.

## Why no reader can get wrong bytes

The cache knows nothing of files. Its key is a segment, a stripe's row, and a range in that stripe. Each reader runs its own transaction, as before, and only the Refs which that has confirmed are looked up.

| What happens | Why the key still names the same bytes |
|---|---|
| An overwrite, a truncation, a PUT | The metadata then has other Refs, or none |
| The cleaner, a repack | The copy has a new Ref. A download that still has the old one gets the same bytes, where it might have had to look again |
| Space is used again | It is under a new segment's id. Ids come from a series that the map gives to one session only |
| A clone, a snapshot | The same Ref is the same bytes, and they share them rightly |
| Rot, an old disk | Only bytes that have passed their checksums are kept, and those are bound to the segment's id. Nothing is kept for over about 6 s, so readers still meet rot and report it |
| The whole cluster is restored from old disks | Ids could repeat. But the cache belongs to one session, which ends |

A reader never takes over another's error, which may be only that its client has gone. A fetch that is a second old takes no more readers, since a new one might go round a slow drive.

## The options

| Option | Verdict |
|---|---|
| Keep every read's bytes | Not built. A corpus would pay a copy for each byte, and lose the reads that the kernel scatters straight into the reply |
| Remember each read's exact Ref, and keep the bytes at its second read | A prototype got 0.18. But ranks must then ask for just the same ranges, which read-ahead, S3's ranges and the mount do not. And each range is fetched twice |
| Fetch aligned blocks around each read | Not built. It reads bytes that nobody wants, and a block may run into rows that are damaged or another file's |
| **Count reads by file, and keep ranges of any shape** | Chosen. A read takes what others have of its start and its end, and fetches the rest at once. After a file's first few reads, each byte is fetched once |
| Have all mounts send one run of a file to the same front-end | Not built. Ranks that move in step would all be at one front-end's link. As it is, sharing needs several readers for each front-end, and with fewer the load is that of any restore |

Reads are counted in fixed tables, where each place replaces another. Places in short files have only 64 entries. With the 1,024 of long files, a benchmark's corpus of 2,000 samples would pass for popular, and flatter it.
A reader that waits for another's fetch keeps its [turn](read-window.md), so the window of turns works as before.

## What it gains

These are of `shoal bench read --patterns shared --once`, over 12 enclosures on four cores of a busy machine. Each is one run, so trust the bytes more than the times.

| | Fabric bytes for a byte, before and after | Seconds | The nodes' CPU-seconds for a GB |
|---|---|---|---|
| 75 ranks, 3 front-ends, 64 MiB: NFS | 1.10 to 0.042 | 3.4 to 1.8 | 2.10 to 0.77 |
| ...S3 | 1.11 to 0.042 | 3.6 to 1.6 | 2.20 to 0.72 |
| 18 mounts, 3 front-ends, 128 MiB | 2.78 to 0.246 | 6.5 to 3.6 | 5.98 to 2.41 |
| 24 ranks, 2 front-ends, 768 MiB, which is six times the cache: NFS; S3 | 0.085; 0.085 | | |
| ...12 mounts | 0.174 | | |

The least possible is the front-ends over the readers, and every row but the third is near that. These mounts ask for 2.5 times what their programs read, since each opens the file for 16 MiB and is read ahead of.

**At 80 over 24 on 32 cores,** 2,000 ranks read one file of 8 MiB. 7d5ae494 and 24deff2f took three turns. The least possible is 0.04.

| | Fabric bytes for a byte | Seconds | The nodes' CPU-seconds for a GB |
|---|---|---|---|
| NFS, before | 1.04, 1.05, 1.06 | 5.7, 3.1, 4.4 | 6.8, 4.5, 5.6 |
| ...after | 0.062, 0.065, 0.067 | 2.1, 2.3, 3.0 | 2.3, 2.5, 2.7 |
| S3, before | 1.05, 1.05, 1.07 | 2.6, 2.5, 2.8 | 4.2, 4.0, 4.3 |
| ...after | 0.056, 0.056, 0.056 | 1.5, 1.5, 1.5 | 2.0, 2.0, 2.0 |

In the same turns, the second restore of an ordinary checkpoint took 2.40, 1.66 and 1.86 s before, and 1.68, 1.71 and 1.98 after.

**What others pay.** The two builds took three turns, with 2 front-ends. These are the front-ends' CPU-seconds for a GB.

| | Before | After |
|---|---|---|
| Samples, read once | 2.58, 2.76, 2.68 | 2.72, 2.69, 2.31 |
| Shards, read once | 1.17, 1.18, 1.08 | 1.00, 0.94, 1.01 |
| 1 GiB of shards, again and again: the worst case, since they come to count as popular and are never found | 1.02, 1.04, 1.12 | 1.10, 1.13, 1.13 |

## What went wrong

A read was first counted only in its transaction's first attempt. A stale hint then showed an empty file, and the read counted for nothing.

## How it was checked

On real processes, eight readers took ranges of all shapes over S3 and a mount for 110 s, and dropped a tenth of their requests. One file was overwritten and truncated 1,117 times, and cloned and snapshotted. Another was replaced without end.
Front-ends and enclosures were killed and frozen, one drive's data was put back by 6 s, and another's rotted. Every block of 11,624 reads was checked against the acked writes, and none was stale or foreign. Over half of the bytes were shared.

A first run seemed to show torn blocks. Its buffers were not aligned, so the kernel had cut its long calls in the middle of a block. With aligned buffers there were none.

## Limits

- Ranks that are further apart than the cache, a quarter of `--memory`, fetch for themselves. Nothing holds back the leader. In these runs all began together, and the followers' hits kept them so. Ranks that begin seconds apart in a large file were not measured.
- A benchmark whose shards fit in that memory now measures it. `shoal bench read` says when that has happened.
- Mounts were not run at 80 front-ends. By reckoning it takes about 320 of them, or of their ranks, to reach a quarter there.
