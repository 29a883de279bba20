# RUN6: `rm -rf` on a native mount lost the whole tree's path in the trash, if one of its files was open

Found by the second tester of the operator's tools. The fix for [MOUNT4](mount4-hidden-files-leave-a-private-directory.md) had caused it.

**How it showed.** `trash list` and `trash restore` found nothing at the tree's path. All of it was under `.shoal-unlinked-*`.

**Cause.** The mount hides each directory above an open file by a rename, and the paths in the trash follow a directory's renames.

**Fix.** The inode of a directory that is renamed to a hidden name keeps the name that it had, and goes to the trash under that when the file is closed.

**Test.** `test/projects`: `ATreeThatAMountHasHiddenKeepsItsPathInTheTrash`.

**Cost.** The mount is unchanged. No feature is needed, since the name in the inode still begins as a hidden one does.

**While the file is open.** The directory is not in the trash yet. Paths in the trash now go by its former name, and a restore chooses among such directories and those in the trash alike, by when each was removed. One that is chosen gets its name back.
A first attempt left them out of that choice, and was [undone](spade1-hidden-directory-takes-a-newer-path.md). This also needs the mount's fix for SPADE3: on a mount of an earlier build the restored directory is empty until the file is closed.

The tests are `ATreeThatAMountHasHiddenCanBeRestoredWhileItsFileIsOpen` and `ARestoreChoosesTheLaterOfAHiddenDirectoryAndOneInTheTrash` in `test/projects`, and `ATreeThatIsRestoredWhileItsFileIsOpenCanBeUsed` in `test/mount`.
A restore reads the whole parent of each such directory, to find its hidden name.
