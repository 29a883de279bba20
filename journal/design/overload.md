# When writes queue for longer than clients wait

*2027-01-04. In force,* and S3 uploads now also wait at [a gate of their own](../runs/crowd-on-machines.md).
A front-end lets in only as many long writes as it can store in about 0.4 s,
and the rest wait where giving up costs nothing. When uploads queue for too long it serves the newest first, since the oldest are about to time out.

Commits: 736e314 built the gate, and 0f4495b made it turn to the newest sooner. d9af84f and 6e30839 are the changes for reads among writers.
The gate that was only first come, first served has no commit of its own.

**Problem.** At full size, throughput twice settled at a third when clients' time-outs were 3 s. On one machine, an S3
checkpoint with a frozen front-end once took 10.8 s against 3.6, and the disk's burst limit was suspected.

Both were the same fault, and ours. A front-end let in 64 to 80 MiB of writes however slowly they were being stored, and
served all uploads side by side. So every client heard nothing, gave up, and sent everything again, while the first copies
were still stored. The freeze only started it: the frozen front-end's clients, a third of all, joined the queues of the others.

## What was tried

Figures are from 8 cores. The overload is `bench train --size 900MiB --writers 75 --timeout 3s`, with all enclosures held to
100 MiB/s by a `blkio` cgroup. With a time-out of 10 s that took 12.4 s over NFS, and sent 1,429 MB to the fabric. One run each.

| Stall, and fabric MB | NFS | S3 |
|---|---|---|
| Before | 19.9 s, 2,185 | **never**: 10,782 in 60 s |
| A gate that holds 0.4 s of writes; first come, first served | **13.4 s, 1,529** | **never**: 3,296 in 30 s |
| The same, newest first once the oldest has waited 1.5 s | 14.4 s, 1,619; 15.5 s, 1,739 | **17.0 s, 1,890** |

- **The gate** (`fs/admit/gate.go`) lets a write in one block at a time, and each such admission is a *turn*. It allows as many turns at once as have lately
  been completed in 0.4 s. A write that is still waiting at the gate has cost the fabric nothing.
  Since 2027-01-05, uploads wait at [a gate of their own](../runs/crowd-on-machines.md) before it.
- **NFS files take turns,** so each connection gets a reply in every round, and that is enough to keep its client from timing out.
- **An S3 client hears nothing until its whole part is stored.** So a part takes eight turns at a time, to finish soon. And in a queue longer
  than the time-out, the oldest upload is always about to give up. So once the oldest has waited for a set time, the newest goes first, seven times in eight.
  At 400 MB/s with a time-out of 2 s, setting that time to 1.5 s gave a stall of 12.5 s. Setting it to 0.75 s, the present value, gave 9.4 s. The old code
  had sent 14 GB of a 2 GiB checkpoint when it was stopped, after 25 s.
- **Clients that have gone.** An NFS connection's calls are cancelled 250 ms after it ends, and an upload that has waited
  checks that its client is still connected before it reads more. That alone cannot be the cure: a client's close waits behind its unsent bytes.
- **Duplicates.** We do not look for writes that were sent twice. The other copy is at another front-end, so finding it would cost every write a record.

| S3, 4 GiB, 128 writers, a time-out of 2 s, drives on tmpfs, in turn | Stall, s | Requests sent again |
|---|---|---|
| Before, one front-end frozen | **10.68**, 4.20, 4.87 | 941, 210, 259 |
| After, one frozen | 4.38, 4.56, 4.39 | 295, 265, 278 |
| After, healthy, with a time-out of 10 s | 2.64 | 0 |

So the 10.8 s comes back without a disk, and only in runs where the resending feeds on itself.

**The cost,** with thin stripes gathered as well ([samples](samples.md)), was within the noise. MB/s on tmpfs, in turn:

| | NFS, one writer | NFS, 64 | S3, one | S3, 64 |
|---|---|---|---|---|
| Before | 731, 842, 801 | 1,734, 1,774, 1,464 | 611, 583, 637 | 1,069, 1,024, 997 |
| After | 798, 787, 771 | 1,805, 1,412, 1,407 | 579, 579, 640 | 896, 1,011, 1,046 |

A gate that has been idle starts at 16 MiB, and stays there if a write takes over 0.4 s however few there are.

## Reads among 2,000 writers

Samples had a p99 of 200 to 1,400 ms. I looked for a queue in the front-end, but in a run whose p99 was 1,638 ms its own
histogram had no READ above 103 ms. The time was in the load generator: 6,000 goroutines filled 3 GB of fresh buffers
and as much again in sockets, and its readers waited for a processor behind them. Its NFS writers now make each piece as the socket
takes it, and keep 128 KiB unsent. Its S3 writers fill their sockets as an SDK would.

One queue was real: reads of 1 MiB waited for the same share of memory as writes. Each kind now has its own.

| 3 GiB, NFS, one run each: p99, ms | Samples | Streams | Samples, from another process | Streams, from another |
|---|---|---|---|---|
| Before | 926 | 2,818 | 174 | 2,654 |
| Pieces, and separate shares | 338 | 348 | 169 | 169 |

With 128 KiB unsent as well, three runs in turn:

| | Samples' p99, ms | Streams' p99, ms | Stall, s |
|---|---|---|---|
| Before | 1,073, 565, 1,311 | 3,506, 2,703, 3,080 | 5.97, 5.29, 5.42 |
| After | 1,491, 483, 393 | 240, 518, 246 | 4.58, 4.71, 4.77 |

**Samples are not cured.** What is left falls in the first second, with all 8 cores busy, when 43% of the front-ends' time and
30% of the load's went to clearing fresh pages for their heaps. Pieces of 64 KiB rather than 256 gave 248, 516 and 334 ms against 320,
465 and 799, at 2 GiB. Keeping a processor free of MD5 made no difference over S3: 143, 350 and 322 ms against 823, 167 and 412.
