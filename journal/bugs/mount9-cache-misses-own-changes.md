# MOUNT9: with `cache`, a mount missed its own changes, and a lock did not make a file current

**How it showed.** A file that the mount removed while it listed the directory came back to `stat`, and one that it replaced read as ESTALE. A read under a lock ended at the old size. Found by the review of 7fcd523.

**Cause.** `ReadDirPlus` gave the kernel entries from a page that it had read before the change. `setLock` asked only whether the kernel's pages were current, and not its size.

**Fix.** A page that is older than this mount's last removal or rename in its directory gives names only. A lock always drops the kernel's attributes.

**Test.** `test/mount`: `AListingBringsNoOldNameIntoTheCache` and `ALockMakesACachedFileCurrent`.

**Cost.** A lookup for each later name of such a page, and one GETATTR after a lock. Not measured.
