# Reads and mounts at the whole size

*2027-01-10.*

**The questions.** [The last runs](columns-at-the-whole-size.md) left four things in the way: slow front-ends, reads that wait for the slowest enclosure, pages that wait for three copies, and the mounts.
Each now has a cure that works behind shaped links or in virtual time. Do they hold where hosts withhold the CPU, and where each message has a price? Reading the quickest strips takes five times the messages, so it may lose there.

**The answer.** They hold. With no fault, **seven saves took 1.2 to 1.6 times the limit,** over NFS, S3 and mounts, and restores took 1.4 to 1.9 times. A slow client machine still makes a mount's worst round 3.8 times.

The machines and the job are as before. The build was e40bc933, with `--behind-balancer`. All rows ran on one cluster, in this order, and each is one round. **25d8cf4e did not run on these machines,** whose clients
were steadier than the last ones: their hosts withheld 3 to 9%. Some front-end lost over half of its time in every round. Every answer was right. The benchmark stands in for the balancer, and flatters it.

| Save of 51.8 GB | Stall, s | Limit | Of it | Writers: half, 90%, last | Why the last were last | Samples' p99, s |
|---|---|---|---|---|---|---|
| NFS | 13.5 | 8.8 | 1.5 | 9.7, 10.1, 12.9 | No node stands out much. One enclosure caused 15% of the waits for a last answer | 0.31 |
| | 11.4 | | 1.3 | 8.9, 9.1, 10.7 | The same: 11% | 0.22 |
| S3 | 12.0 | 8.4 | 1.4 | 9.1, 9.7, 11.9 | A front-end whose host withheld 46% | 0.30 |
| 192 mounts, with write-behind | 13.2 | 8.6 | 1.5 | 10.3, 10.7, 12.7 | No node stands out much | **3.9** |
| | 13.2 | | 1.5 | 10.3, 11.0, 12.7 | The same | **3.0** |
| NFS, with nine times the clients at the busiest front-end | 10.6 | 8.6 | 1.2 | 9.0, 9.5, 10.2 | The same | 0.22 |
| ...S3 | 13.8 | 8.6 | 1.6 | 8.3, 11.6, 13.6 | More work: one front-end kept 6.4 times the bytes | 0.30 |
| Mounts; an enclosure destroyed after 4.6 s, and a front-end frozen after 6.0 | **32.3** | 8.5 | 3.8 | 12.4, 13.0, 30.9 | A client machine whose host withheld 61%. Nine in ten client machines had ended by 14.0 s | 9.4 |

| Restore, in the same order | Took, s | Of the limit, 6.6 to 7.0 s | Readers: half, 90%, last | Samples' p99, s |
|---|---|---|---|---|
| NFS | 9.7; 9.0 | 1.5; 1.4 | 6.2, 7.3, 8.9; 6.1, 7.2, 8.8 | 1.2; 1.0 |
| S3 | 12.4 | 1.8 | 6.4, 8.1, 12.3 | 2.2 |
| Mounts | 13.2; 12.5 | 1.9; 1.8 | 7.0, 9.8, 12.8; 6.9, 9.6, 12.2 | 0.7; 0.8 |
| Uneven clients: NFS; S3 | 10.1; 12.9 | 1.4; 1.8 | 6.1, 7.5, 9.8; 6.5, 8.4, 12.7 | 1.1; 1.9 |
| Mounts, after those faults | 15.6 | 2.2 | 8.3, 10.5, 14.3 | 6.1 |

The last readers were on one to three client machines each time.

| Up to the 90%, in the first five saves | Computing | Kernel, sending | Tunnels and other | On disk | Idle | Withheld |
|---|---|---|---|---|---|---|
| Enclosures | 5% | 13-14% | 20-21% | 4-5% | 45-50% | 6-12% |
| Front-ends | 6-9% | 6-7% | 20-22% | 0 | 51-58% | 7-13% |
| Clients: NFS and S3 | 3-5% | 6-8% | 20-22% | 0 | 64% | 4-6% |
| ...with mounts, which count as other | 2% | 4-5% | **63-66%** | 0 | 20-23% | 7-8% |

| In those saves | NFS | S3 | Mounts |
|---|---|---|---|
| Requests waited for | data 56-59%, admission 23-24%, metadata 15-19% | admission 44%, data 39%, metadata 17% | data 60-61%, metadata 25-27%, admission 11% |
| A transfer, s: typical; slowest 1% | 1.2; 2.3-2.7 | 5.3; 10.0 | 0.2-0.3; 1.8-3.1 |
| A small file, ms | 122-143; 610-672 | 91; 375 | 142-164; 905-1,065 |
| Requests sent again, in the job | 2,104, as 731 connections were shed | 91 | 0 |
| Deleting a checkpoint, s | 4.1 | | 12.6 |

In the NFS job, holes were 8.6% of the bytes written, and 59% of those bytes lay in flat stripes. Detours served 5% of the bytes read, and 86% of the reads of pages took one copy.

| Thousands a second, for 4 s | This build | 25d8cf4e, in the review | That review's bare relay |
|---|---|---|---|
| Samples, from 2,000 readers | 43 | 27 | 31 to 50 |
| Lookups; with 5% of writes | 249; 153, from 4,000 workers | 218, from 16,000 | 264 to 802 |
| Files in one directory, over NFS | 22.7 | 7 to 12 | 81 to 98 |

Listing those 95,757 names took 8.2 s over NFS, and 9.4 s over S3. Once they were deleted it still took 8.

**The storm over S3 never ended.** The last DELETE of the directory looked through all its tombstones, to see whether the directory should go. That took longer than the client's 10 s, and each of six tries began again.

## In turn with 25d8cf4e

**The questions.** How much of that gain was the machines'? Does the storm over S3 end now? Does pacing a mount's writes free its samples? What limits lookups? And what do the two faults cost over NFS?

**The answer.** The gain is smaller than the last entry's figures suggest. On the same machines, 25d8cf4e took 2.0 to 3.9 times the limit, and this build **1.5 to 2.2 times.**
Over NFS without `--behind-balancer`, nobody can be shed, and one slow front-end made it **2.8 times.**

These were 128 other machines, whose bare relay was quicker. The build was 7e678ae8. Each group of rows had a new cluster, and they ran in this order. That is two turns against one, and not three each.
Every answer was right. The two sets of machines cost 315 core-hours.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Why the last were last | Samples' p99, s | Restore, s; limit 5.8 to 6.5 |
|---|---|---|---|---|---|---|---|
| With `--behind-balancer`: NFS | 11.6 | 7.0 | 1.7 | 8.4, 8.9, 11.0 | Waiting for several enclosures | 0.30 | 13.1 |
| | 10.3 | | 1.5 | 8.9, 9.3, 10.1 | The same | 0.23 | 16.6 |
| ...S3 | 12.6 | 6.7 | 1.9 | 9.2, 9.9, 12.4 | The same: one host withheld 59% | 0.31 | 12.7 |
| | 10.8 | | 1.6 | 8.4, 9.1, 10.7 | | 0.28 | 11.8 |
| ...mounts | 13.1 | 7.0 | 1.9 | 9.2, 9.9, 12.3 | Waiting for several enclosures | 3.7 | 11.3 |
| | 11.6 | | 1.7 | 9.5, 10.0, 11.1 | Slow front-ends | 2.1 | 12.2 |
| 25d8cf4e: NFS | 28.2 | 7.2 | 3.9 | 20.4, 25.6, 27.7 | Waiting for several enclosures | 0.49 | 13.5 |
| ...S3 | 14.0 | 7.1 | 2.0 | 9.8, 11.8, 13.6 | The same | 0.43 | 14.4 |
| ...mounts | 21.0 | 6.9 | 3.1 | 14.8, 16.9, 19.4 | The same | 7.3 | 14.3 |
| With no flag: NFS | **19.6** | 6.9 | 2.8 | 9.2, 9.7, 18.5 | One front-end, whose host withheld 62% | 0.29 | 15.4 |
| ...S3 | 10.7 | 6.8 | 1.6 | 8.0, 8.8, 10.4 | Waiting for several enclosures | 0.29 | 14.7 |
| ...mounts | **15.0** | 6.9 | 2.2 | 9.5, 10.1, 14.4 | The same | 3.2 | 13.0 |
| ...NFS; a front-end frozen and an enclosure destroyed, after 4 s | 17.2 | 6.9 | 2.5 | 12.4, 13.0, 16.7 | Probably the clients' time-out of 10 s; the table blames a slow front-end | 0.52 | 16.4 |

The machines' time was spent as above. **Whole restores were no quicker than 25d8cf4e's.** Nine readers in ten ended after 7.5 to 9.7 s, against 8.7 to 12.3. But the last over NFS were on client machines whose hosts withheld half of their time.
In those two restores with shedding, most front-ends served somebody until the end, and the job sent 4,905 requests again. So a slow client's reads may still be shed from one front-end to the next.

| Thousands a second, from 16,000 workers | This build | 25d8cf4e | This build, with 20 front-ends and 4,000 workers |
|---|---|---|---|
| Lookups | 680 | 410 | 212 |
| ...with 5% of writes | 340 | 216 | 152 |

At that rate, 1.5 million lookups would take about 180 front-ends, if the enclosures kept up. The mix grows only 2.2 times from 20 to 80.

The storm over S3 now ends. It made 18,700 files a second, and deleted 8,600. Its 85,797 names were listed in 2.9 s over NFS, and once they had gone in 0.04 s.
**Over S3, which listed first, they took 10.9 s,** which is no better. A checkpoint's delete took 4.8 s over NFS, 3.9 over S3, and 13.4 through mounts.

## What stands in the way

- **Nine writers in ten** end at 1.3 to 1.5 times the limit. The relay sends no parity and makes no commit, and these stripes carry 9% of parity, or more with holes. Enclosures were idle for over two fifths of the time, but the tunnels do not show their limit as CPU.
- **The tail** is 0.7 to 4.3 s with almost no throughput. It was not traced. Over NFS with no balancer it is a slow front-end: a hand-over of its floating address [is not safe by default](../design/whose-wait.md).
- **The mounts' CPU.** One machine's eight mounts took 54 s of it for a round of about 2.2 GB each way and their share of the corpus, three fifths of that in the kernel. 25d8cf4e's took 77 s.
  So a slow client machine hurts them most, and their samples wait for seconds. Pacing the writes did not help. Nobody has profiled a mount on such a machine.

## On 32 cores

4a9de17b and 25d8cf4e took three turns each at `scripts/crowd.sh --rows cycle --protocols 'nfs s3 mount'`, with 80 front-ends and one loader. 25d8cf4e's first turn passed its limit of 200 s, and gave nothing.
The mounts gain, but **their samples wait two and a half times as long, and the stall over NFS is 8% longer.**

| Each turn, s | NFS: 25d8cf4e; new | S3 | 64 mounts |
|---|---|---|---|
| Median stall | 2.39, 2.37; 2.65, 2.57, 2.57 | 2.65, 2.72; 2.72, 2.59, 2.63 | 12.9, 12.7; 7.3, 7.2, 7.2 |
| Worst stall | 2.53, 2.48; 2.71, 2.59, 2.65 | 2.73, 2.76; 2.85, 2.62, 2.68 | 13.0, 12.7; 9.1, 7.7, 8.0 |
| Samples' p99 meanwhile | 0.79, 0.76; 0.86, 0.80, 0.79 | 0.52, 0.71; 0.84, 0.78, 0.84 | 1.5, 1.5; 3.8, 4.0, 3.5 |
| Restore | 1.75, 1.60; 1.78, 1.71, 1.64 | 1.53, 1.56; 1.58, 1.54, 1.60 | 5.4, 5.4; 4.3, 4.4, 4.3 |
| Delete | 2.36, 2.54; 2.54, 2.49, 2.43 | 2.67, 2.72; 2.80, 2.53, 2.48 | 12.3, 11.8; 3.7, 3.7, 3.6 |
