# FATHOM1: after one file had been restored, a restore mixed two versions of a directory

Found by the tester of the operator's tools, on real processes, with no fault. It was left over from [RUN5](run5-restore-in-two-steps.md).

**How it showed.** A directory was removed with `shoal rm -r`, written again, and removed again. One of its files was restored, and then the rest. Files that only the older version had came back too.

**Cause.** Versions of a directory competed only while both were in the trash, and the first restore had taken one out.

**Fix** (`fs/trash_restore.go`). If the newer has come back in part, whatever was deleted at its path before its removal is left out, at any depth below the restore's path.
If the older has, the rest of it is left out when a later directory of that path is chosen. `--before` still reaches it.

**Test.** `test/projects`: `VersionsOfADirectoryAreNotMixedAfterOneFileHasBeenRestored`.

**Cost.** None to speak of. The rule is for trees that were removed at once. A directory whose files were deleted one by one has no instant,
and once it is back it counts as [one that has been made again](../../docs/projects.md#the-trash): what was last deleted at each path below it comes back.
