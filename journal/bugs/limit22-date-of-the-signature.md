# LIMIT22: an S3 change that was held outside the cluster counts as new

**Found by** the review of 613619b0, by reading. **Open.**

**How it shows.** A PUT that was signed 5 s or ten minutes ago, and is delivered only now, replaces an object that was put meanwhile.

**Cause.** A request is dated by its arrival. Its signature is good for 15 minutes, and that date is not used.

**An attempt.** [The patch](limit22-date-of-the-signature.patch) dates a request earlier by as much as its signature is over 3 s old. It was run on real processes, beside the build without it.

| The client | Without the patch | With it |
|---|---|---|
| Has a PUT held for 1 s | It replaces the newer object | The same |
| Has one held for 5 s, or 600 s | It replaces the newer object | 503, and the newer object stays |
| Has a clock that is 2 s slow, and puts a new key twice | 200, 200 | 200, 200 |
| Has one that is 10, 60 or 300 s slow, and does that in a new bucket | 200, 200 | 503, 503 |

**Why it was not kept.** A slow clock looks just like a held request, and so does each of its retries. Such a client cannot change what has changed within its clock's error.
By reading, it can change nothing at all once that is over 115 s, which is as long as stamps last. S3 and earlier releases allow 15 minutes, and boto3 does not correct its clock.
So the patch would stop working clients at an upgrade. It also misses holds of under 3 s, fast clocks, presigned URLs and NFS.

**Left to try.** Learn each connection's clock from its earlier requests. Or answer `RequestTimeTooSkewed`, on which some SDKs correct their clocks, in a release that may demand right ones.

**Test.** `internal/s3`: `APutThatWasSignedLongAgoUndoesNothing` is marked.
