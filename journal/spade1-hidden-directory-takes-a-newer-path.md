# SPADE1, SPADE3, SPADE5: a directory that a mount had hidden took the place of a newer one in a restore

Found by the tester of [the fix for RUN6](run6-hidden-tree-loses-its-path.md), which had caused all three.

**How it showed.** A restore brought back the older of two directories of one name, and reported success. A directory that was restored while its file was still open was empty on the mount that had removed it.

**Cause.** The hidden directory went to the trash under its former name, but with the time of the last close, or that of its tree. And that mount's kernel holds a removed directory for dead.

**Fix.** It goes there with the time at which it was hidden. In a tree's removal it keeps the hidden name. A restore no longer gives a hidden directory its name back.

**Test.** `test/projects`: `AHiddenDirectoryDoesNotTakeThePlaceOfANewerOneInTheTrash`.

**Cost.** A part of RUN6 is open again.

**What is left of SPADE3** is older than that fix. A directory that is itself open when it is removed stays dead in the kernel, and a restore brings back the same inode. A marked test shows it.
The mount could give the kernel a new generation for a directory that it has removed. That was not tried.
