# MAST3: a restore that an earlier build had begun brought back nothing, and succeeded

A [lead](leads.md) from the tester of the fix for [SKIFF3](skiff3-chosen-files-lose-their-path.md), who saw it on real processes.

**How it showed.** 4766841 wrote a plan, was killed, and let its items expire. The present build carried on with that plan, restored 0 of 151 files, and exited with 0.

**Cause.** An inode that stands for a hard link goes when it is restored, and such a plan does not count those. So the inodes that had gone were ignored altogether.

**Fix** (`resume`). With such a plan, any chosen inode that has gone makes the restore say that some may be missing, and fail.

**Test.** `test/projects`: `ARestoreThatAnEarlierBuildBeganSaysIfItsItemsHaveGone`.

**Cost.** Such a restore also fails, with all back, if its first run had restored a hard link.
