# AGAIN3: a removed tree came back if the other names of its files were deleted just afterwards

Found by the tester of the fix.

**How it showed.** Two snapshots shared their files. One was removed with `shoal rm -r`, and the other with `rm -r`. The first came back whole.

**Cause.** [TREE7's fix](tree7-copy-over-a-linked-file.md) judged every file by its ctime, which a client's unlink of another name moves. It also took the assertion against this out of a test.

**Fix.** Such an unlink keeps the earlier ctime in the inode, every other change drops it, and the removal judges by it. The mtime would not do, since `cp -p` sets it back.
Without the feature, or while metadata is so short that creates are refused, nothing is kept and the file still comes back. So it does if the other name is renamed first, which a marked test shows.

**Tests.** `TestLosingItsOtherNamesNeitherSparesAFileNorHidesAWrite`, and `TestAFileThatIsWrittenAfterItsTreesRemovalIsPutBack`, which has its assertion again. Both are in `test/projects`.

**Cost.** A new field of 8 bytes in such an inode, behind the feature `save-times`, so it takes `shoal upgrade`.
