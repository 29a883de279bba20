# FLASH1: a hung disk was never given up

**How it showed.** The review of 613619b0 hung a disk, and had two clients read the same bytes of it. The drive was never lost, its enclosure's connections stuck, and status said "fully protected".

**Cause.** `cachestat` counts pages whose read has only begun. The second read looked cached, and was lent with the drive's lock held. The watchdog needed that lock to lose the drive.
A read of Fast that had missed the cache four times waited under the lock in the same way.

**Fix.** Pages are always lent aside, under the watchdog, with turns of their own so that they do not queue behind reads of the disk. The read of Fast still holds the lock, but runs in another goroutine, and the holder loses the drive if it hangs.

**Test.** `internal/enclosure`: `TestADiskThatHangsInAReadOfCachedPagesIsGivenUp` and `TestADiskThatHangsWhileNothingStaysCachedIsGivenUp`.

**Cost.** A cached read of over 16 KiB takes two more wake-ups. That has not been measured.

**What is left.** On a file system without `RWF_NOWAIT`, other than tmpfs, small reads still wait for the disk under the lock. ext4, XFS and Btrfs have it.

**Marked test of what is left.** `TestAHungDiskWithoutNowaitDoesNotHoldUpItsDrive` in `internal/enclosure`. Its fake disk stands for such a file system.
