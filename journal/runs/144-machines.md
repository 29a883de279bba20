# Shoal on 144 machines

Shoal runs at 80 front-ends and 24 enclosures, gave no wrong answer under any fault here, and lost nothing in 27 power
cuts. **It misses its targets for speed at that size, and one checkpoint took 37 s in place of 10.**

This page is from before space was claimed in [arenas](../design/arenas.md). [Later runs](eighty-front-ends.md), on fewer machines, had no such stall.

| Target | Measured | |
|---|---|---|
| Nothing acked is lost in 20 power cuts | 160,419 acks over 27 cuts | met |
| At least 85% of linear | from 20 to 80 front-ends, 20% to 53%; the bare network made 41% to 55% | missed |
| 60,000 creates/s in one directory | 17,300 over 8 s, and 24,000 at best; 65,000 in a directory each | missed |
| 1.5 million metadata ops/s | 856,000 lookups/s, where the network carries 1,065,000 calls; 380,000 with 5% writes | missed |

Figures at 80 × 24 are of bf8ef7d, and at 20 × 6 of a25f9fa, unless they say otherwise. "Before" is an earlier series, on other
machines, which ended at 1508266. **Each figure is one run.**

## The machines

Virtual machines on shared hosts: 8 cores for an enclosure with three drives of 7 GiB on one disk, 4 for a front-end, and 4
for a client, of which there is one for two front-ends. All traffic goes through tunnels that run on the same cores. All is NFS,
and corpora were read mostly from memory.

The ceilings come from plain TCP between all pairs, 1 MiB or 128 bytes to a call, and from `dd` with direct I/O.

| Front-ends × enclosures | 20 × 6 | 80 × 24 | Of linear | 80 × 24 before |
|---|---|---|---|---|
| Into the enclosures, GB/s | 3.56 | 5.82 | 41% | 6.72 |
| Out of the front-ends to clients, GB/s | 6.09 | 12.3 | 51% | 13.4 |
| Small calls, on both hops at once, thousands/s | 485 | 1,065 | 55% | 1,234 |
| An idle round trip, ms | 1.2 | 1.6 | | 1.2 |
| Disks, durable writes, GB/s | 32 | 78 | 62% | 95 |
| Disks, synced 4 KiB writes, thousands/s | 92 | 281 | 76% | 331 |

So the network is the limit, and is far from linear itself. The large cluster's hosts were crowded: under load, two of its
enclosures each waited for three of their eight cores, and every stripe needs both of them. The small cluster was quicker than
its predecessor, too (3.56 GB/s against 1.60), so compare shares of the ceiling, and not rates.

## Throughput

![Throughput against the size of the cluster, and through two runs](scale-curves.svg)

In brackets is the share of the network's ceiling, less parity for checkpoints. Creates take several calls and syncs in a
row, and have no single ceiling.

| Front-ends × enclosures | 20 × 6 | 80 × 24 | Of linear | 20 × 6 before | 80 × 24 before |
|---|---|---|---|---|---|
| Checkpoint, GB/s | 2.21 (74%) | 3.07 (57%) | 35% | 0.98 (73%) | 3.59 (58%) |
| Shards, GB/s | 4.49 (74%) | 9.54 (77%) | 53% | 2.19 (49%) | 6.79 (51%) |
| One file that all read, GB/s | 4.18 (69%) | 7.44 (60%) | 44% | 2.21 (50%) | 6.45 (48%) |
| Samples, GB/s, 16 readers a front-end | 2.53 (42%) | 4.06 (33%) | 40% | 1.53 (34%) | 3.33 (25%) |
| The same, 64 readers | 4.50 (74%) | 7.39 (60%) | 41% | | |
| Creates in one directory, thousands/s | 21.1 | 17.3 | 20% | 12.8 | 24.6 |
| Creates in a directory each | 37.7 | 65.4 | 43% | 25.3 | 82.7 |
| Lookups, thousands/s, 400 workers a front-end | 493 (102%) | 856 (80%) | 43% | | 899 (73%) |
| With 5% writes, 100 workers | 133 (27%) | 159 (15%) | 30% | 151 (27%) | 162 (13%), 204 |
| The same, 300 workers | 288 (59%) | 380 (36%) | 33% | | |

There were 25 writers for each front-end. Reads ran for 4 s, creates and the mix for 8, and lookups for 12. On a second set of
small machines, abd3d67 made 2.02 GB/s, 16,100 and 34,300 creates/s, 508,000 lookups/s, and 131,000 and 297,000 in the mix.

- **Checkpoints are no better than before.** The table has one of 32 GB, with reads beside it, which ran at 3.7 GB/s in its middle.
  Two of 64 GB took 22.8 and 21.3 s: 2.8 and 3.0 GB/s. In those, some healthy front-ends held writes for over 10 s.
- **One directory is worse than before,** and no faster than with 20 front-ends. It takes 3 s to reach 21,000/s, where it
  held 35,000 before. The network is not the reason: the same writers make three times as many in a directory each. A create took 86 ms
  against 28, and front-ends lost 13,000 races a second against 120. A second run made 16,000/s, and 59,000 in many.
  Listing the 139,000 names over both protocols took about 48 s.
- **Lookups are near the network's limit,** which is below the target. At 20 × 6 they pass it, with more calls in flight than the bare test had.
- **The mix is limited by Shoal.** Each change to a popular page makes every front-end fetch it again, so an operation
  costs 3.5 KB of fabric at 20 front-ends and 10.5 KB at 80. It was still rising, at 480,000/s, when the run ended. Popular
  files no longer starve: 3 requests were sent again, against 5,228 before, and the p99 of writes was 0.6 s against 2.8.

Two mishaps affect the large cluster's figures. Time limits that were set too short ended the run of two checkpoints as it deleted
them, and every run of `creates`; so creates are counted by the front-ends (those in many over 5 s), and only the first run's one directory was checked by listing.
And the checkpoint that was left behind gave the scrub up to 1.5 GB/s to read, during the reads, the mix with 100 workers, and the creates in the
table. With it lookups made 761,000/s, and the larger mix 357,000.

**Not measured again.** Before, with the busiest of 80 front-ends given nine times the clients of the idlest, a checkpoint made
2.56 GB/s (42%). Synced overwrites of 4 KiB made 7,400, 13,300, 20,800 and 38,700 a second on 3, 6, 12 and 24 enclosures, which is 66% of linear,
and from 3,400 to 15,600 in one file. The plots have that series' smaller clusters.

## Faults in mid-checkpoint

80 × 24, 32 GB from 2,000 writers, whose time-out is 3 s. Red marks the fault. Every byte was read back.

![Throughput and p99 through each fault](scale-faults.svg)

| Fault | Stall | Read p99 during | Requests sent again | Before, with 43 GB |
|---|---|---|---|---|
| None | 10.5 s | 251 ms | 4,004 | about 10 s |
| One enclosure's disk at 20 MiB/s for 10 s | 13.2 s | 381 ms | 9,039 | 27.3 s, slow for 8 s |
| 20 front-ends killed, over 6 s | 12.1 s | 315 ms | 7,369 | 11.3 s, all at once |
| One frozen for 15 s | 14.1 s | 319 ms | 5,172 | 20.5 s |
| One enclosure's machine destroyed | **37.0 s** | 705 ms | 22,121 | 12.1 s, killed, with a time-out of 10 s |
| Eight cut off for 10 s | not measured again | | | 12.7 s |

- **A slow disk now costs under 3 s,** and a freeze about one time-out. At 20 × 6 the stall went from 5.3 to 7.1 s with a slow
  disk (abd3d67), and from 4.9 to 5.9 s with a freeze.
- **The destroyed enclosure cost 3 s at once, and far more later.** Writes had recovered when, 12 s after the fault, they fell to a
  tenth and stayed there. Only some seven front-ends were writing at a time. The rest seem to have been waiting to claim space:
  [the journal](scale.md#claims-of-space-queue-up) has the evidence. The loss may not be needed to bring it on.
  In simulation such claims have since become [more than twice as quick](../design/claims.md); that has not been tried on the machines.
- **Writes queue for more than 3 s with no fault at all.** Keep clients' time-outs well above that.

Data waits 30 s for a silent enclosure before it is rebuilt. Times are from `shoal status`, which lags by a few seconds.

| | 80 × 24 | 20 × 6 before | 40 × 12 before | 80 × 24 before |
|---|---|---|---|---|
| Strips lost, MiB | 500 | 1,650 | 1,750 | 1,576 |
| From the loss until healthy | 53 s | 52 s | 47 s | 40 s |
| Of that, rebuilding | 23 s | 22 s | 17 s | 10 s |

Before, more front-ends rebuilt faster. This time the rebuild was slower, and ran beside the stalled checkpoint and its restore.
Then all 80 front-ends were destroyed and a new one started. `fsck` read 1,201,227 files and 37 GB in 104 s, and found them clean.

## Power cuts

At 2b7b6b4: six enclosures, four front-ends, and `test/acks` on two other machines. Its 64 writers create, overwrite, PUT, rename and
remove, record each ack, and check each file before they change it again. In 275 s the power was cut 12 times to one enclosure
and 15 times to all six, which drops their unsynced writes.

All 64,082 names were as acked, and `fsck` was clean. No pause in the acks was longer than about 4 s, of which the power
was off for 2. The cuts keep direct writes and do not tear blocks; the enclosure's own crash tests cover those.

## All on one machine

`shoal up --frontends 80 --enclosures 24` at 94d4cbe, on 32 cores of which others used up to eight, drives in memory, 4,000 connections.

| | |
|---|---|
| Start | 2.8 s |
| Idle, all 152 processes | 2.8 cores, 6.4 GiB |
| `bench train` | passed; a stall of 1.9 s for 1 GiB |
| `bench creates` | passed; **4,000/s in one directory**, 30,200 in many |
| Killing 20 front-ends | one epoch |

With half the cores busy, one directory fell to between 630 and 1,350 creates/s. [The journal](scale.md) has the bugs that all these runs found.

## What things cost

CPU time of Shoal's own processes, system calls and upkeep included, divided by the work done in the same seconds of
these runs. These are virtual cores, and NFS without TLS. An enclosure includes its two servers.
Bytes have [become cheaper](one-machine.md#the-cost-of-a-byte) since, as measured on one machine.

| At 80 front-ends and 24 enclosures, bf8ef7d | Front-end | Enclosure | Fabric bytes | Written to flash |
|---|---|---|---|---|
| A GB of shards read | 3.3 s | 3.5 s | 1.05 GB | |
| A GB of checkpoint (a sixth of it reads) | 8.4 s | 8.5 s | 1.27 GB | 1.00 GB |
| A sample of 150 KB | 1,050 µs | 820 µs | 163 KB | |
| A lookup, with warm hints | 110 µs | 32 µs | 1.7 KB | |
| An operation of the mix with 5% writes | 213 µs | 95 µs | 10.5 KB | 1.0 KB |
| A create in one stormed directory | 2,090 µs | 1,660 µs | 42 KB | 17 KB |
| A create in a directory of its own | 640 µs | 600 µs | 6.8 KB | 9.5 KB |
| A 4 KiB overwrite, with its flush (build 1508266) | 1,020 µs | 1,250 µs | 38 KB | 47 KB |

A file with one extent takes 263 bytes of metadata in each of three copies ([costs](../../docs/internals/costs.md#size)).

## Can small runs predict a large one?

No. The model is that each unit of work has a fixed cost, taken at 20 front-ends and 6 enclosures (a25f9fa for reads, abd3d67
for the rest). It was worked out after the large run.

| CPU, both sides together | At 20 | At 80 | Error |
|---|---|---|---|
| GB read, s | 3.4 | 6.8 | −51% |
| GB of checkpoint, s | 7.6 | 16.9 | −55% |
| Sample, µs | 820 | 1,870 | −56% |
| Lookup, µs | 64 | 142 | −55% |
| Mixed operation, µs | 111 | 308 | −64% |
| Create in one directory, µs | 1,220 | 3,750 | −68% |
| Create in many, µs | 630 | 1,230 | −49% |

So cost is not fixed: stripes widen, messages get thinner, and every front-end fetches each page that changes. The larger cluster's
hosts were also busier. In another series, which had a point at 40, letting costs grow on as they had from 20 to 40 came within a quarter.
The costs at 80 would call for 44 cores in each front-end and 142 in each enclosure. They were taken at a fortieth of the planned
load, where wake-ups dominate, so a busier cluster should be cheaper for each byte; that has not been shown.
