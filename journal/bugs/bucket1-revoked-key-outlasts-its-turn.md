# BUCKET1, BUCKET14: a revoked key went on deleting and listing, if its requests were waiting their turn

**Found by** the review of 613619b0.

**How it showed.** A project had `--operations 50`. A key sent one DeleteObjects of 1,000 keys, and was revoked. It deleted 936 of them after `key revoke` had returned. Listings that had waited showed objects that were put after the revoke.

**Cause.** Rights were judged before the waits for a turn and for memory, and a batch judged all its keys by what was read when its body ended.

**Fix.** `serve` judges the key again after both waits, and a batch looks the key up after each of its turns. Once a batch has deleted anything it answers 200, and each later key gets its own error. That used to be a 503 for the whole batch.

**Price.** One more look at the cache of keys for each request, and for each key of a batch.

**Tests.** `internal/s3`: `ABatchStopsWhenItsKeyLosesItsRight`, `ARequestIsJudgedAfterItHasWaitedForItsTurn`.
