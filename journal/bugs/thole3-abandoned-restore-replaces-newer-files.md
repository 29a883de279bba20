# THOLE3: an abandoned restore with `--replace` put older files over a tree that was removed later

Found by the tester of the fixes to the trash, on real processes. The fix for [KETCH2](ketch2-restore-into-a-removed-tree.md#its-own-path-is-removed) had caused it.

**How it showed.** `shoal trash restore d --replace` was interrupted. All files of `d` were written anew, and `d` was removed. The same command then left 60 newer files and 440 older ones, and succeeded.

**Cause.** It restored the newer tree, and then carried on with the earlier plan, whose items replaced what had just come back.

**Fix** (`finishOutdated`, in `fs/trash_resume.go`). The earlier plan replaces nothing below the path. Its items whose names are in use stay in the trash, and are reported.

**Test.** `test/projects`: `AnAbandonedRestoreReplacesNothingInATreeThatWasRemovedLater`.

**Cost.** One who wants the older files needs another restore, with `--before`.
