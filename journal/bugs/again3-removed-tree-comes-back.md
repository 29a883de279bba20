# AGAIN3: a removed tree came back if the other names of its files were deleted just afterwards

Found by the tester of the fix.

**How it showed.** Two snapshots shared their files. One was removed with `shoal rm -r`, and the other with `rm -r`. The first came back whole.

**Cause.** [TREE7's fix](tree7-copy-over-a-linked-file.md) judged every file by its ctime, which a client's unlink of another name moves. It also took the assertion against this out of a test.

**Fix.** Such an unlink, or a link or rename of another name, keeps the earlier ctime in the inode, every other change drops it, and the removal judges by it. The mtime would not do, since `cp -p` sets it back.
At first that left out links and renames, and unlinks while metadata was short. With metadata at 90% the inode still may not grow, so the ctime then moves by only a nanosecond. Without the feature, the file still comes back.

**Tests.** In `test/projects`: `LosingItsOtherNamesNeitherSparesAFileNorHidesAWrite`, `RenamingAndDeletingAnotherNameOfAFileDoesNotBringItsRemovedTreeBack`,
`LosingAnotherNameWhileMetadataIsFullDoesNotBringARemovedTreeBack`, and `AFileThatIsWrittenAfterItsTreesRemovalIsPutBack`, which has its assertion again.

**Cost.** A new field of 8 bytes in the inode of any file that has been linked, behind the feature `save-times`, so it takes `shoal upgrade`.
