# THOLE4: a restore left out files of a directory that had once been restored in two steps

Found by the tester of the fixes to the trash, on real processes, with no fault. The fix for [FATHOM1](fathom1-two-versions-of-a-directory.md) had caused it.

**How it showed.** `data.new` had been removed, and restored in two steps. Later a file was deleted from it, `data` was removed, and `data.new` was renamed to `data`. A restore of `data` succeeded without that file.

**Cause.** All that was deleted below a directory that had come back in part counted as an older version, if a later directory of that path was chosen.

**Fix** (`withoutOlderVersions`, in `fs/trash_restore.go`). Only what is no later than that directory's removal counts so, and only while some of that removal is in the trash.

**Test.** `test/projects`: `ATreeThatWasRestoredInTwoStepsIsNotTakenForAnOlderVersion`.

**Cost.** Once all of an older tree is back, files that were deleted from it before its removal can be restored along with a later directory of that path.

## The second fix

A tree was removed, an empty directory was made and removed at its path, and one file of the tree was restored. A restore of the path then said that there was nothing to restore.
The empty directory counted as the last version, and could not come back since its name was in use.

Now a later directory hides the rest of a tree that is back in part only if something is to be restored into it. The test is `AnEmptyLaterDirectoryDoesNotHideTheRestOfATree`, which was the marked one. It costs no reads.
