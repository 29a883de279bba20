# Stripes: layout, batching and the buffer threshold

*2027-01-04. In force,* except that [arenas](arenas.md) have replaced the claiming of zones in the last section,
and that [samples](sample-company.md) and [unstable writes](unstable-writes.md) may now wait for others to share a stripe.
A stripe is a batch of writes that fills one drive's strip after another, and up to twelve stripes are in flight at once.
Writes of less than 64 KiB go to a buffer of three copies instead.

Commits: 71e2229 built stripes, dc59da1 the freeing in batches, and 0b06a68 chose twelve in flight. Opening a segment at the create lost:
it is in 754e84c, and 3bd90d6 removed it.

A checkpoint must reach the disk's bandwidth, parity included, while 150 KB reads stay quick.

## Layout

A *segment* is a region, or *zone*, on each of k+2 drives, and a *row* is the block at one offset in all of them. A stripe takes
the same rows in each zone, and its part on one drive is a *strip*. Its writes fill strip 0, then strip 1, and so on. So each drive gets one
contiguous write, and a read of a batched sample touches one or two drives. Each row is a Reed-Solomon codeword by itself, so a rebuild need not know
where stripes begin. The cost: a sample written alone is spread over every data drive, and takes that many ops to read.
See [samples](samples.md).

Copying, checksumming and encoding 6+2 runs at 4.5 GB/s on one core (`go test -bench Stripe ./internal/stripe`), so a stripe's
own goroutine does all three. In `shoal bench train`, padding was 21 MB for 3,799 MB written.

## Stripes in flight

There is no timer: a write goes at once unless `maxStripesInFlight` are under way, and those that waited go together.
`shoal bench train --interval 500ms` over NFS, `up`'s defaults, 1,077 MB a checkpoint. The 32-core machine was shared, with a load
of 54 to 68; `dd` with `oflag=direct conv=fsync` wrote 928 MB/s before these runs and 1,100 MB/s after.

| In flight | Median stall | With parity | Read p99 during |
|---|---|---|---|
| 2 | 2.17 s | 661 MB/s | 135 ms |
| 3 | 1.70 s | 845 MB/s | 34 ms |
| 6 | 1.53 s | 936 MB/s | 62 ms |
| 12 | 1.47 s | 975 MB/s | 103 ms |

A second series, as the load rose from 62 to 252, gave 1.99, 2.36, 1.84 and 2.09 s. More than six seemed to gain little. On a quiet
machine twelve did better, and that is the present value: see [the stall](checkpoint-stall.md).

## The size from which a write skips the buffer

`shoal bench overwrite --layouts separate --range-size 1MiB --duration 0.7s --block-size N`, with `smallWrite` at 0 and at
256 KiB. 6+2 on the disk, 8 cores, medians of three runs in turn.

| Writes a second | One writer: stripes | Buffer | 64 writers: stripes | Buffer |
|---|---|---|---|---|
| 4 KiB | 370 | **467** | 5,787 | **6,020** |
| 16 KiB | 388 | **472** | **4,434** | 4,019 |
| 32 KiB | 357 | **407** | **4,887** | 3,261 |
| 64 KiB | 348 | **380** | **4,038** | 2,020 |

A lone write is always a little quicker through the buffer. In a crowd, stripes win from 16 KiB, and twice over at 64. But a
write that shares its stripe with no other pads its stripe to a whole row, of 24 KiB here and 88 KiB on 22+2, and that space stays lost. So the
threshold stays at 64 KiB, which costs a crowd of 32 KiB writers a third of its rate.

## The first write after a pause

Segments are closed after 3 s without a write, so every checkpoint begins by opening some. Opening one as soon as a file is
created (commit 754e84c) hides part of that. In virtual time, at a round trip of 1 ms, 976 writers on 40 front-ends each made a file and wrote it:

| ms, three runs | A session's first write | After 10 s idle | With segments open |
|---|---|---|---|
| **Open on the first write** | 526, 537, 563 | 391, 379, 393 | 329, 370, 309 |
| Open on the create | 471, 496, 648 | 360, 327, 359 | 318, 297, 358 |

The whole cost is some 50 ms, in a stall of 10 s. Opening on the create saved 40 ms of that, but any create would then tie up a segment, so it was taken out again.

## A checkpoint's CPU

Over NFS, a front-end spent 16% of its time laying out, checksumming and encoding stripes, and 40% passing the bytes through
sockets. Over S3, MD5 took 52%. Nothing cheap was found. Sending straight from a stripe's memory would save a copy, but a write that
is resent and acked could then land a second time, with whatever the memory held by then.

## Claiming and freeing zones

With 256 MiB drives a segment is 6 MiB, and every claim and free edits the same twelve bitmap records. Segments were opened in
batches from the start, but freed one to a transaction, sixteen at once, and those mostly waited for each other's intents.
`shoal bench train --size 300MiB --interval 0s --files 200 --shards 1`, drives on tmpfs, load about 100:

| | Rounds | Waits for an intent, per segment freed | Median stall | Worst |
|---|---|---|---|---|
| One segment to a transaction | 35 | 6.0 (counted with two other workloads) | 0.81 s | 1.91 s |
| **Sixteen, one batch at a time** | 20 | 0.2 | 0.53 s | 0.87 s |

The first of these wrote ten times the cluster's capacity with no error.
