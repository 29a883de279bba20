# MOOR10: before Linux 6.16, a lock was released before its mapped pages had been written

**How it showed.** Two mounts took turns to add to mapped counters under `flock`. On Linux 6.12, the counters came to between 103 and 105 after 105 turns. Found by a tester of the clients.

**Cause,** inferred from [MOOR9](moor9-late-write-back.md). An unlock counted on a drop to bring every dirty page to the mount. On those kernels a drop does not wait for a write-back that has begun already.

**Fix.** No notice waits for those, but an `fsync` does. So if the file may be mapped for writing, the mount runs its own binary to `fsync` the file through `/proc` before it gives up a lock (`awaitWriteBacks`).
On Linux 6.12, every counter was then right in six runs of 36 to 42 turns. With a process that kept starting write-backs, the counters came to between 83 and 95 after 97 turns without the fix, and to 34 after 34 with it.

**Test.** `test/mount`: `AsOnOldLinux/AnUnlockWaitsForWriteBacks`. A newer kernel cannot show the loss, so it checks only that the other process opens the file.

**Cost.** Before Linux 6.16, each unlock and shared lock of such a file starts a process. That includes SQLite with a write-ahead log. It was not measured.

**Second fix.** That process needed a path to the file, which a mount without `CAP_DAC_READ_SEARCH` often lacked. The mount now opens and closes the file on a thread of its own, under [a secret name](../design/one-kernel-inode.md) (`writebacks.go`).
A `close` waits for write-backs as an `fsync` does. That needs no privilege and no process, and takes three round trips. If it fails, so does the unlock. A page that is late for a `write` is [merged](../design/conditional-write-back.md), and undoes nothing.
`AnUnprivilegedUnlockWaitsForWriteBacksOnOldLinux` passes.

**Not built.** With `max_background` at 65,535, write-backs never queue behind an unlock, and the mount could wait for those that it has heard of. But each holds a buffer of 1 MiB while it waits,
and the thread that has read one may not yet have run when the unlock is served.

At first the mount waited before 6.6 only if the caller had a writable mapping, which was [SPRAY1](spray1-unlock-after-munmap.md).
A write-back that has begun can still move an mtime that has just been set, since the kernel then holds the lock that a `close` needs. POSIX lets a store move the mtime at any time up to the next `msync`.
