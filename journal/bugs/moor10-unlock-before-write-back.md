# MOOR10: before Linux 6.16, a lock was released before its mapped pages had been written

**How it showed.** Two mounts took turns to add to mapped counters under `flock`. On Linux 6.12, the counters came to between 103 and 105 after 105 turns. Found by a tester of the clients.

**Cause,** inferred from [MOOR9](moor9-late-write-back.md). An unlock counted on a drop to bring every dirty page to the mount. On those kernels a drop does not wait for a write-back that has begun already.

**Fix.** No notice waits for those, but an `fsync` does. So if the file may be mapped for writing, the mount runs its own binary to `fsync` the file through `/proc` before it gives up a lock (`awaitWriteBacks`).
On Linux 6.12, every counter was then right in six runs of 36 to 42 turns. With a process that kept starting write-backs, the counters came to between 83 and 95 after 97 turns without the fix, and to 34 after 34 with it.

**Test.** `test/mount`: `AsOnOldLinux/AnUnlockWaitsForWriteBacks`. A newer kernel cannot show the loss, so it checks only that the other process opens the file.

**Cost.** Before Linux 6.16, each unlock and shared lock of such a file starts a process. That includes SQLite with a write-ahead log. It was not measured.

**Still open.** A mount that may not look at the program has no path by which to open the file. Since [SPUME4](spume4-locks-that-did-not-wait.md) it then opens it by its handle, but that needs `CAP_DAC_READ_SEARCH`. `AnUnprivilegedUnlockWaitsForWriteBacksOnOldLinux` is expected to fail, by the same sign as the test above. No further fix has been tried.
At first the mount waited before 6.6 only if the caller had a writable mapping, which was [SPRAY1](spray1-unlock-after-munmap.md).
By reading, such a write-back can also move an mtime that has just been set. The kernel holds the inode's lock then, which an `fsync` needs.
