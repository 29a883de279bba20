# Hashing uploads

*2027-01-04. In force, except that many uploads now [share the lanes of a core](passes-over-a-payload.md#md5).* An upload's MD5 is computed on a goroutine of its own with Go's `crypto/md5`, while SHA-256 and CRCs are computed as the bytes are read.
A library that hashes many streams at once with SIMD was rejected, because it made each stream much slower.

Commits: 4c8b37b built it. The trial of md5-simd was not committed.

**Problem.** Clients expect an object's ETag to be its MD5, so every uploaded byte goes through MD5, and most also through
SHA-256 (the signature) or a CRC. MD5 is the slowest of these, and cannot be parallelised: one stream can use only one core.

**Side by side.** The first plan was to fan each block out to one goroutine per hash. There was no need. `fs.Stage` already
passes each block to a callback on a separate goroutine, and only MD5 runs there. SHA-256 and the CRC run in the reader, as
the bytes leave the socket. So a stream goes at MD5's pace, with no further wake-ups, and package `sigv4` can promise that
a body's reader ends cleanly only if the body is the signed one.

**minio/md5-simd** v1.1.2 hashes up to 16 streams in the lanes of AVX-512. Each of N goroutines wrote 1 MiB blocks to a hash
of its own, with one shared `md5simd.Server`, `GOMAXPROCS=8`, on an otherwise idle AMD EPYC with AVX-512. CPU is from `getrusage`.

| Streams | crypto/md5, GB/s | per CPU-second | md5-simd, GB/s | per CPU-second |
|---|---|---|---|---|
| 1 | 0.61 | 0.61 | 0.52 | 0.35 |
| 4 | 2.23 | 0.56 | 0.70 | 0.60 |
| 8 | 4.47 | 0.57 | 1.09 | 0.89 |
| 16 | 4.02 | 0.57 | 1.62 | 1.08 |
| 64 | 4.42 | 0.58 | 1.75 | 0.93 |

The guess was that 16 lanes would give several times the work per core. They gave 1.9 times at best, while each stream ran at
a sixth of a core's speed or less, and one `md5simd.Server` topped out below what three cores do unaided. A checkpoint waits for its
slowest shard, so **crypto/md5 stays**. Several servers were not tried; they might pay on a front-end that has
dozens of uploads for each core.

**Multipart checksums** never read data again: a full-object CRC is derived from the parts' by polynomial arithmetic
(`checksum.Concatenate`), and the test compares that with a hash of the bytes.
