# MOUNT17: SIGTERM to a mount that had been detached unmounted its successor

**How it showed.** After `umount -l` and a new mount, ending the old process removed the new mount. Found by the review of 7fcd523.

**Cause.** It unmounted by path.

**Fix.** It unmounts only if the directory still has its own device. Otherwise it says so, and ends when its last user does.

**Test.** `test/mount`: `SIGTERMUnmountsOnlyItsOwnMount`.

**Cost.** None.
