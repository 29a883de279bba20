# The tail at the whole size

*2027-01-10.*

**The question.** [In the last runs](reads-and-mounts-at-the-whole-size.md), the last writer ended 0.7 to 4.3 s after nine in ten, with almost no throughput meanwhile. The table blamed several enclosures.
What do those last writers wait for: strips, pages, TCP's timers, their front-end, or their own machine? One machine does not show that tail.

**The answer.** Not for enclosures: the table was wrong about that. **The last writers are on slow front-ends,** and each must still save eight small files, one after another.

The build was 58069666 with [a trace](the-tail-at-the-whole-size.patch) of every file's time, and of every call and Op that took over 250 ms. The front-ends had `--behind-balancer`.
The machines and the job are as before. Four enclosures and five front-ends had over 65% of their busy time withheld. Every answer was right. The run cost 69 core-hours.

| Seconds; the limit is 8.6 over NFS and 7.6 over S3 | NFS 1 | NFS 2 | NFS 3 | S3 |
|---|---|---|---|---|
| Shards: half, 90%, last | 9.0, 10.4, 12.0 | 9.1, 10.4, 13.6 | 9.0, 10.6, 12.4 | 9.7, 11.6, **32.3** |
| Writers, with their small files | 10.9, 11.6, 13.4 | 11.0, 11.7, 14.2 | 10.8, 11.6, 13.4 | 10.8, 12.4, 33.5 |
| The stall, with the benchmark's barrier and the manifest | 14.1 | 14.6 | 14.3 | **33.9** |
| The last strip that took over 1.4 s, but for those of one slow front-end | 8.9 | 9.6 | 8.5 | |

So a stall of 14.3 s over NFS is made of:

| s | |
|---|---|
| 8.3 | The bytes, at the bare relay's rate |
| 2.2 | Until 90% of the shards are saved. Parity and holes account for about 1.4 |
| 1.1 | Eight small files in series. One takes 300 to 390 ms while bytes flow, 90 to 150 at the end, and 40 on an idle cluster |
| 1.8 to 2.5 | The clients of front-ends whose hosts withheld 30 to 78% |
| 0.4 to 0.9 | The barrier and the manifest |

- **Front-ends that had shed their clients looked idle,** and kept those that others shed. In the second round one turned slow at 9.9 s, and dropped its clients only at 12.9. The last of them then ended on three whose hosts withheld 61 to 71%.
- **One PUT took 32 s,** when all other writers had ended by 14.7. A client's log shows a time-out after 10 s of silence from a front-end whose host withheld 76%. The front-ends' trace of that round was not kept.
- **Restores took 2.3 to 3.2 times their limit.** They waited for slow client machines, whose readers were shed from one front-end to the next: 11,641 requests were sent again in three rounds.

**A wrong guess:** that TCP's timers made the tail. One segment in 2,000 was sent again, and no connection backed off more than three times.

## The first three seconds

**The question.** The saves reached 5.9 GB/s, against the relay's 6.3. But their first three seconds moved only 1.1, 3.0 and 5.0 GB, while over 2,000 requests waited for admission. That loses 1.5 s.
In virtual time, stretching the gate sooner halves that. Does it on the machines, does a higher floor, and what does either cost the samples?

**The answer** is too noisy to be sure of: perhaps 0.5 s for the earlier stretch, and 0.8 with a floor of 16 turns as well. But the run showed something worse, **a round of 24 s whenever one enclosure's disk crawled.**

One cluster on 128 other machines changed its settings between rounds, which had no restore. The job passed its deadline in the tenth round, so it printed no table, and neither the limit nor the samples' times are known. It cost 104 core-hours.

| Seconds | Round | Shards: 10%, half, 90% | Stall |
|---|---|---|---|
| As it was | 3 | 6.3, 9.2, 11.1 | 14.3 |
| | 8 | 5.8, 8.8, 11.0 | 14.6 |
| The gate stretches once a stripe has taken twice as long as its median strip | 1 | 6.5, 9.2, 10.5 | 13.9 |
| | 4 | 6.1, 15.0, 21.5 | **24.8** |
| | 6 | 5.5, 8.4, 10.2 | 15.0 |
| A floor of 16 turns | 2 | 6.8, 9.9, 19.8 | **24.1** |
| | 9 | 8.1, 11.2, 13.9 | 19.2 |
| Both | 5 | 5.1, 8.6, 13.3 | 17.2 |
| | 7 | 4.9, 7.9, 9.5 | 12.3 |

In rounds 2 and 4, one enclosure had two to six cores waiting for its disk for over 10 s, and its traffic fell to a tenth. In round 2 the checkpoint stood still for 7 s, with 644 requests waiting to store and about 900 for pages.

## With the cures

**The question.** Front-ends that are short of CPU now stand aside, a crawling disk is avoided within three seconds, the gate stretches sooner, shared pages are updated in a pipeline, and mounts take half the CPU.
Do the tail, the restores and the files a second improve where hosts withhold the CPU? Is a sound enclosure ever avoided?

**The answer.** They do. **Six saves took 1.2 to 1.5 times the limit,** and no enclosure was avoided. The tail over S3 is half a second. No disk crawled, so that cure was not tried.

These were 128 other machines, which were steadier than the first: one to three enclosures, and up to two front-ends, had over 65% withheld. **No older build ran on them.** The build merged 1186d4e3, 1dfe6deb, dc474cb2, 2fa2a092 and ee6c7c66, with the trace.
Over NFS and S3 the benchmark played a balancer that checks `/healthz` (`--balanced`), and waited 60 s for a silent front-end, as Linux and boto3 do, where earlier runs waited 10.
Each pair of rounds is one job, on one cluster. Every answer was right. The run cost 73 core-hours.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Why the last were last | Samples' p99, s | Restore, s; limit 6.9 to 7.2 |
|---|---|---|---|---|---|---|---|
| NFS | 11.4 | 8.8 | 1.3 | 9.7, 10.2, 11.0 | Larger shards, and then their small files | 0.29 | 9.9 |
| | 12.0 | | 1.4 | 9.3, 9.8, 11.8 | A client machine whose host withheld 58% | 0.22 | 11.3 |
| S3 | 10.8 | 9.0 | 1.2 | 9.5, 10.2, 10.7 | Waiting for several enclosures | 0.30 | 11.2 |
| | 11.0 | | 1.2 | 9.4, 10.2, 10.9 | The same | 0.36 | 11.9 |
| 192 mounts | 13.4 | 8.8 | 1.5 | 10.4, 10.9, 13.0 | The same | 2.7 | 11.5 |
| | 13.6 | | 1.5 | 10.5, 10.9, 13.2 | The same | 0.76 | 13.7 |

| Up to the 90%, over NFS | Computing | Kernel, sending | Tunnels and other | On disk | Idle | Withheld |
|---|---|---|---|---|---|---|
| Enclosures | 5% | 15-16% | 19% | 5% | 42-44% | 12-13% |
| Front-ends | 6% | 7-8% | 20% | 0 | 61-62% | 5% |
| Clients | 4% | 7% | 20-21% | 0 | 60-63% | 6-8% |

Requests waited for data 60 to 63% of the time, for admission 21%, and for metadata 14 to 16%. The save reached its full rate in its second second.
A small file took 141 to 151 ms, where it had taken about 200. The NFS job sent 1,070 requests again, as front-ends stood aside or shed, and the S3 job 100.
Eight mounts took 52 s of CPU for two rounds, where they had taken 54 for one.

A storm over NFS made 24,300 files a second in one directory, and deleted 20,100. They were listed in 4.4 s over NFS and 5.1 over S3. A checkpoint's delete took 5.2 s over NFS, and 9.7 through mounts.
Three times, a front-end could not reach one enclosure for over 2 s, and turned its clients away. That was not traced.

## In turn with 25d8cf4e, and with faults

**The questions.** How much of that was the machines'? What do a crawling disk, and a frozen front-end with a destroyed enclosure, now cost? And NFS at fixed addresses, where nobody can be shed?

**The answer.** On the same machines, **this build took 1.4 to 1.7 times the limit, and 25d8cf4e 2.9 to 3.0,** or about 4.6 through mounts. A crawling disk made it 1.7, fixed addresses 2.0, and **the two faults 2.6,** where the aim is 2.5.

These were 128 other machines. The build was cf79e1cf, which was also the loader for both. Each group of rows had a new cluster, and they ran in this order. **Each figure is one round.**
The benchmark played a balancer for both builds, but for the mounts and the last row. Every answer was right in the jobs that ended. The run cost 138 core-hours.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Why the last were last | Samples' p99, s | Restore, s; limit 6.8 to 7.1 |
|---|---|---|---|---|---|---|---|
| NFS | 13.0 | 8.5 | 1.5 | 9.7, 10.4, 12.7 | A few writers, of which six in twenty were on one front-end | 0.30 | 9.6 |
| S3 | 12.1 | 8.4 | 1.4 | 9.8, 10.5, 11.9 | Their small files, on a front-end whose host withheld 21% | 0.43 | **18.7**, for a slow client |
| 192 mounts | 14.0 | 8.3 | 1.7 | 11.3, 12.3, 13.5 | Their small files took 3.1 s | **3.9** | 11.3 |
| NFS; one enclosure's syncs take 0.8 s for 15 s | 14.8 | 8.5 | 1.7 | 13.3, 14.0, 14.5 | All waited for it. It was avoided 4.1 s after the fault began | 2.6 | 10.3 |
| NFS; an enclosure is killed in mid-save, and a front-end frozen 11 s later | **21.0** | 8.1 | 2.6 | 13.0, 18.2, 20.7 | The faults, and an enclosure whose host withheld 40% | 0.29 | 10.0 |
| 25d8cf4e: NFS | 24.2 | 8.0 | 3.0 | 12.3, 13.9, 23.4 | A front-end whose host withheld 58% | 0.41 | 11.8 |
| ...S3 | 23.7 | 8.1 | 2.9 | 10.9, 12.8, 22.6 | Two such front-ends | 0.42 | 13.3 |
| ...mounts | 37.6 | | | | The job then passed its deadline of 110 s, and printed no table | | |
| This build with no flag: NFS at fixed addresses | 16.3 | 8.1 | 2.0 | 8.9, 9.4, 15.7 | A front-end whose host withheld 55% | 0.33 | 9.3 |

The freeze was meant for the peak, but its trigger came late, so it struck the tail. The machines' time was spent as in the last table.

Eighteen times, a front-end could not reach one enclosure, and turned its clients away. At least twelve of those came about 20 s before a save, when the bare relay fills the links.

## What stands in the way

- **Nine writers in ten** end at 1.1 to 1.3 times the limit over NFS and S3. Parity and holes account for most of that, and small files in series for the rest.
- **A client at a fixed address cannot leave a slow front-end.** Its tail was 6.3 s. [Handing its bytes to a fellow](../design/standing-aside.md) could gain a third at most, by a count.
- **Pages wait for three copies,** so a crawling disk stops everybody until it is avoided.
- **The two faults** add 8 s to a save. That was not traced, and neither was struck by itself.
- **Mounts** have samples that wait for seconds, and slow small files in the tail. Waiting for the clients' cores is the guess.
- **Restores** wait for the slowest client machine, which is outside Shoal.
