# Eighty front-ends

With 80 front-ends over 24 enclosures on one machine, a checkpoint stalls about as long as it does with four. At 0f42d24 it stalled
for four to ten times as long. [Arenas](../design/arenas.md) and [wide directories](../design/wide-directories.md) made the difference.
The commits 211ca8e and 23fc1e4, named below, were later combined into 6c8090a. All the runs are from before the fixes since 7fcd523, which [cost speed](price-of-the-fixes.md).

## On one machine

32 virtual cores (AMD EPYC) ran all 152 nodes and 2,000 writers, with drives on tmpfs. *The reference* is 0f42d24 with four front-ends,
on the same load. It and 211ca8e took turns, three times. Every answer was checked. Cells give the median, and the worst run in brackets.
These medians meet every limit. Those in bold miss the aim.

    scripts/crowd.sh --rows full,large,creates,naming,rename,list,metadata,replace,small

| Checkpoints of 4 GiB | Limit; aim | NFS | S3 |
|---|---|---|---|
| Stall with drives of 1 GiB¹ | 1.5 times the reference; the same | **2.67 s** (3.04) against 2.32 | 2.49 s (2.63) against 2.53 |
| Stall with drives of 64 GiB | the same | **2.48 s** (2.62) against 2.41 | **2.43 s** (2.61) against 2.27 |
| Worst of ten rounds, against the median | 1.5; 1.2 | 1.11 (1.38) | 1.04 (1.04) |
| Worst of ten at 80% full, against the empty median | 1.5; 1.2 | **1.22** (1.29) | 1.19 (1.58)² |
| Requests sent again | none | none | none |
| Space taken by 5.1 GB, with drives of 64 GiB | 1.25 times, and open segments | 14.5 GB against 65 | 14.5 GB against 65 |

| Files of 4 KiB | Limit; aim | NFS | S3 |
|---|---|---|---|
| Files/s in one new directory | half the reference; the same | **17,100** (15,900) against 25,100 | **17,500** (16,600) against 25,800 |
| ...against a directory each | 80%; 90% | 97% (92) | 102% (97) |
| ...with increasing names | the same | 91% (90) | 105% (97) |
| ...with random names | the same | **88%** (85) | 100% (98) |
| In 128 shared directories, against one each | 55%; 80% | 88% (84) | 83% (77) |
| By write-then-rename | the same | 91% (77) | |
| Deletes in one directory, against one each | 60%; 80% | 83% (78) | **69%** (61) |
| Deletes in 128 shared directories | none | 65% (61) | 29% (26) |

| Others | Limit; aim | NFS | S3 |
|---|---|---|---|
| Listing 100,000 new names | twice the reference; the same | **2.03 s** (2.05) against 1.49 | **4.47 s** (4.97) against 4.10 |
| Listing once they are deleted | 2 s; the reference | **0.78 s** (0.83) against 0.11 | under 0.01 s |
| Metadata with 5% writes, against lookups alone | none; 70% | 87% (85) | 71% (69) |
| Slowest replacement of one name, by 16 clients | none; 1 s | **1.04 s** (1.54) | 0.18 s (0.23) |
| Stall with 3 front-ends over 4 enclosures | within 10% of 0f42d24 | 1.65 s (1.70) against 1.90 | 1.70 s (1.72) against 1.89 |
| ...files/s in one directory | the same | 38,000 (37,900) against 37,800 | 39,300 (39,000) against 35,500 |

¹ The reference ran five rounds here, and not ten. ² In that run the host withheld 253 CPU-seconds, and about 40 in each of the others.
An earlier run over NFS, whose host withheld 1,726, stalled for 5.35 s, and its two ratios were 1.81 and 1.55.

**On a cluster that has only just started,** one directory over NFS once gave 71%, 84% and 79% of a directory each. So it was run nine more times
at 386be9e, in turn with the reference, on a machine that ran nothing else (`scripts/crowd.sh --rows creates --protocols nfs`). The low runs
are those in which the host withheld the most CPU: 221 CPU-seconds in the first, and 1 in the last.

| | Median | Every run |
|---|---|---|
| Files/s in one directory | 14,000 against 22,000 | 8,400, 11,500, 13,700, 13,700, 14,000, 14,000, 14,700, 15,300, 14,900 |
| ...against a directory each | 90% | 68, 83, 95, 92, 96, 90, 89, 91, 88 |
| In 128 shared directories | 87% | 80, 81, 91, 90, 93, 89, 85, 87, 87 |
| Deletes in one directory | 76% | 62, 79, 77, 75, 78, 74, 82, 76, 71 |

**After the changes to the write path,** the stall over NFS was measured again at 383b391, in turn with the reference: 3.69, 2.74 and 3.14 s against 3.76, 2.42 and 3.08.
The worst of ten rounds was 1.47, 1.04 and 1.16 times the median, and no request was sent again. At fada19e one directory made 91%, 89% and 81% of a directory each.

**The other misses.**
- **Stalls and creates against the reference.** The machine is out of CPU, and with 80 front-ends a message carries about two operations.
  So each pays for [more wake-ups](../design/message-price.md), wherever its file is.
- **Listings.** A wide directory's names lie in 1,024 lanes, and [a listing reads them all](../design/lanes.md), even when they are empty.
  An S3 DELETE may also have to learn whether it has emptied its directory, which is the likely reason for its lower shares.
- **One name.** Every rename onto it changes the same record, so [they take turns](../design/claims.md#starvation-on-one-hot-name).

## On separate machines

The same 80 and 24 ran on 24 virtual machines, with clients on 8 more, at 23fc1e4. The bare network carried 3.76 GB/s. This is one run.

| Five checkpoints of 26 GB in a row | Stalls, s | Worst round's share of the network |
|---|---|---|
| NFS | 12.6, 12.9, 12.8, 11.7, 11.6 | 54% |
| S3 | 11.8, 11.7, 12.0, 11.9, 12.8 | 54% |

Reads meanwhile had a p99 of 4 to 5 s. [The journal](crowd-on-machines.md) has the command, and the runs that did worse.

**Later runs missed half of the network's rate.** They used two other sets of machines, and another program to measure the network. On the first set, hosts
withheld up to half of the front-ends' CPU time, and one machine of enclosures was far slower than the rest. The older build did no better there.

| Build | Network, GB/s | | Stalls, s | Median round's share | Worst round's |
|---|---|---|---|---|---|
| 418668d | 3.14 | NFS | median 17.0, worst 22.3 | 49% | 37% |
| 60fa887 | the same machines | NFS | median 16.7, worst 19.8 | 50% | 42% |
| 60fa887 | 4.09 | NFS | 14.7, 12.7, 13.7, 10.6, 13.4 | 48% | 43% |
| 60fa887 | the same machines | S3 | 11.0, 15.8, 11.5, 13.9, 11.2 | 55% | 40% |

Every answer was right. Between 54 and 592 requests were sent again in each run.

## In virtual time

`go test ./test/crowd -cycle` runs the cycle at this size in CI, under exact replay, and asserts on counters. It has also been run with
[320 front-ends, and with 576 drives](../design/watching.md#the-training-cycle-at-320-front-ends-and-at-576-drives). At 320, one directory loses more races than the test allows.
