# SLOW2: `shoal bench` gave up on a key that was only deferred

**How it showed.** By reading, while looking for the cause of [SLOW1](slow1-deletes-of-absent-keys-queue.md). It was not seen in a run.

**Cause.** DeleteObjects answers 200, and lists the keys that it has refused. A front-end that was held up refuses some with `SlowDown`, which means "send it again".
The S3 client of the benchmark and the tests repeated that only when it came with a 503.

**Fix.** It sends those keys again, within its usual patience.

**Test.** `internal/s3client`: `ABatchSendsAgainOnlyTheKeysThatWereDeferred`.

**Cost.** None.
