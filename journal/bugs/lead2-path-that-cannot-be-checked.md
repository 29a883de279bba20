# LEAD2: with `dir-cache`, a path that could not be checked was trusted. It was a gap in the fix of WEEK2

**Found by** a tester of the fixes, by reading.

**How it showed.** Another machine renamed a directory. A proxy answered the mount's check with an I/O error, and an `unlink` by the old path removed the renamed directory's file.

**Cause.** `checkPath` ignored the error, and went by the views that it had from before.

**Fix.** The call fails with that error.

**Test.** `TestNothingIsListedThroughACachedPathThatCannotBeChecked`.
