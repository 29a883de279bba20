# PRUNE2: an older PUT implied a directory again, which a newer had pruned for its name

**How it showed.** `TestPairs` drew a new trial, since requests had come to take fewer ops. A PUT of `d/sibling` was held up and given up. A newer PUT of `d` pruned that empty directory, and was paused.
The older one woke, made `d` again, and put its key. The newer was refused, although it had removed a directory. No acked data was lost. cb572c16 does the same.

**Cause.** A pruning leaves only a merged stamp on the name, so that a DELETE does not refuse the puts of other keys. A PUT that wants the name for itself pruned in the same way.

**Fix.** Such a pruning leaves a replacing stamp, which refuses the older PUT.

**Test.** `internal/fs`: `AnOlderPutDoesNotImplyADirectoryThatANewerHasPrunedForItsName`, which fails on cb572c16. `TestPairs` is unchanged.

**Price.** A PUT below the directory that is being served at that moment gets `503 SlowDown`, and its retry finds a file in its way.
