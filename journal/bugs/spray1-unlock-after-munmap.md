# SPRAY1: before Linux 6.6, an unlock after munmap did not wait for the pages

**How it showed.** On Linux 6.1, two mounts took turns at `flock`, `mmap`, a store, `munmap` and an unlock. After 33 turns the counters stood between 22 and 32. Found by the tester of the fix for [MOOR10](moor10-unlock-before-write-back.md).

**Cause,** by reading. On those kernels that fix waited only if the caller still had a writable mapping. But `munmap` only starts the write-backs.

**Fix.** The mount waits whenever the file may have been mapped. On Linux 6.1 every counter was then right, but in runs of only 14 and 5 turns, on an emulated and starved machine. Nobody else has attacked it.

**Test.** `test/mount`: `AsOnOldLinux/AnUnlockWaitsForWriteBacks`, whose second case fails without the fix. A newer kernel cannot show the loss, so it checks only that something waits.

**Cost.** Before Linux 6.6, every file that is read has pages. So each unlock of one that is open for reading and writing starts a process, as for every transaction of SQLite. That was not measured.
