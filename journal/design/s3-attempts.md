# A retry voids its earlier attempts

**Problem.** A network or a balancer can hold a request until its client has retried it and moved on. It then arrives looking new, and no stamp can stop it (KNOWN2, SURF1, EDGE1).
With boto3 behind a proxy that held each first attempt, that undid a newer change in 6 of 6 cases: a PUT, a DELETE, a batch, a part, a bucket's tags and DeleteBucket. Now it does in none.

**Design.** The AWS SDKs give all attempts at a call one id, and number them. A retry first writes its number into a record for that id. Every numbered change watches its record (`txn/attempt.go`).
The rule is applied in `DB.Run`, so no operation can forget it.

A front-end can be paused between a watch and its swap. Changes by key already claim their records, which closes that gap. Any other change that replaces something now claims too, except a part.
Claims on an upload's inode would make its parts take turns, so the retry fences the part instead. Only the retry pays for that.

| Option | Verdict |
|---|---|
| The retry's id in its own commit, as for NFS | A retry that is refused, or that changes nothing, commits no id |
| A guard, as for leases | Every first attempt would write the record's leaf |
| The record beside the key | Its directory may not exist, and a batch has a thousand |
| Records spread over leaves of their own from the start | Every first attempt would read one more leaf, often with no hint of it, which is a round trip in series |
| Records among the root's ids of requests | Chosen. Every request reads that leaf already. Retries split it, and from then on are spread by their hashes. Earlier builds can read and sweep them, so there is no feature |

Only the last was built.

**How long the record lasts.** A signature is good for 15 minutes either side of the clock, so an earlier attempt can be let in for up to 30 minutes. The record lasts for 40.
A body can take longer than any such time. So an attempt that is still being read looks at its record every minute, and is refused if it has not looked for five.

## Price

From `go test ./test/costs -run FirstAttempt -v`, as round trips / operations on drives, with warm hints:

| | Unnumbered | First attempt | Unnumbered, after 1,000 retries | First attempt, after them |
|---|---|---|---|---|
| PUT of 150 KB | 5 / 32 | 5 / 32 | 5 / 38 | 5 / 44 |
| The same, in a new directory | 9 / 62 | 9 / 65 | 10 / 72 | 9 / 80 |
| DELETE | 5 / 27 | 5 / 27 | 5 / 39 | 5 / 45 |
| UploadPart | 5 / 29 | 5 / 32 | 5 / 32 | 5 / 35 |
| AbortMultipartUpload | 3 / 24 | **6** / 33 | 3 / 27 | **6** / 36 |
| PutBucketTagging | 1 / 3 | 1 / 3 | 3 / 15 | **5** / 27 |

So the rare changes pay for their claims. Retries also part the root's inode from its entries, which adds a leaf to what every request reads side by side.
After very many retries a front-end may have no hint of an attempt's leaf, and reading it is one more round trip. A retry costs one more swap, and a part's a fence too.

With 2,000 writers on 80 front-ends, each putting two empty objects into one new bucket, in virtual time (`test/crowd`, `PutsWithNumberedAttempts`, `-attempt N -turns 2`):

| Every PUT is | PUTs a second | Operations each |
|---|---|---|
| unnumbered | 1,193; 1,027; 1,251 | 100; 114; 100 |
| a first attempt | 1,094; 1,196; 1,277 | 115; 104; 102 |
| a retry | 810 | 229 |

The first of each row was run before the grace was dropped, and the others alternately afterwards. A first attempt's price is within the noise. Retries were run once.

## What it does not cover

- Clients that do not number their attempts, and a call that is given up for good.
- A void attempt that was paused just before its swap can still make the empty directory that its key implies.
- A front-end of an earlier build neither writes nor watches the records.
- A presigned URL can outlast the record, but nothing that sends such URLs numbers its attempts.

**Tests.** `test/stale/attempts_test.go` takes every kind of change, with the first attempt arriving last, and paused at each of its swaps. `internal/s3`: `TheSDKsRetryVoidsItsFirstAttempt`.
