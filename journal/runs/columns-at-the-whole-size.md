# Columns at the whole size

*2027-01-10.*

**The questions.** With a machine for each node, do [columns](../design/columns.md) end the convoy behind the slowest enclosure, now that upkeep runs beside them? Does the map stay still?
Do the cures for long round trips hold where the delay follows the hosts' load? And what is the bottleneck then? Shaped links on one machine cannot tell, since they withhold no CPU, and eight front-ends are not eighty.

**The answer.** The stall fell from 5.2 to 5.8 times the limit to **1.6 to 2.5 times.** Nine writers in ten end within 1.1 to 1.5 times the limit. In three saves of four, all the rest was one slow front-end.

The machines and the job are [those of the review](where-the-time-goes-at-25d8cf4e.md), with `scripts/machines.sh` and `--table`. The new build was f1b793ad: columns, the slower judge and the cures for long round trips, with no shedding.
It ran first, over NFS and then S3 on one cluster. 25d8cf4e then ran over NFS on a new cluster. **That is one turn each, and not three.** The hosts withheld 17 to 27% of the enclosures' time. Every answer was right.

The limit is that of the bare relay which ran just before each job: 51.8 GB at 5.5 to 6.2 GB/s, plus 18,000 files at 65,000 to 77,000 a second. It is soft. The relay ran for only 6 s, on hosts whose load changes,
and Shoal's best seconds over NFS passed its mean. Against the review's 8.0 s, the new stalls are 1.9 to 2.8 times.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Front-ends | Epochs | Why the last were last |
|---|---|---|---|---|---|---|---|
| 25d8cf4e, NFS | 49.7 | 8.6 | 5.8 | 42.0, 44.9, 49.1 | 46.4, 48.5, 49.1 | 121 | Waiting for eight slow enclosures |
| | 45.1 | | 5.2 | 29.6, 38.2, 44.4 | 39.6, 43.0, 44.4 | 16 | Waiting for four |
| New, NFS | 18.5 | 9.6 | 1.9 | 10.6, 12.0, 18.0 | 11.4, 13.0, 18.0 | 2 | One front-end, whose host withheld 57% (others 6%) |
| | 15.5 | | 1.6 | 10.1, 10.9, 14.5 | 10.9, 11.7, 14.5 | 1 | One front-end: 60% |
| New, S3 | 15.3 | 8.8 | 1.7 | 12.6, 13.5, 15.1 | 13.3, 14.0, 15.1 | 2 | Waiting for two enclosures: 52% and 55% |
| | 22.4 | | 2.5 | 9.3, 9.9, 21.0 | 9.8, 11.0, 21.0 | 2 | One front-end: 61%. Its clients sent 13 requests again |

| Up to the 90%, in saves | Computing | Kernel, sending | Tunnels and other | On disk | Idle | Withheld |
|---|---|---|---|---|---|---|
| 25d8cf4e: enclosures | 3% | 10% | 13-14% | 2% | 52% | 19-20% |
| ...front-ends | 4% | 4% | 12% | 0 | 68-70% | 11-12% |
| New: enclosures | 4% | 12-13% | 15-18% | 3-4% | 38-44% | 18-27% |
| ...front-ends | 5-8% | 5% | 17-19% | 0 | 56-59% | 12-14% |
| ...clients | 2-4% | 5-7% | 17-20% | 0 | 61-64% | 10-12% |

| In saves | 25d8cf4e, NFS | New, NFS | New, S3 |
|---|---|---|---|
| Requests waited for | admission 40-67%, the drives 30-53% | data 51-54%, metadata 22-23%, admission 20-22% | admission 37-42%, data 35-38%, metadata 19-25% |
| A transfer, s: typical; slowest 1% | 1.7-3.5; 15-32 | 1.2-1.3; 2.8-3.2 | 5.0-5.8; 10-11 |
| A small file, ms | 106-110; 590-1,409 | 187-188; 881-1,475 | 116-203; 676-1,286 |
| A sample, ms | 47-79; 399-1,122 | 91-107; 379-885 | 42-150; 291-860 |
| Requests sent again, in the whole job | 12,930 | 22 | 94 |

| Restore | Took, s | Of the limit | Readers: half, 90%, last | Why the last were last |
|---|---|---|---|---|
| 25d8cf4e, NFS | 23.0; 25.2 | 3.2; 3.6 | 8.8, 11.6, 22.5; 16.0, 18.4, 21.5 | A slow client machine; nine slow enclosures |
| New, NFS | 23.9; 12.8 | 3.4; 1.8 | 6.9, 9.0, 23.5; 7.0, 9.1, 12.5 | A slow client machine; one enclosure, with 65% of the waits for a last answer |
| New, S3 | 11.5; 22.8 | 1.7; 3.3 | 6.6, 8.7, 11.2; 7.4, 10.2, 21.9 | Slow client machines, both times |

A sample's slowest 1% in those restores was 2.2 to 7.3 s. Deletes took 6.2 s over NFS, and 10.5 over S3.

**The prices.** Holes were 22.6% of the bytes written. Typical small files and samples are slower during a save, since the links are now full. In seven minutes the tree moved 6,941 nodes, and the map had 39 epochs in all.

**Small files.** One storm of 4 s made 17,600 files of 4 KiB a second over NFS, and 14,700 over S3. The review had 7,000 to 12,000, and 1,700 to 4,200. That is half of what virtual time promised,
and listing them still took 7.5 s over NFS and 10 to 14 s over S3, where it promised under 2. So the cures for long round trips help much less when delays follow the load.

**What follows.** Move clients off slow front-ends. Then reads, which still wait for the slowest enclosure, for data and for pages alike.

## With shedding

**The questions.** Does a slow front-end's tail go when it [sheds its clients](../design/shedding.md), where the cause is a host that withholds the CPU? What do the mounts get? And does a second turn of 25d8cf4e agree with the first?

**The answer.** Shedding moved the tail from slow front-ends to slow client machines, which are outside Shoal. The stall was 1.8 and 2.2 times the limit in the two runs that gave a table, and **up to about 4 times in one that did not.**
The mounts were slow.

These were 128 other machines, with another processor. In the first turn, half of the front-ends and of the clients had over a fifth of the CPU time that they wanted withheld, and the worst client 77%.
The new build was e52bb400, less three lines on floating addresses. It still wrote stripes again for want of other work, which it did 25 times in the first job. Its front-ends had `--behind-balancer`, without which nobody is shed over NFS, and not `--shed-forcibly`.
**The benchmark stands in for the balancer, and flatters it:** a client that is shed reconnects at once, and always to another front-end. The rows are in the order in which they ran, and each is one save.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Front-ends | Why the last were last |
|---|---|---|---|---|---|---|
| Shedding, NFS | 32.6; 25.8; 21.1 | | 2.6 to 4.0, by the next row's limit | | | Unknown: see below |
| ...again, on that cluster | 17.9 | 8.2 | 2.2 | 9.9, 11.3, 16.8 | 14.0, 15.2, 16.8 | Two client machines, with 37% and 62% withheld |
| f1b793ad, which does not shed | 24.2 | 8.8 | 2.8 | 10.2, 11.2, 23.7 | 12.0, 13.6, 23.7 | Two front-ends: 58% each |
| Shedding, S3 | 14.3 | 8.1 | 1.8 | 10.4, 11.3, 14.0 | 11.6, 12.5, 14.0 | Waiting for four enclosures |
| ...192 mounts with write-behind | 53.9 | | 6.6, by the last row's limit | | | Unknown |
| 25d8cf4e, NFS | 42.7 | 8.2 | 5.2 | 17.1, 20.1, 41.6 | 19.7, 20.8, 41.6 | Two front-ends: 61% each |

**Two jobs passed the deadlines that I had set,** 5 minutes for three rounds and 170 s for the mounts' one. A job that fails prints no table, so their causes are lost. The first left a healthy cluster.
Many of its slow requests had lain for seconds in the front-ends' sockets. Slow client machines would explain it, since they set the pace of the next run, but **shedding itself is not ruled out:**
3,719 connections were shed in those three rounds, and 645 came straight back. The mounts have no control either. The review's took 34.5 s, on other machines.

| Up to the 90%, in the two saves with a table | Computing | Kernel, sending | Tunnels and other | On disk | Idle | Withheld |
|---|---|---|---|---|---|---|
| Enclosures | 5% | 14-15% | 21-22% | 5% | 42% | 11-13% |
| Front-ends | 6-8% | 6% | 21-22% | 0 | 56% | 8-10% |
| Clients | 3-5% | 7-9% | 21-22% | 0 | 55-57% | 9-13% |

| In saves | 25d8cf4e, NFS | f1b793ad, NFS | Shedding, NFS | Shedding, S3 |
|---|---|---|---|---|
| Requests waited for | the drives 53%, admission 46% | data 52%, metadata 24%, admission 19% | data 54%, metadata 24%, admission 19% | admission 41%, data 38%, metadata 19% |
| A transfer, s: typical; slowest 1% | 2.1; 7.2 | 1.2; 3.3 | 1.2; 3.2 | 5.5; 10.8 |
| A sample, ms | 70; 717 | 62; 692 | 90; **3,211** | 112; 1,557 |
| Requests sent again, in the job | 105 | 1 | 1,363, with those that were shed | 56 |

| Restore | Took, s | Limit | Readers: half, 90%, last | Why the last were last |
|---|---|---|---|---|
| 25d8cf4e, NFS | 26.2 | 8.3 | 14.8, 18.1, 25.0 | A slow client machine, and slow front-ends |
| f1b793ad, NFS | 19.8 | 7.6 | 7.0, 10.2, 19.5 | The same |
| Shedding, NFS | 25.4 | 7.8 | 6.9, 9.6, 25.0 | Two slow client machines |
| Shedding, S3 | 28.4 | 7.0 | 8.2, 10.8, 28.1 | One of those |

Holes were 8% of the bytes in the first three rounds, with the wider bounds that steady links had called for.

## What stands in the way

- **The tail.** Nine writers in ten end within 1.4 times the limit. What follows is a slow client machine, or a slow front-end wherever clients cannot be shed. The limit lets a slow machine do less, and a rank cannot.
- **The body.** Stripes of 22+2 with holes send more parity than the relay, and a fifth to a quarter of the waiting is for metadata, whose three copies must all answer.
- **Reads** wait for the slowest enclosure: one caused 33 to 83% of the waits for a last answer. And the samples' p99 in a save was worse with shedding, perhaps because a connection that is shed reads no small call until its large ones are answered.
- **The mounts,** which nothing here has changed.

## On 32 cores

7aae2721 and 25d8cf4e took turns three times at `scripts/crowd.sh --rows cycle --protocols 'nfs s3 mount'`, with 80 front-ends. I allowed each run 190 s, which was too little.
25d8cf4e ended twice, after 168 and 181 s. **The new build never did,** and a run that is cut off printed nothing. It is known to take about 7 s longer to start such a cluster, and the script starts more than one.

One more turn each, with no limit and without S3, found them about level. Each of the new build's two rows took 6 to 9 s longer in all, which fits the slower start.

| Three checkpoints of 4 GiB | NFS: 25d8cf4e; new | 64 mounts: 25d8cf4e; new |
|---|---|---|
| Median stall, s | 2.70; 2.58 | 11.9; 12.1 |
| Worst stall, s | 2.86; 2.79 | 12.3; 13.8 |
| Samples' p99 meanwhile, s | 1.15; 1.22 | 1.29; 1.78 |
| Restore, s | 1.89; 1.87 | 5.15; 4.94 |

The slow start was [`shoal up`'s](../design/a-still-map.md). With that mended, 2c07aa00 and 25d8cf4e took three turns each at `--rows cycle,files`, with one loader, on a machine that ran nothing else.
They are level, but for **the samples' p99 over NFS, which is two fifths worse.** 25d8cf4e's first NFS turn was the machine's first run, and its host was short of CPU.

| Each turn | NFS: 25d8cf4e | New | S3: 25d8cf4e | New |
|---|---|---|---|---|
| Median stall, s | 4.92, 2.51, 2.36 | 2.38, 2.49, 2.34 | 3.00, 2.65, 2.39 | 2.48, 2.39, 2.66 |
| Worst stall, s | 7.56, 2.72, 2.48 | 2.81, 2.54, 2.63 | 3.74, 2.72, 2.40 | 2.53, 2.46, 2.66 |
| Samples' p99 meanwhile, s | 4.00, 0.80, 0.71 | 1.15, 1.01, 1.04 | 0.77, 0.62, 0.51 | 0.65, 0.63, 0.67 |
| Restore, s | 2.18, 1.60, 1.51 | 1.68, 1.53, 1.57 | 1.63, 1.43, 1.36 | 1.52, 1.40, 1.52 |
| Thousands of files a second | 14.3, 16.6, 16.5 | 15.9, 16.7, 15.8 | 15.3, 16.3, 16.7 | 16.7, 17.4, 16.9 |
