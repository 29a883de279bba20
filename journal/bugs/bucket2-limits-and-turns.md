# BUCKET2 to BUCKET4: parts escaped a limit of rate, and a limited project held up the listings and completions of others

**Found by** the review of 613619b0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| BUCKET2 | A multipart upload ran at 131 MiB a second under `--bandwidth 4MiB` | Finding an upload noted no project | `findUpload` notes it |
| BUCKET3 | A listing of one key took 8 s, beside a limited project in the same bucket | All listings of a bucket gave the scheduler one clue, and waited with whichever project had listed last | The clue is made from the prefix, and at a bucket's top from the access key too. Each key of a batch teaches its own project |
| BUCKET4 | Thirty batch deletes of a limited project kept another tenant's listing waiting for over 45 s | Each kept 5 MiB of the share for documents while it waited for 1,000 turns | A decoded batch keeps only what its keys and its answer need. A key pays for its goroutine once its turn has come |

**Tests.** `internal/s3`: `PartsAreChargedToTheirProject`, `AListingDoesNotWaitForAnotherProjectsLimit`, `ABatchThatWaitsForItsLimitHoldsLittleMemory`.

**Left.** A waiting batch of 1,000 short keys still holds 0.3 MiB. So about 200 of them, from two access keys, fill that share of a front-end with 512 MiB. By reading, about 1,700 limited transfers do the same to theirs.
With 32 such batches at a front-end with 32 MiB, the listing did not wait. A batch's first price is higher than a listing's, so those that cannot get in may leave it room.

**That was ended** by [bounding what a project at its limit holds](../design/memory-of-limited-projects.md). The test is `TestAListingDoesNotWaitBehindManyBatchesOfALimitedProject` in `internal/s3`. Its batches are short, and so cost hardly more than a listing at first. 400 of them, from four access keys, stalled a front-end with 32 MiB.
