# Reading samples

*2027-01-04. In force,* and at 22+2 small writes now also [wait for each other](sample-company.md). Small files that are written at the same time are gathered into one stripe,
so that each lies on one or two drives. A short read is sent while its metadata is still being checked, and is batched with others through one server.

Commits: 8de714d gathers the writes, 4786c72 sends the read early, and 57af20b batches the reads. The other limits on thin stripes have no commits.

**Problem.** Warm samples of 150 KB came at 1.5 to 1.9 GB/s on 32 cores, against a target of 3.6. Figures here are from 8 cores, `up`'s
defaults, and `shoal bench read --patterns samples`. The machine drifts by a quarter within a minute, so later trials kept a
cluster of each kind running, and took turns of 0.8 s.

## Where the time goes

A GB cost 2.2 CPU-seconds in front-ends, 1.4 in enclosures, 1.8 in servers and 1.2 in the load: a millisecond a sample. I
expected copies. But all that grows with the bytes, from the page cache to the load's check, was under a third of the profile,
and the checksums 1.5%. The rest was messages and wake-ups. So each change below removes some messages and wake-ups, or a wait.

## On fewer drives

A stripe fills one strip after another, so a sample is on one or two drives if its stripe is tall, that is, if its strips are long. With twelve stripes allowed in
flight, concurrent writes seldom shared one, and most samples were divided over six drives. Now only two *thin* stripes, of under 256 KiB a strip,
may be in flight, and the writes behind them gather. There is still no timer, no new format, and less padding.

| Thin stripes in flight; two runs, NFS | Fabric Ops a sample, lookup included | Writing the corpus, MB/s | Reading it, MB/s |
|---|---|---|---|
| 12 | 15.5, 17.7 | 188, 181 | 915, 793 |
| **2** | 12.8, 12.6 | 226, 218 | 1,055, 978 |
| 1 | 12.2, 12.4 | 228, 236 | 996, 988 |

A sample that is written alone is still cut over every drive. We built neither remedy for that. One strip of data with two of parity takes three
times the space, and repacking in the background writes the corpus twice.

## One trip less, and fewer messages

A short read is now sent as soon as the front-end's cached pages say where the bytes are, at the same time as those pages are checked against the drives
(`stripe.Prefetch`). If they prove stale, the read is wasted.
And reads of up to 256 KiB go through one server and are batched, where they had alternated between an enclosure's two servers.

| MB/s | NFS, 4 readers | NFS, 64 | S3, 4 | S3, 64 |
|---|---|---|---|---|
| Thin stripes gathered | 199, 214, 230 | 909, 912, 920 | 393, 377, 296 | 1,153, 1,291, 1,233 |
| And prefetched | 272, 253, 263 | 1,044, 869, 969 | 466, 466, 459 | 1,233, 1,413, 1,373 |
| **And batched** | 398, 345, 323 | 1,018, 1,131, 1,017 | 486, 449, 468 | 1,331, 1,554, 1,436 |

| CPU-seconds a GB, 64 readers | Front-ends | Enclosures | Servers | Load |
|---|---|---|---|---|
| NFS, first row and last | 2.62, 2.39 | 1.39, 1.21 | 1.97, 1.61 | 1.46, 1.38 |
| S3 | 2.27, 1.92 | 1.05, 0.82 | 1.48, 1.19 | 0.93, 0.86 |

The price is that one front-end's samples from an enclosure share one server's link. Many front-ends still use both.
