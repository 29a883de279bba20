# At size, on separate machines

2027-01-09. Two questions that 32 cores cannot answer, written before the machines were borrowed:

1. With 80 front-ends over 24 enclosures, what share of the bare network does the worst checkpoint get, and what is the read p99, with no fault and with a slow enclosure? The gate is 60%, and the aim 80%.
2. With cores of their own, do files a second in one directory, the metadata mix and small overwrites grow from 20 front-ends to 80, with enclosures in proportion?
   The gate is 85% of the growth of the bare network's calls, and twice b52cb85's files on the same machines. The aim is 60,000.

The write path has changed, so the power is also cut under load.

## The plan

8 machines with three enclosures each and 16 with five front-ends each, of 8 cores, and 16 clients of 4. The small cluster uses a quarter of each kind.
The final build and b52cb85 take turns, three times each, on a new cluster each time. Overlapping ranges are undecided.
The checkpoint is that of [the runs which set the gate](crowd-on-machines.md#measured-again-and-missed), with three rounds:

    bench train --size 24GiB --writers 2000 --small-files 8 --rounds 3

## The checkpoint

The final build was 6955fb82. Later commits change only the benchmark, a help text and the wording of the code. It was the load for both builds, and no answer was wrong.
Drives had 3 GiB, on the machines' disks. The tunnels between the machines use their cores, and ignore DSCP.

The bare network carried 3.47, 3.16 and 2.96 GB/s: before the first turn, and in the middle of the others. Shares are of the highest, less parity, so 100% is 8.2 s for the 26.03 GB.
The median host withheld 1% or 2% of the CPU time that its machine wanted. In the three turns, the worst withheld 41%, 10% and 58% from the final build, and 19%, 61% and 63% from b52cb85.

| | Stalls in the three turns, s | Worst rounds' shares | Samples' p99 while saving, s | ...afterwards | Restore, s | Sent again |
|---|---|---|---|---|---|---|
| Final, NFS | 12.9 **16.4** 13.6; 10.1 10.9 11.3; 13.0 12.3 13.0 | **50%**; 72%; 63% | 32.1; 5.6; 11.7 | 25.0; 10.2; 9.9 | 17.3; 9.2; 10.7 | 159; 0; 0 |
| b52cb85, NFS | 11.0 11.3 11.8; 11.0 12.2 12.0; 11.6 11.3 11.9 | 69%; 67%; 69% | 12.5; 12.5; 8.3 | 11.1; 10.0; 8.8 | 11.7; 10.7; 10.1 | 0; 0; 13 |
| Final, S3 | 11.7 12.7 11.4; 11.1 12.1 11.3; 13.1 13.0 12.0 | 64%; 68%; 62% | 12.3; 11.2; 9.5 | 8.6; 8.0; 9.0 | 9.2; 8.3; 9.7 | 45; 68; 56 |
| b52cb85, S3 | 13.5 15.8 13.6; 16.4 15.2 14.5; 12.8 14.0 13.9 | 52%; 50%; 58% | 14.8; 15.2; 6.9 | 9.8; 8.8; 6.4 | 9.8; 10.5; 9.5 | 220; 175; 356 |
| Final, NFS, with a slow enclosure | 15.6 12.3; 14.6 11.3; 14.6 12.9 | **52%; 56%; 56%** | 22.7; 19.5; 23.7 | 19.1; 14.9; 17.6 | 14.0; 13.0; 15.4 | 4; 0; 1 |

**The gate is met over S3, which beats b52cb85. It is missed over NFS, in one turn of three, and with a slow enclosure.** Over NFS the ranges overlap, but b52cb85 was the steadier, and met the gate in all three.

- **The slow enclosure** was stopped for 450 ms in every 500, from about a quarter of the way through the first checkpoint. It was avoided only after 4, 10 and 8 s, and in each turn it was avoided a second time, 18 to 27 s later. b52cb85 was not tried with it.
- **Healthy enclosures were avoided** three times, once and three times in the turns' runs with no fault. The turns with three were the slower ones. Their hosts also withheld more, so it is not known whether avoiding them was right.
- **The worst run was also the first** to write to those machines' disks. That is a guess at its cause, and no more.
- **The cleaner still copied** 38 GB while clients wrote 156 GB, in the first turn. [It waits for a lull](../design/when-to-clean.md) of 30 s, or for room to run short. A restore and a delete take about that long here, and the cluster had only 158 GiB. We did not find out which it was, or when it copied.
- **The samples' p99 is mostly a backlog.** 32 readers must issue 200 a second, and fall behind once a read takes 160 ms. With `--readers 2000`, in one run of two rounds each, it was 0.94 s against b52cb85's 1.06 while saving, and **6.5 s against 2.4** afterwards. The worst stalls were 12.4 and 12.1 s.

Shards were read at 4.17 GB/s, in one run.

## Growth

The small cluster ran once on each quarter of the machines. The load was over NFS, for 4 s. These are the large cluster's commands; the small one had a quarter of the workers.

    bench creates --writers 2000 --file-size 4KiB --duration 4s --kinds rank --spreads one
    bench metadata --workers 2048 --duration 4s
    bench overwrite --writers 1024 --range-size 256KiB --layouts separate --duration 4s

| Thousands a second | 20 over 6 | 80 over 24 | Growth of the median | Of the bare network's | b52cb85, 80 over 24 |
|---|---|---|---|---|---|
| The bare network's calls | 73; 84; 69; 79 | 629; 575; 568 | 7.5 | | |
| Files in one directory | 4.8; 5.4; 4.7; 5.3 | 15.5; 13.5; 15.4 | 3.1 | 40% | 14.2; 12.6; 13.9 |
| The metadata mix | 27.4; 31.2; 28.1; 33.0 | 45.4; 56.4; 41.3 | 1.5 | 20% | 54.2; 49.6; 50.0 |
| Small overwrites | 8.2; 8.8; 7.8; 8.9 | 27.2; 29.8; 29.0 | 3.4 | 45% | 25.5; 23.2; 25.3 |

**Every row misses the gate,** and files are 1.1 times b52cb85's, with ranges that overlap, where the gate is 2.
The bare network has 16 calls in flight for each pair of machines, so its load grew 16 times while Shoal's grew 4. Against 4, the three rows reach 76%, 38% and 85%.

The mix's setting was poorly chosen. Lookups alone made only 50,000 a second with it. In one last run, with `--workers 16384 --connections 2000 --duration 10s`, they made 376,000, and the mix 226,000.
So either the front-ends' hints were still cold, or there were too few workers. The small cluster was not run that way.

## Power cuts

At 80 over 24, `test/acks` ran for 150 s beside twelve checkpoints of 1 GiB from 500 writers. The power was cut three times to all the enclosures, and twice to three of them, for 2 s each. That drops their unsynced writes, but keeps direct ones.

All 54,968 names were as the 135,041 acks said, the checkpoints were read back whole, and `fsck` was clean. The worst stall was 5.4 s, against a median of 2.2.

## The ceilings of one node

c12548a0, on one machine with 32 virtual cores, and drives in memory. Each cell has three runs.

    scripts/scaling.sh --frontends 1 --cores 8 --enclosures '' --seconds 2

| One front-end on 8 cores, over 4 enclosures | NFS | S3 |
|---|---|---|
| Shards, MB/s | 5,864; 5,613; 5,970 | 6,064; 7,045; 7,042 |
| Samples of 150 KB, MB/s | 2,844; 2,717; 2,723 | 2,183; 2,643; 2,526 |
| A checkpoint of 4 GiB, MB/s | 1,431; 2,843; 2,889 | 1,226; 2,748; 2,064 |
| The metadata mix, a second | 79,082; 74,716; 85,136 | 46,128; 43,670; 44,559 |
| Files a second in one directory | 38,804; 37,430; 41,200 | 23,509; 25,124; 23,481 |

Its cores were 81% to 89% busy in the reads and the mix. In the first run's checkpoints they were half idle, and the enclosures' were busier than in the others; we did not find out why.

    taskset -c 16-31 go run ./test/flood -shoal bin/shoal -cores 0-15 -duration 1.5s

| One enclosure and its servers on 16 cores | GB/s | CPU-seconds for a GB, median |
|---|---|---|
| Reads that are not cached | 14.8; 14.8; 15.0 | 0.95 |
| ...that are | 20.4; 23.4; 25.1 | 0.55 |
| Cached samples | 13.9; 16.9; 17.4 | 0.82 |
| Writes | 10.6; 10.7; 11.2 | 1.40 |
