# KERN5: the next holder of a lock file found old bytes in its mapping. It was a gap in the fix of LIMIT8

**Found by** a tester of the fixes, by reading.

**Cause.** An unlock recalled other mounts' map leases only for files that were still mapped here. It did not for write-behind, or after a `munmap`.

**Fix.** It does for every file that it flushes, and so does a last close while the mount has any lock.

**Test.** `AnUnlockShowsItsWritesToAMappingElsewhere`.
