# HALYARD2: a file that had been closed before it was deleted was in the trash under a hidden name

The tester of the clients found it, with no fault.

**How it showed.** Eight programs on a native mount each did `open`, `flock`, `write`, `close` and `unlink`. Up to 25 of 240 files were in the trash as `.shoal-unlinked-*`, so a restore of their names found nothing. A rename over such a file did the same.

**Cause.** `close` returns before the mount has served the last close, which gives up the lock by a commit. The unlink overtook that, took the file for open, and hid it.

**Fix.** If only last closes that are being served keep the file open, an unlink or a rename waits for them, and looks the name up again.

**Test.** `test/mount`: `AFileThatWasClosedWithItsLockKeepsItsNameInTheTrash`.

**Cost.** Such a call waits for that commit, and takes one more round trip. No format or protocol changes.

**What that left.** The mount cannot wait for a last close of which it has not heard, and the kernel holds those back while 64 background requests are under way. FUSE does not say whether a `close` was the last.
To wait for the backlog, as [locks do](mount10-late-report-of-a-close.md), would hold up unlinks of files that really are open, and was not tried.
Nor does it wait for a last close that [awaits write-backs](spume4-locks-that-did-not-wait.md), since those need the inode lock that the unlink holds.

**The second fix.** [The cluster now keeps open files](../design/lingering-files.md), so an `unlink` need not know whether its file is open. The wait and the extra round trip have gone.
The test is `AFileThatWasClosedInABacklogKeepsItsNameInTheTrash`.
