# THOLE5: a restore missed files that `trash empty` was handing over to its path

Found by the tester of the fixes to the trash, on real processes, with no fault. The fix for [FATHOM2](fathom2-emptying-takes-anothers-bytes.md) had caused it.

**How it showed.** After `cp -al data scratch`, both were deleted. The trash was emptied at `scratch` while `data` was restored. In 3 of 45 rounds the restore succeeded without some files.

**Cause.** A listing of the trash is no snapshot. It read a file while that was at `scratch`, and came to the inode that stood for its name in `data` after the file had taken its place.

**Fix** (`trashWithMovedNames`, in `fs/trash_keptnames.go`). A restore lists the trash twice, and adds the names that the first listing missed. A name that moves once is in one of the two.
The restore then brings it back, or fails: it says that something may be missing, or, if no file has come back, that there is nothing to restore. A new restore brings the rest. One that moves during each listing could still be missed: that has not been seen.

**Test.** `test/projects`: `ARestoreMissesNoFileThatEmptyingHandsOverToItsPath`.

**Cost.** Every restore reads its project's trash twice, and for a moment holds two lists of what is around its path. Not timed. No format changes.
