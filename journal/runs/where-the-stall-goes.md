# Where a checkpoint's CPU goes

2027-01-08. On one machine the stall is CPU: 3 s on 32 cores is 96 CPU-seconds, for 4.3 GB of shards and 18,000 files.

A bare relay needs [1.7 CPU-seconds for a GB](../design/message-price.md#the-floor), so the roofline of the shards is 0.23 s. At Shoal's 4.4 they take 0.6 s, and the load's own work 0.15 s.
The files, at the 14,600 a second of a storm, take 1.2 s. What makes up the last second was not measured at full size. Candidates are thin stripes, the flushing of small files, probes and the readers.

## A profile

`perf record -g` covered three NFS checkpoints at an eighth of the size: 10 front-ends over 24 enclosures on four cores, with 250 writers and 512 MiB. They cost 14 CPU-seconds for a GB or more.
The whole size does not finish on four cores. S3 was not profiled.

| Share of all CPU | | Of which |
|---|---|---|
| Front-ends | 40% | sending on the fabric 9.5; serving calls 7.4; reading them 5.2; receiving on the fabric 3.5; swapping pages 2.9; checksums and parity 0.7 |
| Enclosures | 31% | reading requests 10.2; the log's commits 6.8; writing strips 5.1; Go's scheduler 5.1 |
| Servers | 20% | small messages 8.5; Go's scheduler and poller 5.6; streams 5.0 |
| The load | 6% | |

There is no hot spot. Across those rows, allocation is 5.9%, a front-end's fresh pages about 3%, checking that a drive's files are still there 2.3%, and growing stacks 1.9%.

| Messages in such a run, with its deletes | |
|---|---|
| Metadata and small writes | 159,600 |
| Probes, pings and heartbeats | 28,400 |
| Strips | 11,600 |
| Reads of data, and the rest | 3,300 |

**So the small files set the cost, and not the bytes.** Fewer messages for a file are the largest gain that is left.

## Fewer probes

A busy front-end asked all 24 enclosures five times a second [whether a drive lags](../design/slow-drives.md), and pinged their unused servers. By arithmetic that was a tenth of a checkpoint's messages, and servers merge none of them.
It now asks six at a time, and always the one that keeps it waiting. That should save about 6% of the messages. It was not timed by itself. A slow drive in another enclosure is found up to 0.6 s later.

Two rounds each of taller stripes, of no pacing on the small lane, and of pacing every thin batch sent 120,000 to 145,000 TCP segments, against 132,000. None stood out from the noise.
