# Fewer and cheaper passes over a payload

*2027-01-08. In force.* A stripe is checksummed, encoded and sent from its writers' memory. CRC-32C and MD5 use AVX-512 where there is any, and MD5 otherwise AVX2.

## The problem

Between its two sockets, a front-end copied each written byte into a stripe's buffer, and read it four times: for the call's id or the MD5, the block's CRC, the parity, and the wire's CRC.
In a profile of checkpoints and their restores, CRCs, the copy and its page faults were a fifth of the front-end. Over S3, MD5 was a quarter.

## CRC-32C

| CPU-seconds for a GB, in blocks of 4,092 bytes, on Zen 5 | In the cache | Not in it |
|---|---|---|
| hash/crc32 | 0.040 | 0.114 |
| klauspost/crc32 1.3.0, whose AVX-512 is switched off for this polynomial | 0.042 | 0.110 |
| **Our own folding, which reads ahead** | 0.023 | 0.040 |

## MD5

| GB/s, on four cores | 1 stream | 4 | 16 | 48 |
|---|---|---|---|---|
| crypto/md5, for each CPU-second | 0.74 | 0.75 | 0.75 | 0.72 |
| minio/md5-simd, for each CPU-second | 0.45 | 0.88 | 1.8 | 1.5 |
| **Our own, with a core for each 16 streams** | 0.78 | 1.35 | 4.8 | 13.8, or 4.6 a core |

[The library had lost before](s3-hashing.md), and lost again. A stream in a lane goes at under half its speed alone. So lanes are used only while there are at least three long uploads,
and more than half as many as processors. Slow uploads count too, so a quick one among them may go at 0.3 GB/s whenever it shares a turn.

## Stripes in place

| Question | Chosen | Instead of |
|---|---|---|
| How do payloads and checksums interleave? | In the sender's `writev`, so the frame is as before, and any enclosure takes it | A new frame with the checksums behind. It moves the same work to the enclosure, and teaches it the blocks' format |
| What guards the wire? | The same data sum, derived from the blocks' CRCs by four lookups a block | Reading every byte again |
| What if a drive hangs? | A writer that leaves recalls its loan, which is then copied. The fabric holds a loan's lock only in calls that cannot wait | Counting references. Every protocol's budget would then be held by a hung drive |
| TLS? | One copy of each batch, since a TLS writer keeps its bytes while it waits | |
| Padding? | Left out, for an enclosure that says it can fill it in: 36 bytes a block | |

Eight rows of every strip are checksummed and then encoded. The coder takes 0.03 s a GB on those, and 0.10 on whole strips that have left the cache.

## What each gains

Four busy cores drift by a fifth between runs. So the table gives the front-ends' CPU as a share of what servers and enclosures used in the same run, which these changes hardly touch.
There were 2 front-ends, 24 enclosures and 48 writers. Each row adds one change.

| | NFS checkpoint | Its restore | S3 checkpoint |
|---|---|---|---|
| Before | 0.76, 0.78, 0.73 | 0.78, 0.81, 0.81 | 1.40, 1.30, 1.35 |
| CRC | 0.74, 0.76, 0.72 | 0.74, 0.74, 0.73 | 1.40, 1.32, 1.30 |
| MD5 | 0.75, 0.71, 0.75 | 0.78, 0.73, 0.74 | 0.98, 0.99, 1.02 |
| In place | 0.59, 0.58, 0.59 | 0.73, 0.71, 0.75 | 0.90, 0.84, 0.84 |

**A wrong guess:** that the CRC alone would save writes a tenth. It saved about 3%.

## The whole, against the last release

The target was 0.7 of b52cb85's CPU, and 0.8 for samples. **It was missed,** except for S3 with AVX-512. These builds also have the day's other work, such as snapshots and fair sharing.

| CPU-seconds for a GB, at 22+2 | 16 quiet cores, no AVX-512: b52cb85 | a61ffff3 | 4 busy cores of Zen 5: b52cb85 | a8c6d66d |
|---|---|---|---|---|
| NFS checkpoint | 6.64, 4.57, 5.18 | 4.33, 4.46, 4.39 | 3.91, 4.00, 4.55 | 4.16, 4.01, 3.93 |
| ...in front-ends | 2.58, 2.10, 2.37 | 1.82, 1.88, 1.83 | 1.74, 1.76, 2.01 | 1.66, 1.60, 1.51 |
| S3 checkpoint | 6.72, 6.16, 6.11 | 5.62, 5.82, 5.60 | 6.10, 6.13, 5.86 | 4.39, 3.87, 4.23 |
| Shards | 2.23, 1.94, 2.10 | 2.04, 1.90, 2.01 | 2.33, 2.47, 2.25 | 2.44, 2.32, 2.18 |
| Samples, 800 readers | 4.22, 3.93, 3.99 | 4.28, 3.94, 3.84 | 4.38, 4.38, 4.19 | 4.73, 4.69, 3.93 |

We learned too late that the quiet machine has no AVX-512, so neither kernel ran on it.

## Without AVX-512

**MD5 has an AVX2 kernel.** Eight lanes would leave most of a core waiting for each step's result, so two registers of eight take their steps in turn.
With AVX-512 switched off on the four cores of Zen 5, 4, 16 and 48 streams made 1.0, 3.6 and 10.0 GB/s. By itself it took an S3 checkpoint from 4.64 CPU-seconds a GB to 3.86, and the front-ends' part from 2.68 to 1.88, in one run each.

**The CRC reads a page ahead,** and leaves the sums to hash/crc32. Blocks that are not in the cache go at 15 to 18 GB/s, against 8.5 to 9.6. Those that are go at 21, against 24. In profiles of checkpoints, the front-ends' CRC fell from about 6% of all CPU (over S3) to under 3% (over NFS).

| CPU-seconds for a GB, on the 16 quiet cores | b52cb85 | 431b67ff | Ratio of medians | Target |
|---|---|---|---|---|
| NFS checkpoint | 10.31, 4.58, 4.39 | 4.25, 4.11, 3.83 | 0.90 | 0.7 |
| ...in front-ends | 3.15, 2.11, 2.04 | 1.83, 1.76, 1.66 | 0.83 | |
| S3 checkpoint | 6.55, 5.89, 5.53 | 4.68, 4.51, 4.31 | 0.77 | 0.7 |
| ...in front-ends | 3.52, 3.47, 3.28 | 2.25, 2.18, 2.10 | 0.63 | |
| Shards | 2.18, 2.13, 1.93 | 2.18, 1.97, 1.96 | 0.92, within the noise | 0.7 |
| Samples, 800 readers | 4.19, 4.23, 4.12 | 4.66, 4.22, 4.09 | 1.01 | 0.8 |

**All four are still missed.** The 10.31 was the machine's first run.

Cold reads from an enclosure on 24 cores made 15.1, 15.3 and 15.4 GB/s, against 11.3, 11.5 and 12.3; the target was 17. It kept only about 17 of those cores busy.
We guessed that the load's 8 cores were the limit. With 20 and 12 the rates were 15.1, 16.7 and 16.2, so that is at most a part of it. The rest was not found.

Profiles on the four cores, as shares of all the cluster's CPU:

| | Shards | Samples, 800 readers | S3 checkpoint |
|---|---|---|---|
| Front-ends, in system calls | 28% | 22% | 19% |
| ...elsewhere | 17% | 38% | 31%, of which MD5 13% |
| Servers | 30% | 19% | 10% |
| Enclosures | 25% | 21% | 40%, of which writing to tmpfs 17% |

In reads, no function of Shoal's own takes over 2%.

## What is left

**Messages, not bytes.** A MiB of shards takes about six messages, and each wakes a server twice, an enclosure and a front-end. About half of its Ops check metadata.
The others are many because durable writes made strips of about 200 KiB. A checkpoint also pays tmpfs for new pages, which flash would not charge.

| Idea | Verdict |
|---|---|
| Count a stripe as thin up to 1 MiB a strip | 4.7 reads of strips for a MiB, against 5.5, in one run. Writers' windows bound it. Not kept, since its price in latency was not measured |
| Leave the payload out of an NFS WRITE's id | About 1% of a checkpoint. But front-ends of two releases would give one call two ids, and it could take effect twice |
| Let a lane of reads wait a round trip after each message, as that of small Ops can | With the small lane always waiting too, 3.6 messages a sample against 4.2, set-up included. No gain in CPU showed through a drift of 50%. At the planned width a lane is idle between reads anyway. Not kept |
| Yield four times before sending; have the enclosure gather 1 MiB of replies | No gain showed, in two runs each on the same busy cores. Not kept |
| Raw system calls for the enclosure's splices, which now wake Go's monitor | At most 4% of shards. But a splice can wait for a disk, and one hung drive would then stop the whole process. Not built |
| Kernels for ARM | Not written. Such machines use the standard library |
