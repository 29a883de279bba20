# The last runs at the whole size

*2027-01-10.*

**The final build's median stall is 1.7 times the limit over NFS, 2.0 over S3 and 2.3 through mounts.** For 25d8cf4e it is 2.2, 2.6 and about 5 on the same machines. The aim of 1.5 is missed through all three.
The worst round is within twice only over NFS, with even clients and a balancer.

The job is [as before](../../docs/performance.md#the-same-on-separate-machines): 2,000 writers save 51.8 GB in 18,000 files, beside 4,000 samples a second. The limit is what a bare relay needs, measured in each job.
Machines differ from one loan to the next, so only figures within a section can be compared. Every answer was right in the jobs that ended.

## Two faults, and the mounts' samples

**The questions.** [The last runs](the-tail-at-the-whole-size.md#what-stands-in-the-way) left two things untraced. A dead enclosure and a frozen front-end added 8 s to a save: what did the writers wait for?
And through mounts, samples waited for seconds, where they took 0.3 s over NFS: where?

**The answers.** Each new epoch had every strip in flight sent again, which [late strips](../design/late-strips.md) end. And mounts [copied the save into fresh memory](../design/samples-beside-a-save.md) in its first seconds.

The builds were 3f8b2e0d with traces, on 128 machines, for 76 core-hours. At the peak, one enclosure's packets were dropped and its processes killed, and a front-end was frozen within half a second of that.

| Save; the limit is 6.9 to 7.0 s | Stall, s | Writers: half, 90%, last | Why the last were last | Samples' p99, s |
|---|---|---|---|---|
| NFS, both faults | 13.3 | 11.5, 12.0, 12.9 | The faults. Throughput fell to almost nothing for a second | 0.38 |
| ...with late strips | 10.9 | 9.1, 9.6, 10.7 | The faults | 0.60 |
| 192 mounts, no fault | 17.6; 14.0 | 9.0, 9.8, 16.5; 8.4, 9.6, 12.8 | Client machines whose hosts withheld 39 to 54% | 4.2; 1.1 |

## The mounts' pace

**The question.** The trace also showed that restores are bound by a window of 12 reads. What do pacing the writes, and a window of 48, gain where the clients' hosts withhold the CPU?

**The answer.** Nothing that could be shown. **The wider window was a wrong guess, and did harm:** pings queued behind the reads, so mounts gave up sound front-ends, and [fetched their bytes again](../design/a-mounts-own-queue.md).
These were 128 other machines, for 128 core-hours.

| The limit is 6.7 to 7.0 s | Stall, s | Restore, s | Samples' p99, s |
|---|---|---|---|
| Mounts, with the first form of pacing and a window of 48 | 20.2; 17.0 | 55.8; 32.8 | 4.6 |
| Mounts, with neither | 36.7; 33.6 | The job passed its deadline | |
| NFS | 11.2 | 17.3 | 0.32 |

One starved client machine explains the second row, so its difference from the first is not the pacing's gain.

## The final build, in turn with 25d8cf4e

**The questions.** Over three turns, is the median stall within 1.5 times the limit, and the worst within twice, through each interface? Also with uneven clients, and within 2.5 times with two faults at the peak?
How many files, lookups and samples a second do 20 and 80 front-ends serve, beside a bare relay?

The pool had no 128 machines to lend then. **So the 80 front-ends shared 40 machines of six cores.** The 24 enclosures had eight cores each, and the 24 clients four. The run cost 350 core-hours.
These machines were quicker than earlier ones: the relay moved 10 GB/s, so the limit was 5.2 to 5.9 s, where it had been 7 to 9. The stalls are the shortest yet, but their ratios are worse.

The final build was e53a0cb0, which was also the loader for both. Each turn had a new cluster, and one round through each interface. Front-ends had `--behind-balancer`.
Over NFS and S3 the benchmark played the balancer, and waited 60 s for a silent front-end. Each client machine had eight mounts with `--write-behind`.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Why the last were last | Samples' p99, s | Restore, s; limit 4.7 to 5.3 |
|---|---|---|---|---|---|---|---|
| NFS | 9.2 | 5.3 | 1.7 | 7.2, 8.5, 9.0 | Waiting for enclosures | 0.33 | 11.3 |
| | 9.0 | 5.4 | 1.7 | 6.8, 8.0, 8.8 | An enclosure whose host withheld 30% | 0.34 | 11.1 |
| | 8.3 | 5.3 | 1.6 | 6.1, 7.2, 7.9 | One whose host withheld 39% | 0.35 | 11.4 |
| ...25d8cf4e | 12.1 | 5.5 | 2.2 | 7.6, 9.0, 11.6 | A slow front-end | 0.33 | 12.8 |
| | 20.6 | 5.4 | 3.8 | 6.9, 9.8, 19.4 | The same | 0.37 | 15.3 |
| | 10.9 | 5.3 | 2.1 | 6.2, 8.1, 10.7 | The same | 0.33 | 9.6 |
| S3 | 11.5 | 5.6 | 2.1 | 7.8, 9.0, 11.2 | One front-end's queue for admission | 0.41 | 14.5 |
| | 11.1 | 5.6 | 2.0 | 8.1, 9.7, 10.9 | The same | 0.38 | 17.3 |
| | 10.1 | 5.2 | 2.0 | 6.4, 7.8, 10.0 | A front-end with a slow link | 0.29 | 9.6 |
| ...25d8cf4e | 18.1 | 5.5 | 3.3 | 7.8, 9.1, 17.7 | A slow enclosure | 0.36 | 11.2 |
| | 14.0 | 5.2 | 2.7 | 7.5, 9.5, 13.8 | A front-end with a slow link | 0.40 | 14.0 |
| | 10.4 | 5.2 | 2.0 | 8.0, 9.2, 10.2 | A slow enclosure | 0.39 | 14.1 |
| 192 mounts | **16.6** | 5.4 | 3.1 | 7.9, 8.9, 15.2 | A client machine whose host withheld 40% | 2.6 | 18.8 |
| | 12.4 | 5.4 | 2.3 | 7.3, 8.2, 11.8 | The same machine, at 22% | 2.7 | 14.6 |
| | 10.9 | 5.3 | 2.1 | 7.4, 8.2, 10.3 | The same machine, for no cause that was measured | 2.7 | 11.8 |
| ...25d8cf4e | 27.4 | | | | The job passed its deadline of 120 s, and printed no table | | |
| | 18.7 | 5.4 | 3.4 | 12.1, 14.1, 17.4 | A slow front-end | 4.5 | 17.3 |
| | 34.1 | | | | It passed its deadline | | |

The rest is of the final build alone. The faults were as in the first section, and struck once in each turn. With uneven clients (`--skew 0.5`), the busiest front-end starts with nine times the clients of the idlest.
Mounts choose their own front-ends, so they had no uneven run.

| Save | Stall, s | Limit | Of it | Writers: half, 90%, last | Why the last were last | Restore, s |
|---|---|---|---|---|---|---|
| Two faults: NFS | 13.4 | 5.9 | 2.3 | 9.0, 10.1, 13.0 | The faults | 17.1 |
| ...S3 | **16.2** | 5.3 | 3.1 | 7.8, 9.2, 16.1 | 15 of the last 20 ended on the two front-ends of a machine with a slow link | 15.9 |
| ...mounts | 11.1 | 5.2 | 2.1 | 8.4, 9.2, 10.4 | The faults | 13.2 |
| Uneven clients: NFS, three rounds | 13.3; 14.6; 14.3 | 5.3 | 2.5 to 2.7 | 6.3, 7.3, 14.3 in the second | A client machine whose host withheld 60 to 62% | 22.5 to 24.3 |
| ...S3, the first round | **27.6** | 5.2 | 5.3 | 7.4, 20.9, 27.4 | The busiest front-end had 6.4 times the bytes | 19.8 |
| ...the next two | 10.5; 9.8 | 5.2 | 2.0; 1.9 | 7.2, 8.4, 10.3 in the second | A slow enclosure | 10.8; 9.6 |
| NFS at fixed addresses, with no flag and no balancer | 14.8; **20.3**; 15.4 | 5.2 | 2.8 to 3.9 | 5.9, 8.4, 19.8 in the second | A front-end whose host withheld 40 to 51% | 11.6 to 13.2 |

| Up to the 90%, in the first turn: NFS; S3; mounts | Computing | Kernel, sending | Tunnels and other | On disk | Idle | Withheld |
|---|---|---|---|---|---|---|
| Enclosures | 6; 5; 6% | 17; 14; 15% | 23; 22; 23% | 7; 5; 5% | 38; 42; 42% | 9; 11; 9% |
| Front-ends | 9; 12; 10% | 9; 8; 9% | 22; 22; 23% | 0 | 52; 51; 48% | 9; 8; 10% |
| Clients | 5; 4; 3% | 7; 8; 7% | 24; 23; **53%** | 0 | 57; 58; 26% | 7; 7; 10% |

"Other" includes the mounts' own processes. Requests waited to store their data 69, 48 and 66% of the time, for metadata 21, 13 and 29%, and for admission 7, 38 and 2%.

### Small requests

Each figure is one run of 4 s, from 2,000 workers, or 16,000 for lookups. Each of the 20 front-ends had a machine to itself. The bare relay is that of the review of 25d8cf4e, with its fewest messages:
one round to three enclosures for each of a file's two calls, one copy for a lookup, and one drive for a sample.

| Thousands a second: Shoal; bare | 20 front-ends | 80 front-ends |
|---|---|---|
| Files of 4 KiB in one directory, NFS | 26.7; 98 | 31.5; 109 |
| ...PUTs | 33.1 | 33.8 |
| Lookups | 491; 590 | 650; 809 |
| ...with 5% of writes | 282 | 394 |
| Samples of 150 KB | 33; 30 | 36; 48 |

## What stands in the way

- **Nine writers in ten end at 1.3 to 1.7 times the limit, with no fault.** Over NFS the median writer's shard took 5.8 to 6.0 s, and its eight small files 1.1 s more, one after another. The relay's limit allows a quarter of a second for all small files.
  That part does not shrink when links get faster, which is why quicker machines give a worse ratio.
- **S3 clients leave a front-end only between requests,** unless it has `--shed-forcibly`. Those that begin on a crowded or slow one queue there. That fits the 27.6 s, after which they had moved, and the 16.2 s. Neither was traced.
- **A client at a fixed address cannot leave a slow front-end.** Its tail was 6 to 11 s.
- **Mounts take nearly twice the client's CPU,** so a starved client machine sets their stall where it does not set NFS's. Their samples still wait for 2.7 s: the pacing has not cured that.
- **A slow client machine is outside Shoal.** One set the uneven NFS rounds, and most restores.
- **Files a second** are under a third of the relay's. [The nursery](../design/nursery.md) is the design that could close that.

## Power cuts on ten machines

**The question.** Does every acked write survive when real machines lose their page caches and their connections at once? Processes that share one kernel cannot show that.

**The answer.** In both runs, every acked write did. Six enclosures and three front-ends ran under `test/blackbox`'s load for 340 s, with seed 101. Each run cost 3 core-hours.
The power was cut nine times: to one enclosure, to three, to three and a front-end, to two front-ends, to one enclosure behind a partition, and four times to everything.
Two of those four were 15 s apart, on disks capped at 300 operations a second. At the end two drives were emptied.

| Build | Operations | Outcome |
|---|---|---|
| f4adbd2d | 238,706 | **Failed.** One WRITE got no answer in time, which was [the checker's fault](black-box-audit.md#the-one-breach-in-the-power-cuts-on-ten-machines) |
| e53a0cb0, with the mended checker | 203,274 | None of the 58 promises that it checks was broken |

As a control, each enclosure wrote lines without syncing them, and every cut lost some or all of those. These machines keep direct writes and tear no block, so this does not replace `test/faults/power`.
