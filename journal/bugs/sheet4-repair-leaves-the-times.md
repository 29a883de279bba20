# SHEET4: `fsck --repair` changed directories without moving their times

Found by reading, and shown in virtual time.

**How it showed.** A repair put a file into `/lost+found`, or removed a dangling entry. The directory's mtime and ctime stayed, so an NFS client that had listed it would keep the old listing.

**Cause.** Each operation must remember to touch the directory whose entry it sets, and `Repair` did not.

**Fix** (`mendSlot`, in `fs/upkeep_check.go`). Both repairs move the times in the same transaction. They cannot use the code of ordinary operations, which refuses a directory that is removed or has no inode.

A repair is skipped if its inode's ctime has moved since the check. So a directory's own repair may now wait for the next round, and there are five rounds in place of three.

**Test.** `internal/fsck`: `ARepairMovesTheTimesOfTheDirectoriesThatItChanges`. It fails for both directories without the fix.

**Cost.** One more record in such a repair's transaction.
