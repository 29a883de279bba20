# Fewer and cheaper passes over a payload

*2027-01-08. In force.* A stripe is checksummed, encoded and sent from its writers' memory. CRC-32C and MD5 use AVX-512 where there is any.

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

## What is left

**Messages, not bytes.** A MiB of shards takes about six messages, and each wakes a server twice, an enclosure and a front-end. About half of its Ops check metadata.
The others are many because durable writes made strips of about 200 KiB. A checkpoint also pays tmpfs for new pages, which flash would not charge.

| Idea | Verdict |
|---|---|
| Count a stripe as thin up to 1 MiB a strip | 4.7 reads of strips for a MiB, against 5.5, in one run. Writers' windows bound it. Not kept, since its price in latency was not measured |
| Leave the payload out of an NFS WRITE's id | About 1% of a checkpoint. But front-ends of two releases would give one call two ids, and it could take effect twice |
| Kernels for AVX2 and for ARM | Not written. Such machines use the standard library |
