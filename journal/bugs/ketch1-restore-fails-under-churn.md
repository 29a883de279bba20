# KETCH1: where files kept being deleted, a restore failed although all had come back

Found by the tester of the fix for [BILGE2](bilge1-restore-after-a-longer-period.md), on real processes. That fix caused it.

**How it showed.** A client kept putting and deleting temporary keys in a directory. `shoal trash restore --replace` put back a key that had been overwritten there, and exited with 1.
Run again because of that, it chose afresh, put the bad version back, and could exit with 0.

**Cause.** A restore failed if any item had fallen due by the time that its plan was written, or was within 300 ms of that. Under steady deletes one always is.

**Fix.** That no longer counts for a file that was deleted by itself, from a directory that has stayed, and that had not expired when it was listed. If the sweep takes such a file, the restore finds it gone and fails.
The error now says that the restore has ended, and is not to be run again.

**Tests.** `test/projects`: `ARestoreOfSingleFilesFailsOnlyIfOneHasGone`. The two tests of BILGE1 and BILGE2 now play such files too.

**Cost.** Of many files that were deleted from a directory that has stayed, a restore brings back those that have yet to expire, and says nothing of the others. It did so before BILGE2's fix.

**What that left.** Where directories or hard links kept being deleted, a restore needed `--since` to succeed.
The sweep leaves no sign of what it takes, so a restore cannot tell a directory that is due and whole from one that has lost files. To excuse those too would bring back [BILGE2](bilge1-restore-after-a-longer-period.md), in which a part of a tree passed for the whole.

**The second fix** (`fs/trash_purgehold.go`) ends the race instead. An item is purged 2 s after it has expired, so what was listed when the command began is safe for that long.
A restore that has no plan after half a second writes a hold. The sweep then spares all that had not expired when it began, until the plan is written or its session is evicted.

A directory is deleted just after its contents, and so outlives them in the listing. The contents of a chosen directory therefore come back if they are within those 2 s.
A tree whose deletion took longer, and whose first files are beyond that, still fails the restore, which is then really incomplete.

To purge an hour late would have needed no hold. But three more checkpoints would stay in a cluster that may be full, and a slow enough listing would still race.

**Cost.** The feature `delayed-purges`, since an earlier build's sweep knows of neither. A slow restore makes two more swaps.

**Tests.** `ARestoreThatBringsBackAllSucceedsThoughSomeWasAboutToExpire`, which was the marked one, `TheSweepSparesWhatASlowRestoreHasYetToChoose` and `ADirectoryThatIsAboutToExpireComesBackWithItsFilesOrFails`.
