# Stripes: layout, batching and the buffer threshold

A checkpoint must reach the disk's bandwidth, parity included, while 150 KB reads stay quick.

## Layout

A stripe is a batch of writes that takes the same rows in each zone, and fills strip 0, then strip 1. So each drive gets one
contiguous write, a read of a batched sample touches one or two drives, and a row is a codeword: rebuilding needs no stripe
boundaries. The cost: a sample written alone is spread over every data drive, and takes that many ops to read.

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

A second series, as the load rose from 62 to 252, gave 1.99, 2.36, 1.84 and 2.09 s. Six looked like the knee. On a quiet
machine twelve did better, and that is the present value: see [the stall](checkpoint-stall.md).

## The size from which a write skips the buffer

`shoal bench overwrite --layouts separate --range-size 2MiB --duration 3s --block-size N`, with `smallWrite` at 16 KiB and at
256 KiB. One run each, at a load near 370, so only the ratios mean anything.

| Writes a second | Straight to stripes | Through the buffer |
|---|---|---|
| 16 KiB | 1,212 | 1,160 |
| 64 KiB | 1,433 | 662 |
| 128 KiB | 1,280 | 411 |
| 32 KiB, one writer, 2 s | 78 | 98 |

From 64 KiB the buffer loses clearly. Below it there is little to choose on 6+2, but a lone write pads its stripe to a whole row,
which is 88 KiB on 22+2, so the threshold stays at 64 KiB.

## Claiming and freeing zones

With 256 MiB drives a segment is 6 MiB, and every claim and free edits the same twelve bitmap records. Segments were opened in
batches from the start, but freed one to a transaction, sixteen at once, and those mostly waited for each other's intents.
`shoal bench train --size 300MiB --interval 0s --files 200 --shards 1`, drives on tmpfs, load about 100:

| | Rounds | Waits for an intent, per segment freed | Median stall | Worst |
|---|---|---|---|---|
| One segment to a transaction | 35 | 6.0 (counted with two other workloads) | 0.81 s | 1.91 s |
| **Sixteen, one batch at a time** | 20 | 0.2 | 0.53 s | 0.87 s |

The first of these wrote ten times the cluster's capacity with no error.
