# SLOW1: a repeated DeleteObjects went one key at a time

**How it showed.** CI failed in `TestTrainingSurvives` on a virtual machine whose host took half its CPU time. That output was lost, so it is not proved that this was the cause.
With the theft imitated, the test's batches of 65 keys met the client's 10 s time-out twice in a row. With `--timeout 2s`, `bench train` gave up on one after a minute.
Whoever looked into CI's failure found it, beside [HERD1](herd1-repeated-batch-of-deletes.md).

**Cause.** There were three, and each made a repetition as slow as the copy that had timed out, or slower.

1. The delete of an absent key stamps its name and, unless that is busy, its directory's inode. In a wide directory those are in two leaves, so each key put an intent on the one inode, and waited for all the others'.
2. Once the directory had gone, each key stamped its own dead end and the missing name that all share, with the same result.
3. The last keys of a directory go together, and each went on to prune it. Since HERD1 they took turns, but each turn is a swap.

**Fix.**

1. A transaction that has had to wait stamps the records of `TraceOn` first, each by itself (`traceAhead`). Those swaps need no intents, and are shared.
2. A dead end that is in another leaf than the missing name is stamped first, by itself (`stampDeadEnd`).
3. A batch prunes each directory once, after all its keys (`fs.DeleteBatch`).

The first two are safe because stamps only grow, and the reads are confirmed after the stamp is in place.
In the simulation, with 100 ms to a drive, 64 absent keys took 100 to 150 s, and now take about 7 s. 64 keys and their wide directory took 80 to 95 s, and now about 30 s.

**Tests.** `internal/fs`: `DeletesOfAbsentKeysDoNotQueue`, `ABatchPrunesADirectoryOnce`, `ARepeatedBatchFinishesThePruning` and `AnOlderPutLosesToADeleteThatIsPausedBelowAMissingDirectory`.

**Cost.** A delete below a missing directory can take one more round of reads. A failure to prune now fails the whole batch, and not one key.
