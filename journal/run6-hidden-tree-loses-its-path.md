# RUN6: `rm -rf` on a native mount lost the whole tree's path in the trash, if one of its files was open

Found by the second tester of the operator's tools. The fix for [MOUNT4](mount4-hidden-files-leave-a-private-directory.md) had caused it.

**How it showed.** `trash list` and `trash restore` found nothing at the tree's path. All of it was under `.shoal-unlinked-*`.

**Cause.** The mount hides each directory above an open file by a rename, and the paths in the trash follow a directory's renames.

**Fix.** The inode of a directory that is renamed to a hidden name keeps the name that it had, and goes to the trash under that when the file is closed.

**Test.** `test/projects`: `ATreeThatAMountHasHiddenKeepsItsPathInTheTrash`.

**Cost.** The mount is unchanged. No feature is needed, since the name in the inode still begins as a hidden one does.

**What is left.** While the file is open, the tree is not at its path, which a marked test shows. A restore that gave the hidden directory its name again was built, and [undone](spade1-hidden-directory-takes-a-newer-path.md).
