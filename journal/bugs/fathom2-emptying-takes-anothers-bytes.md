# FATHOM2: `shoal trash empty` of one path destroyed the bytes of hard links at another

Found by the tester of the operator's tools, on real processes, with no fault.

**How it showed.** After `cp -al data scratch`, both were removed, and the trash was emptied at `scratch`. The files of `data` were still listed, at 0 bytes, and none could be restored.

**Cause.** A file is in the trash under the last name that it lost, and empty inodes [stand for the others](fs14-restore-lacks-hard-links.md). Emptying deleted the file without asking whether any did.

**Fix** (`fs/trash_keptnames.go`). Such a file now takes the place of the name outside the path that is kept longest, in one transaction.

**Tests.** `test/projects`: `EmptyingOnePathSparesTheBytesOfHardLinksAtOthers` and `ARestoreTakesNoFileFromTheNameThatEmptyingHasLeftIt`. `HardLinksComeBackFromTheTrash` had expected the loss, and now expects the file.

**Cost.** Those bytes are freed only when all their names have been emptied, or have expired. If any file at the path was ever renamed or linked, the command also reads the trash of every project. A restore reads the inode of each such file once more. Not timed.
An unfinished restore that had chosen the other name fails when it is run again, and a new one brings the file back. No format changes.
