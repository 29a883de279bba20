# Where a sample waits during a save, and what a restore spends

*2027-01-10.* Nothing was changed for these. They say what stands in the way.

## The samples' p99 on 32 cores

**The question.** During a save at 80 over 24, samples have a p99 of 0.8 s, and most of their time passes outside the front-ends' handlers. Where?

**The answer.** In the benchmark's own queue. `train` has 24 samplers for 200 samples a second, so it falls behind once a sample takes about 0.1 s, as it does on full cores. Three quarters of the mean is the wait for a free sampler.
The calls themselves have a median of 60 ms, and a p99 of 0.4 to 0.8 s.

Each sample's time was cut at the moment when a sampler took it. A second benchmark read samples too, from a process that did no saving. That doubles the samples, and the stalls were 2.8 to 3.4 s.
Each row is three saves of 4 GiB. One more run is left out, in which the host withheld 82 s of CPU and the p99 was 5 s.

| ms: mean; p99 | In all | Waiting for a sampler | In the calls | The calls of the other process |
|---|---|---|---|---|
| NFS | 611; 1,177 | 502; 980 | 109; 804 | 96; 508 |
| S3 | 475; 1,340 | 383; 1,171 | 93; 570 | 87; 425 |
| | 345; 961 | 255; 797 | 91; 580 | 74; 395 |
| NFS, with `--readers 512` | 216; 894 | 10; 168 | 206; 878 | 175; 708 |
| | 256; 1,013 | 26; 316 | 230; 899 | 131; 550 |

More readers end the queue, but not the p99. That is why an earlier trial with 1,024 had ruled the queue out. Their calls take twice as long, probably because each of so many clients and front-ends is cold.
Sharing a process with the 2,000 writers adds a quarter to two thirds to the p99 of the calls.

What is left is the wait for a core, at every hop. A goroutine in each process slept for 50 ms at a time, and noted how late it woke:

| During those saves, ms | Mean | p99 |
|---|---|---|
| A front-end | 6 to 8 | 46 to 74 |
| A server | 2 | 12 to 14 |
| An enclosure | 3 to 4 | 23 to 31 |
| The benchmark that saves | 4 to 10 | 31 to 218 |

A trip to a drive and back meets four of those, or about 14 ms. So a sample of four or five trips takes the 60 ms that were seen. **This figure measures a machine with 150 processes on 32 full cores.** On 128 machines the p99 is 0.2 to 0.3 s.

## A restore

In those runs, a restore of 4 GiB and 16,000 small files cost the nodes 9.9 to 11.9 CPU-seconds for a GB. The bytes alone had cost 5.1. So the small files are half of it.

These are from 10 front-ends over 24 on four cores, with 250 ranks, which is as many for each front-end. They are of one restore of 2,500 files and 570 MB, and the 2 s around it.

| For each file | NFS | S3 | The least |
|---|---|---|---|
| Pages read | 3.3 | 2.5 | With cold hints, the directory, the lane and the inode. Over NFS the inode again, for READ |
| Calls of sentinels | 3.4 | 2.0 | None, on a front-end that is busy enough |
| Probes of lag | 2.1 | 2.9 | They follow the time, and not the files |
| Messages | 8.6 | 8.6 | About 3 over S3, and 4 over NFS |

| A front-end's CPU | Fabric, sending | ...receiving | Metadata | Scheduling | Replies | Stripes | The protocol and `fs` | The session | Dating | Collection | Checksums |
|---|---|---|---|---|---|---|---|---|---|---|---|
| NFS | 15% | 15% | 15% | 9% | 7% | 7% | 6% | 5% | 4% | 7% | 1% |
| S3 | 14% | 14% | 14% | 11% | 8% | 7% | 9% | 6% | 5% | 3% | 2% |

No function stands out, and the pages are near their least. **The sentinels are probably why a restore is no quicker than 25d8cf4e's.** [A lookup of one copy](../design/one-copy-lookups.md) must also hear from three enclosures.
With 25 ranks, a front-end has too few lookups at once for them to share that, so most take three messages, as they did with three copies.

| Idea | Would save | Why it was not built |
|---|---|---|
| No roll call for the first reads of a transaction, which it checks again anyway | By reckoning, 40% of the sentinels | The last read must then be repeated too, which a busy front-end would only pay for |
| Let a read of data count in the roll call | One or two sentinels of a READ's | A prefetch leaves before the lookup has begun, and so does not count under the present proof |
| Probe less often | Up to a quarter of the messages | An earlier trial with a fifth of the probes did not shorten a save |
