# FS4: running an interrupted restore again undid it, or mixed in older files

Found by the review of 7fcd523.

**How it showed.** With `--replace`, the second run swapped back every file that the first had restored. Without it, files came back that had been deleted from the tree earlier.

**Cause.** Each run chose afresh from a trash that the first had changed.

**Fix.** A restore writes down the inodes that it has chosen before it changes anything (`fs/trash_restoreplan.go`). The same command finds that plan, carries on with it, and deletes it at the end.
Commands are compared as they were typed, so `--since 2h` matches itself later. A plan is passed over if its directory has been removed again since, and the sweep deletes it after 30 days.
Recording only a moment would not do: where the latest version is back already, an older one would be taken for it.

**Tests.** `TestARestoreThatReplacesFilesCanBeRunAgain` and `TestARestoreOfATreeCanBeRunAgain`, which kill it at every write, and `TestALargeRestoreIsResumedOnce`, in `test/projects`.

**Cost.** A new record, behind the feature `exact-restores`, so it takes `shoal upgrade`. It has a few bytes for each item, and each 1.3 KB of them cost two writes. It was not timed.
