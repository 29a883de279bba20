# SPUME4: before Linux 6.16, two more ways to release a lock did not wait for its mapped pages

**How it showed.** A program stored into a mapping under a lock. The next holder, on another mount, read old bytes, and its own synced write was overwritten. Found by the tester of the native mount.

1. On Linux 6.1, the program had filled the pages with `write` before it mapped them: 18 of 20 turns.
2. On 6.1 and 6.12, it had closed its descriptor, so that `munmap` released its `flock`, and another open file had been mapped later: 5 of 8 turns on 6.12.

**Cause.** Both are holes in the fix for [MOOR10](moor10-unlock-before-write-back.md).

1. The mount waited only if the kernel had read pages. Those that a write has filled need no READ.
2. A last close did not wait at all. The kernel holds its report back for the write-backs under that open file, but sends them under whichever was mapped last.

**Fix.** The mount waits if the file has pages and is open for reading and writing (`mayHaveLateWriteBacks`). A last close that releases a lock waits too, if another such open file is left.
It is answered first, since 64 unanswered ones would leave the kernel no room to send the write-backs.

That alone still lost 7 of 16 turns if the other mapping had no descriptor either, since the mount then had no path for its `fsync`. So it now falls back on `open_by_handle_at` (`SyncByID`). That also serves a mount which may not look at the program.
Then no turn lost anything: 20 of the first case and 10 of the second on 6.1, 8 of the second on 6.12, and 16 there with no descriptor. Nobody else has attacked it.

**Test.** `test/mount`: `AsOnOldLinux/AnUnlockWaitsForPagesThatWereNotRead`, `AsOnOldLinux/ALastCloseWaitsForWriteBacks` and `AnUntracedUnlockWaitsForWriteBacksOnOldLinux`. A newer kernel cannot show the loss, so they check only that something waits.

**Cost.** Before Linux 6.16, such a last close starts a process, which keeps the mount busy until it ends. Before 6.6, so does each unlock of a file that is open for reading and writing and has only been written. Neither was measured. No format or protocol changes.

**Still open,** as MOOR10. The fallback needs `CAP_DAC_READ_SEARCH`, and the mount must still be at its directory, or have been there when the file was opened ([BOOM1](boom1-unmount-loses-mapped-pages.md)). By reading, the mount also does not know of a mapping that was made outside its PID namespace.
