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
