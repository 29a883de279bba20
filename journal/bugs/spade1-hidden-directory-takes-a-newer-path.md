# SPADE1, SPADE3, SPADE5: a directory that a mount had hidden took the place of a newer one in a restore

Found by the tester of [the fix for RUN6](run6-hidden-tree-loses-its-path.md), which had caused all three.

**How it showed.** A restore brought back the older of two directories of one name, and reported success. A directory that was restored while its file was still open was empty on the mount that had removed it.

**Cause.** The hidden directory went to the trash under its former name, but with the time of the last close, or that of its tree. And that mount's kernel holds a removed directory for dead.

**Fix.** It goes there with the time at which it was hidden. In a tree's removal it keeps the hidden name. A restore no longer gives a hidden directory its name back.

**Test.** `test/projects`: `AHiddenDirectoryDoesNotTakeThePlaceOfANewerOneInTheTrash`.

**Cost.** A part of RUN6 was open again, until its second fix.

**The rest of SPADE3** was older than that fix. A directory that is itself open when it is removed stays dead in the kernel, and a restore brings back the same inode.
So the mount now gives a directory that it has removed, or replaced by a rename, a new id for the kernel (`internal/mount/ids.go`). A program that had it open still has the dead one, as on a local file system.
The test is `ADirectoryThatWasRemovedWhileOpenCanBeUsedOnceItIsRestored` in `test/mount`. It costs nothing that was measured.
