# ORDER2: a PUT is refused if a later DELETE of another key prunes its directory

This came with [the end of the grace](known1-grace-of-a-held-request.md). It needs no fault, and loses nothing. It has been narrowed, and is open.

**How it shows.** A PUT of `d/g` arrives. Before it commits, a DELETE of `d/f`, the only key in `d`, arrives and ends. The PUT gets `503 SlowDown`.
`internal/fs`: `APutIsNotRefusedForALaterDeleteOfAnotherKey`. A job that deletes an old checkpoint while it keeps a newer one prunes no directory on the path of its PUTs.

**Cause.** Pruning drops the directory's tombstones, and leaves one stamp on its name for them all. The PUT cannot tell whether one of them was a later DELETE of its own key, which it must not undo.

**Fix.** The tombstones were never dropped: they stay beside the old directory's number until the sweep. Only the way to them was lost.
So the parent now keeps a record of the directories that were lately pruned under a name, and the name gets only a merged stamp. A request that may be older than the pruning follows its own key through those (`fs/object_pruned.go`).
That needs the feature `pruned-directories`, since an older front-end would not look.

**What is left.** The name still gets a replacing stamp if metadata is short, if the directory was ever put or deleted as a key, or if it has been pruned 16 times in a second. A PUT that has waited through over 16 prunings is refused.
`APutIsNotRefusedForThePruningOfADirectoryThatWasOnceAKey` and `APutIsNotRefusedHoweverOftenItsDirectoryIsPruned` are marked.
For the first, the stamp of the directory's own key could move to a dead end in the parent. The second needs a record without a bound. Neither was built.

**Tests.** The one above, and `AHeldPutIsRefusedOnlyForALaterChangeOfItsOwnKey`, which is seeded.

**For a while only a young PUT could pass.** `test/stale` found that a PUT which its client had given up made the directory again, after the DELETE had been acked, and called that undoing a newer change.
So the PUT had to claim the name within 350 ms. But a slow PUT whose client still waits looks the same as one that was given up, and was refused too.

The test was asking for the wrong thing. A DELETE is about its key. The directory goes only because no key implies it, and the held PUT is such a key: had it come first, the directory would be there too.
The oracle now allows exactly one more outcome. If the two requests are S3's, and for different keys, every fact may be as if the held one had come last.
An RMDIR, a chmod and a DELETE of the directory's own key still refuse it. `ASlowPutIsNotRefusedForALaterDeleteOfAnotherKey` passes.

**The check of that change,** by somebody who did not write it. The outcome breaks no promise. It is the serial order DELETE, PUT, which promise 2 allows since the PUT had no answer yet.
Promise 3 holds too: the deleted key stays deleted, and the new directory replaces nothing. An NFS client sees the directory go, and another come, as for any PUT after a DELETE.
Whatever made the old directory more than implied either keeps it from being pruned, or leaves a stamp that refuses the PUT.

But the oracle's clause allowed more than that outcome. It applied to any two S3 changes of different keys, even to a held DELETE, and even if nothing was pruned. For all those it skipped the check that no mtime goes back.
It now needs a held PUT or copy of a key in the directory, and a newer change that prunes it, and it checks the mtimes (`test/stale/pruning_test.go`).
`TheOracleLetsOnlyAPutImplyAPrunedDirectoryAgain` alters each fact in turn, and expects a rejection. The wider clause had hidden nothing: the 194 pairs of S3 changes pass in every scene, in 1,505 trials.

**That refusal came after 115 s of spinning.** PUTs share the making of a directory, and each took a refusal for another's unless it had been overtaken itself. One that was only too old to claim tried again, with no pause.
The marked test could not tell, in virtual time. It showed as boto3's time-out under a project's limit, which makes PUTs slow. A PUT now knows whether the attempt was its own: `ASlowPutIntoAPrunedDirectoryIsAnsweredWithoutSpinning`.

**Cost.** A pruning writes one more record, usually in a leaf that it swaps anyway. A request that meets a pruning takes two to four more trips for each level. Not timed.

**Other options.** None of these was built.

| Option | Its trouble |
|---|---|
| Let a PUT pass the stamp of a pruning | A held PUT would bring back a key that was deleted later: see `TheLastOfManySlowDeletesPrunes` |
| Move each tombstone's stamp to a dead end in the parent | That is a write for each deleted key, at each level. A dead end is a hash, and cannot be moved up again |
| Keep a filter of the dropped names in the directory's tombstone | It needs a new format, and a large directory fills it |
