# SIEVE1: a verifying read took a wipe for rot, and could lose the drive

**Found by** a tester of the fixes of 613619b0, by reading. It came with the fix of [FLASH4](flash4-verified-from-the-cache.md).

**How it showed.** On a fake disk that was full, and whose reserve was spent, a range was wiped while it was being verified. The drive failed with ENOSPC.

**Cause.** The read compares the cache with the disk, and writes again the blocks that differ. A punch between the two looks made sound blocks differ, and they were written into a hole with no space reserved.

**Fix.** The cache is read once more, and a block that has changed is left out.

**Test.** `internal/enclosure`: `AWipeInTheMidstOfAVerifyingReadIsNotTakenForRot`.

**Cost.** One read of the cache for each block that differs.
