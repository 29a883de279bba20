# On one machine, beside Ceph and MooseFS

On one machine, Shoal saves a checkpoint at over four fifths of a rested disk's bandwidth, in half of Ceph's time. It keeps reads quick
meanwhile, and does not notice a dead front-end. It creates files in one directory 30 times as fast as Ceph. It misses its targets
for a full cluster on that disk, for warm reads, for metadata, for one directory against many over NFS, and for scaling.

Servers and load shared 32 virtual cores (AMD EPYC) and one virtual disk. Shoal had 3 front-ends, 4 enclosures and 6+2 stripes.
Ceph 16 had 6 OSDs, 4+2 and two S3 gateways. One `shoal bench` loaded Shoal, [its baseline](baseline.md) and Ceph in turn,
three times. Every answer was checked, and every ack was durable. [figures.txt](one-machine/figures.txt) has every run.
See also [what each operation costs](../../docs/internals/costs.md), [80 front-ends](eighty-front-ends.md), which was measured later, and [many machines](144-machines.md).
Each table names its commit. Those against Ceph are the oldest, and [the cost of a byte](#the-cost-of-a-byte) is the newest.
All are from before the fixes since 7fcd523, which [cost speed](price-of-the-fixes.md).

**The disk.** `fio` wrote durably at 2,291, 1,541 and 1,712 MB/s, and read at 2,275 (worst 2,098); loopback TCP carried 24 GB/s.
Such disks may slow down after a burst, so this one rested for 6 s before each checkpoint and before `fio`. Without rest, 34 GB went at
800 to 1,060 MB/s. Another machine's held 2,000 to 2,300, and read at 3,400.

## Against the targets

![Shoal, its baseline and Ceph](one-machine/side-by-side.svg)

Cells give the median of three runs, and the worst in brackets. Misses are bold.

| Checkpoints, at 2b7b6b4 | Target | NFS | S3 | Ceph, S3 |
|---|---|---|---|---|
| Stall for 4 GiB, 128 writers, under reads | | 2.90 s (3.13) | 3.06 s (3.22) | 5.74 s (6.06) |
| ...data and parity, of `fio`'s best run | 80% | 86% (80) | 82% (**78**) | |
| ...of Ceph's stall | a third | **51%** | **53%** | |
| Read p99 during a checkpoint | a quarter of Ceph's | 15 ms (22) | 24 ms (27) | 3,064 ms (4,325) |
| Healthy; then a front-end killed | 1.1 times + 1 s | 2.97; 2.93 s (3.06) | 3.18; 3.19 s (3.55) | |
| Healthy; then one frozen | the same + a 2 s time-out | 3.11; 3.94 s (4.13) | 3.30; 4.57 s (4.59) | |
| Healthy; then two drives lost | 1.5 times | 3.44; 3.93 s (4.07)¹ | 3.45; 3.87 s (**7.34**)¹ | |
| Cold restore, MB/s² | 1,820 | 2,423 (**1,018**)¹ | 2,231 (**1,398**)¹ | |
| Cold shards, MB/s² | 1,820 | 2,586 (**1,132**)¹ | 2,635 (**1,590**)¹ | |

| Small requests, at b993b14 | Target | NFS | S3 | Ceph, S3 |
|---|---|---|---|---|
| Warm samples, 64 readers, MB/s | 4 times Ceph's | **2,182** (1,492) | **2,807** (2,775) | 1,025 (955) |
| Creates/s in one directory, 2,000 writers | 20 times Ceph's | 50,647 (44,813) | 48,669 (37,251) | 1,701 (1,645) |
| ...against many directories | 80% | **70%** (67) | 81% (**71**) | |
| ...the same, with increasing names | 80% | **73%** (73) | 80% (**75**) | |
| ...the same, for deletes | 80% | **66%** (66) | 80% (**79**) | |
| ...the same, for write-then-rename³ | 80% | **59%** (57) | 94% (85) | |
| Metadata ops/s, 256 workers, 20,000 files | 10 times Ceph's | **76,647** (74,781) | **44,433** (39,661) | 12,063 (11,709) |
| 256 writers on one file, against a file each³ | 50% | **46%** (45) | 106% (100) | |

¹ In these worst runs the host withheld 40 to 568 CPU-seconds. In all others it withheld at most 17, but for 59 in Ceph's median stall.
² The guest's cache was dropped. Most of these beat `fio`, so the host's may have helped. ³ S3 has no rename and no partial write, so these are PUTs.

The target of 60,000 creates/s was **not reached** on the disk: the best run made 58,935. That was at 0db474c, where three more
runs of Shoal alone made 55,527 (54,328) creates/s over NFS and 42,373 (42,211) over S3, and 76,253 and 43,511 metadata ops/s.

| Worst of 20 stalls at 80% full, against the median when empty (target 1.3) | NFS | S3 |
|---|---|---|
| On the disk, with rests of only 1 s; one run, at 0db474c | **3.75**: 10.4 s against 2.8 | **3.22**: 10.8 s against 3.3 |
| On tmpfs and 8 cores of a busy machine; three runs, at b993b14 | 1.28; 0.96; **1.34** | **1.36; 1.49; 1.36** |
| On tmpfs and all 32 cores of a quiet one; three runs, at 896274d | 1.20; 1.26; 1.16 | 1.07; 1.05; 0.96 |

| The baseline, 3aac1f7 | Stall | Read p99 | Samples, MB/s | Creates/s | Metadata ops/s |
|---|---|---|---|---|---|
| NFS | 3.45 s (3.91) | 179 ms (202) | 1,694 (994) | 36,089 (31,451) | 62,247 (52,984) |
| S3 | 3.19, 3.65 s, one hung | 69, 70 ms | 1,675, 2,075, one hung | 27,252 (23,802) | 38,726 (34,661) |

The baseline has [a livelock](../design/transactions.md) that 4b111a0 fixed, which is the likely cause of its two hangs. No run of the later commits failed.

## Scaling

![Throughput against front-ends and enclosures](one-machine/scaling.svg)

Each node being added has one core, the load grows in step, and **the drives are on tmpfs**. The target is 85% of linear. Medians of three, at b993b14.

| | NFS | S3 |
|---|---|---|
| 1 to 8 front-ends: sample reads, MB/s | 691 to 3,328: **60%** | 750 to 3,826: **64%** |
| ...checkpoint writes, MB/s | 907 to 3,230: **45%** | 366 to 2,115: **72%** |
| ...creates/s in one directory | 19,111 to 61,087: **40%** | 11,230 to 46,020: **51%** |
| ...metadata ops/s | 24,588 to 141,610: **72%** | 14,473 to 56,573: **49%** |
| 4 to 12 enclosures: small overwrites/s | 13,572 to 31,634: **78%** | 9,631 to 22,975: **80%** |

## IO500 through the native mount

One run each, at a8c5a39: four ranks with a mount each, drives in memory, and phases of 4 s where the rules ask for 300, so these are not valid scores.
Other work kept the machine's load between 50 and 120, and an earlier pair of runs gave about half these rates. Trust only the large ratios.

| | Shoal | Shoal, `dir-cache=1s` | MooseFS 4.57, three copies |
|---|---|---|---|
| ior-easy-write, GiB/s | 1.50 | 1.28 | 1.52 |
| ior-easy-read, GiB/s | 1.85 | 2.34 | 1.01 |
| ior-hard-write, GiB/s | 0.32 | 0.21 | 0.57 |
| ior-hard-read, GiB/s | 0.10 | 0.14 | 0.19 |
| mdtest-easy-write, operations/s | 380 | 660 | 6,500 |
| mdtest-easy-stat, operations/s | 490 | 2,200 | 10,000 |
| mdtest-easy-delete, operations/s | 200 | 600 | 7,600 |
| mdtest-hard-write, operations/s | 230 | 430 | 1,100 |
| mdtest-hard-stat, operations/s | 400 | 2,200 | 12,000 |
| mdtest-hard-read, operations/s | 230 | 980 | 3,700 |
| mdtest-hard-delete, operations/s | 150 | 600 | 7,300 |
| find, operations/s | 14,000 | 75,000 | 590,000 |
| ior-rnd4K-easy-read, GiB/s (not scored; MooseFS probably read its page cache) | 0.007 | 0.015 | 4.3 |
| Score | 0.50 | 0.93 | 2.54 |

With a file for each rank Shoal keeps up, and in one shared file it has half the rate. Its small-file phases are 5 to 50 times slower, or 2 to 13 times with `dir-cache`. Each rank makes one call at a time, so they measure latency, and the two do not promise the same:

| | Shoal | MooseFS, by its design (not tested here) |
|---|---|---|
| A create, when it returns | Is synced on three drives | Is in one master's memory, and in a log that has not been synced |
| A `stat` | Asks the drives about every part of the path | May be answered from the client's cache, for a second |
| Losing a metadata server | Costs nothing | Stops the cluster until the master is back |

The worst thing that it showed was [the cost of a path](../design/mount.md#what-a-path-costs). That is down from 11 round trips to 7 in the first column, and to 2 in the second.
The next was ior-hard-read. The mount has since learnt to read ahead at a stride, which took one such reader from 35 to 260 MB/s.
[Performance](../../docs/performance.md#large-transfers-through-one-mount) has its rates for one large file.

## The misses

- **A third of Ceph's stall** would be 3,000 MB/s with parity, more than this disk has.
- **The full cluster.** On the disk, stalls swung between 2.1 and 10.8 s about every four rounds, and the third in the *empty* cluster took 11.2 s.
  That looks like [the disk's limit on bursts](../design/checkpoint-stall.md), but `fio` was not run on that machine. With the disk out of the way and cores to spare the target is met,
  at stalls of 1.1 to 2.0 s (3.6 in the one run whose host withheld 234 CPU-seconds). On the disk it is not shown to be.
- **Samples and metadata** are 2.1 to 2.7 and 3.7 to 6.4 times Ceph's. Their cost is [messages and wake-ups](../design/samples.md), in four processes
  on the same cores, with [no hot spot](../design/small-requests.md). Over S3, a touch is a whole PUT.
- **One directory, or one file, against many.** Front-ends lose swaps to each other there, and a page with rivals takes
  [two trips to change](../design/cells.md), not one. That is the likely cause. The rates rose, but those of many directories rose more.
- **Scaling with front-ends.** At 8, their cores were still 74% to 93% busy, except in creates, so each request costs more: probably because batches
  are smaller and hints staler. The fixed cores of the enclosures were also 60% to 75% busy under reads and NFS checkpoints.
- **Scaling with enclosures.** At 12 their cores were 72% to 88% busy, against 87% to 94% at 4, so they were no longer the only limit.

## The cost of a byte

With stripes of 22+2, a GB of shards costs 56% of the CPU that it did at 0f42d24, and 2.3 times that of a bare relay. Samples, checkpoints
and one client alone miss their targets.

`scripts/data-path.sh --seconds 2` at a8caa72: 2 front-ends, 24 enclosures and 22+2 on tmpfs, Reno everywhere, 32 quiet cores. CPU is that of front-ends, servers and enclosures.
The [floor](../../docs/bench.md#the-cost-of-a-byte) includes the write to tmpfs. Cells give the median, then the three runs. The host withheld CPU in the first. Misses are bold.

| CPU-seconds for a GB | 0f42d24 | a8caa72 | Ratio | Target | Floors |
|---|---|---|---|---|---|
| Checkpoint, NFS, 48 writers | 7.00 (7.88, 6.73, 7.00) | 5.67 (6.55, 5.58, 5.67) | **0.81** | 0.70 | 2.2 |
| Checkpoint, S3 | 7.55 (8.38, 7.50, 7.55) | 6.74 (7.63, 6.74, 6.70) | **0.89** | 0.80 | 2.7 |
| Shards | 4.79 (5.71, 4.78, 4.79) | 2.68 (3.48, 2.63, 2.68) | 0.56 | 0.70 | 2.3 |
| ...written by 48 NFS writers | 5.14 (5.52, 5.14, 5.10) | 2.97 (3.47, 2.97, 2.96) | 0.58 | 0.70 | 2.5 |
| ...written and read over S3 | 4.53 (4.93, 4.47, 4.53) | 2.52 (2.75, 2.52, 2.48) | 0.56 | 0.70 | 2.1 |
| ...written by one NFS writer | 5.35 (6.86, 5.25, 5.35) | 3.28 (4.39, 3.28, 3.14) | 0.61 | 0.70 | 2.8 |
| ...in durable writes of 64 KiB | 8.83 (9.95, 8.25, 8.83) | 6.89 (8.39, 6.59, 6.89) | **0.78** | 0.70 | 5.8 |
| ...in unstable writes of 64 KiB¹ | the same | 2.63 (2.81, 2.63, 2.55) | 0.30 | 0.70 | 2.2 |
| Samples of 150 KB | 13.95 (17.10, 13.84, 13.95) | 11.20 (13.45, 11.20, 11.16) | **0.80** | 0.65 | 6.0 |
| Shards, on ten cores² | 2.94 (4.19, 2.80, 2.94) | 1.64 (2.06, 1.64, 1.56) | 0.56 | 0.70 | |
| Samples, on ten cores² | 9.65 (14.37, 9.65, 9.08) | 5.73 (6.78, 5.64, 5.73) | 0.59 | 0.65 | |

| MB/s | 0f42d24 | a8caa72 | Ratio | Target |
|---|---|---|---|---|
| Checkpoint, NFS | 3,207 (2,833; 3,336; 3,207) | 3,553 (3,243; 3,814; 3,553) | 1.11 | |
| Checkpoint, S3 | 3,001 (2,732; 3,176; 3,001) | 3,470 (2,736; 3,470; 3,530) | 1.16 | |
| Shards | 5,000 (3,862; 5,081; 5,000) | 8,370 (6,207; 8,867; 8,370) | 1.67 | |
| Samples | 1,716 (1,249; 1,723; 1,716) | 2,029 (1,603; 2,062; 2,029) | 1.18 | |
| One NFS reader | 2,073 (1,618; 2,130; 2,073) | 2,325 (1,774; 2,325; 2,435) | **1.12** | 1.2 |
| One NFS writer, durable writes | 1,372 (1,080; 1,418; 1,372) | 1,372 (1,083; 1,399; 1,372) | **1.00** | 1.7 |
| ...unstable writes¹ | the same | 2,340 (2,100; 2,398; 2,340) | 1.71 | 1.7 |
| ...durable writes of 64 KiB | 146 (126; 146; 151) | 247 (220; 247; 249) | **18%** of 1 MiB | 40% |
| ...unstable writes of 64 KiB¹ | the same | 832 (762; 858; 832) | **36%** of 1 MiB | 40% |
| One bare TCP stream | | 5,310 (4,457; 5,310; 6,301) | | |

¹ With `--unstable`, as `shoal mount --write-behind` writes. Other NFS clients get durable writes. ² There `shoal up` finds the machine
[crowded](../design/message-price.md), and schedules its nodes for less CPU, which 0f42d24 did not.

Reading one writer's file takes 6.4 fabric reads a MiB, of strips and metadata, where it took 13.1; after unstable writes, 3.6. After writes
of 64 KiB it takes 49 where it took 134, or 3.9 if they were unstable. [The journal](../design/read-cost.md) says where the rest of a read's cost lies.

Scaling still misses its aims. This is `scripts/scaling.sh --seconds 2` over NFS at the same commit, with medians of three. The machine was not that of
[the earlier figures](#scaling), and no older build ran beside it. So these runs cannot tell whether the lower rates are the code's.

| | Medians | Of linear | In each run | Aim |
|---|---|---|---|---|
| 1 to 8 front-ends: sample reads, MB/s | 622 to 2,761 | **55%** | 66%, 55%, 70% | 85% |
| ...checkpoint writes, MB/s | 644 to 2,932 | **57%** | 26%, 57%, 47% | 85% |
| ...creates/s in one directory | 14,330 to 36,300 | **32%** | 37%, 32%, 41% | |
| ...metadata ops/s | 20,971 to 92,580 | **55%** | 63%, 55%, 66% | |
| 4 to 12 enclosures: synced 4 KiB overwrites/s | 14,934 to 33,941 | **76%** | 83%, 76%, 77% | 90% |

## Not measured

Ceph over NFS (slower than its S3 in an earlier trial), Ceph and the baseline under faults, and any real flash or network.
Runs last seconds, not hours.

## To repeat it

    scripts/compare.sh --brief --rest 6 baseline=3aac1f7 current=. ceph=/path/to/cluster.json
    scripts/scaling.sh --seconds 2
    scripts/data-path.sh --seconds 2
    scripts/plot.py journal/runs/one-machine/figures.txt

In the plots, "later" is 0db474c. [Benchmarks](../../docs/bench.md) explains the workloads.
