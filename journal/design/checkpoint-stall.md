# The checkpoint stall: the data's side

*2027-01-04. In force, but the limits on long transfers have since changed: see [overload](overload.md) and [the read window](read-window.md).* Checkpoints are written with direct I/O, with twelve stripes in flight
and a sync after each 4 MiB. Long transfers wait before they enter a front-end's queues, so that short reads do not wait behind them.

**Commits.** The winners are 0b06a68 (stripes and syncs), f490359 (reads and the page cache), ea62b95 and 35bfea5 (long transfers), and 21c7973 (the S3 stall).
The loser, buffered writes, is 090c69e, and was removed in 457f80f.

## The setting

The *stall* is the time from a checkpoint's start until all of it is acked. A *round* of a drive is what it writes between two syncs.

Figures are from `shoal bench train --size 4GiB --writers 128` on `up`'s defaults: 3 front-ends, 6+2, twelve drives on
one virtual disk (ext4 without a journal), 32 cores with nothing else of ours on them. A checkpoint is 4,301 MB, and
5,735 MB with parity. Corpora were 600 to 4,000 files. Lists are single runs, in order. The machine is noisy: the ceiling
(`fio --rw=write --bs=1M --numjobs=8 --direct=1 --end_fsync=1`) ranged from 1,650 to 3,200 MB/s, and a fresh machine's
first run was usually Shoal's worst. Compare figures only within a table.

## What the disk can do

| `fio`, 12 files, writes of 512 KiB | MB/s |
|---|---|
| the ceiling | 2,349, 2,299 |
| direct, into holes, a sync after each | 1,934, 1,937 |
| the same, a sync after 32 | 2,038, 1,985 |
| direct, preallocated, a sync after 2 | 2,030 |
| direct, over written blocks, a sync after 2 | 2,050, 2,540 |

**A wrong guess.** We expected the bottleneck to be syncs, and writing into the holes of sparse files. But syncs cost 5% at most, and preallocating gained about as little, so
drives stay sparse. Shoal's first run stalled for 3.15 and 3.36 s, which was already about 75% of the ceiling. The real
faults were elsewhere: in S3, in restores, and in the reads that run beside them.

## S3 stalled for 46 s, or more

On a busy machine one checkpoint took 5.7 s and another 46 s, most of it with the cluster idle. A read-only transaction
could start again for ever. It used a remembered copy (a *hint*) of a leaf that had since been split, and that copy covered two of its keys. The check read only the right half,
to which the parent led directly. So the check failed each time, but the hint was never renewed. Now both halves are read.

An S3 upload also made one CAS for each 1 MiB block. Its extents are now published in batches of 32, so a part of 8 MiB writes them all
with its inode. We did not time that change by itself.

## Keeping the disk busy

| NFS | Stall, s | Read p99 during, ms |
|---|---|---|
| ceiling, MB/s | 3,135, 2,033, 1,854 | |
| 6 stripes in flight, rounds of 1 MiB | 3.35, 3.20, 3.05 | 258, 54, 121 |
| **12 in flight, rounds of 4 MiB** | 2.87, 2.75, 2.80 | 54, 100, 31 |
| 6 in flight, rounds of 4 MiB, strips of 1 MiB | 3.00, 2.90, 2.85 | 39, 51, 40 |
| the same, without huge pages under the enclosure's buffers | 3.34, 3.08, 2.98 | 242, 35, 30 |
| 12 in flight, rounds of 4 MiB, strips of 1 MiB | 3.09, 2.60, 2.81 | 40, 41, 76 |

2.8 s is 2,050 MB/s with parity. Larger strips gained nothing more, and would double the memory in which a front-end assembles stripes. A drive
still has only one write at the disk at a time, so a metadata commit finds no more ahead of it than before. A change of epoch may now have to wait for 4 MiB to be written.
This replaces the choices in [stripes](stripes.md) and [the drive's format](drive-format.md), which were made on a loaded machine.

## Direct or buffered

The restore took 5.5 s, a third of the disk's speed. Cold reads went through the page cache, into fresh 4 KiB pages, one
pipe of 256 KiB after another.

| NFS, two checkpoints | Stall, s | Restore, s |
|---|---|---|
| direct writes, every read through the cache | 3.61, 3.84 | 4.15, 6.37 |
| **direct writes; a read of 256 KiB or more is cached only when repeated** | 3.85, 3.60 | 2.28, 2.06 |
| the same, from 64 KiB, with rounds of 4 MiB and strips of 2 MiB | 3.27, 5.90 | 1.77, 1.60 |
| direct, rounds of 4 MiB, 12 in flight | 2.85, 3.10 | 1.71, 1.62 |
| buffered writes, rounds of 4 MiB, 6 in flight (commit 090c69e) | 3.40, 4.40 | 1.02, 0.84 |

Buffered writes restore from memory, but the stall is the number that matters, most checkpoints are never read, and
each would push the corpus out of the cache. The price of the chosen rule is that a shard of the corpus comes from the cache only at its third
reading, not its second. Reads from a warm cache did not slow down. Samples ran at 1,653 MB/s over NFS before the change, and at 1,865 over S3 after it. Shards ran
at 6,341 and 6,458 MB/s.

## Reads beside a checkpoint

Samples had a p99 of 126 ms during a checkpoint and 3,817 ms during a restore. The disk was not the cause. Every
queue was first come, first served, and held all that clients had asked for. So the excess now waits before it is let in:

- Large NFS calls may take only five eighths of the server's memory, and queue for that share by themselves.
- At most 16 reads of 512 KiB or more run at once, and at most 64 uploads. Each takes a *turn* for one block at a time. A turn expires, so a slow
  client or a silent drive cannot keep it.

| Read p99, ms | During the checkpoint | During the restore |
|---|---|---|
| NFS | 142, 39 | 59, 59 |
| S3 | 155, 49 | 61, 47 |
| NFS, 2,000 writers | 1,376, 218 | 276, 147 |
| S3, 2,000 writers | 131, 70 | 65, 118 |

The shares and the uploads' turns have [since changed](overload.md). The first figure of the first three rows is from a machine's first run. Most slow reads fall in a checkpoint's first half second,
while heaps grow and the load, on the same cores, fills its sockets. Single runs have shown up to 1,679 ms during a
restore; we did not find why. Long sequential reads wait their turn with the checkpoint, and had a p99 of 60 to 450 ms, or 2 s among 2,000 NFS writers.

## Other figures

| | NFS | S3 |
|---|---|---|
| Stall, s (ceilings 3,200 and 1,774 MB/s) | 3.25, 2.40 | 3.19, 2.69 |
| Restore, from the disk, s | 2.23, 1.58 | 1.41, 1.45 |
| Stall with 2,000 writers, s | 3.79, 3.29, 5.13, 3.68 | 3.21, 3.76 |
| Healthy, then a front-end killed midway, s | 3.03, 2.99 | 3.28, 3.31 |
| Healthy, then one frozen, with a time-out of 2 s | 3.27, 3.94 | 3.59, 3.87 |
| Fabric bytes per byte written (the bound is 1.467); with 2,000 writers | 1.370; 1.447 | 1.368; 1.456 |
| Fabric bytes per byte read (1.1); with 2,000 writers | 1.040; 1.097 | 1.043; 1.140 |
| A front-end's peak memory with 2,000 writers, MiB | 465 | 471 |

The fabric's bytes include all metadata and upkeep. One front-end with 4,000 S3 writers peaked at 643 MiB, with its hints far from full.

## Long runs meet the disk's other limit

With two drives emptied midway through the second of three checkpoints:

| Stall, s | Healthy | Drives lost | The next, still rebuilding |
|---|---|---|---|
| NFS | 3.04, 3.41, 3.01 | 3.23, 3.89, 3.59 | **9.11, 8.83, 9.27** |
| S3 | 3.13 | 3.36 | 3.64 |

The third NFS checkpoint starts at full speed, and then falls to about 400 MB/s. We wrongly suspected the rebuild, the
back-references and the logs. But a healthy cluster does the same (2.97, 3.04, 6.00, 13.02 s, on a busier machine), and on that machine so does the bare disk. Nine runs of `fio` in a row, each writing 2.4 GB to new files with syncs, gave 1,267, 1,631, 1,506,
1,557, 1,590, 1,626, 1,162, **419 and 426** MB/s. So every ceiling above is a burst, good for about 15 GB. Why the S3 run escaped is not known.

Twenty rounds at `--fill 0.8` did not finish in the 140 s allowed, so that figure is missing. On such a disk it needs
pauses between rounds, or a ceiling measured over as many bytes.
