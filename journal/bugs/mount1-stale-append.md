# MOUNT1: an append overwrote what another machine had appended and had acked

**How it showed.** Machine A appended and synced, B appended and closed, and 3 s later A appended again. B's line was gone. Under a lock the bytes were right, but `lseek` gave a wrong position afterwards. Found by the review of 7fcd523.

**Cause.** The kernel appends at the last size that it was told, and a `write` never makes it ask again. The mount asked for itself only under a lock.

**First fix.** Every append asked the cluster for the size, and was durable before it returned. Appends that overlapped in time still chose the same offset: of 1,200 from four mounts, 466 and 475 were kept.

**Fix.** The front-end chooses the offset (`internal/fs/data_append.go`). An append is a WRITE at the offset 2^64-1. It commits with the inode, and only if the file still ends where it begins; otherwise it is stored again at the new end.
Its receipt goes under a fixed key, so a copy that is sent again finds it wherever the first one went. No stored format changes.

An append that is slower than its rivals would lose that race for ever. So a front-end makes a file's appends in turn, all mounts prefer the same front-end for them, and one that has lost twice leaves a notice for which younger ones wait. Safety depends on none of those.

A front-end of an earlier build refuses the offset, as does a cluster without `write-receipts`. The mount then does as the first fix did. If an earlier copy had no answer, it fails with EIO instead.

When a lock is granted on a file that is open for appending, the mount tells the kernel its size. Without a lock the position is [USER3](user3-position-after-an-append.md).

**Tests.** `test/mount`: `AppendsThatOverlapAreAllKept`, `AnAppendWhoseReplyIsLostIsMadeOnce`, `MachinesThatAppendInTurnLoseNothing` and `AnAppendUnderALockTellsWhereItWent`.
`internal/fs`: `APausedAppendOverwritesNoOther`, `AResentAppendTakesEffectOnce`, `APausedAppendLeavesNoHoleInATruncatedFile` and `ASlowAppendGetsItsTurnAmongQuickOnes`.

**Cost.** The first fix made an append of 100 bytes take 4.4 ms where it took 0.1. With the second, in two runs each on four cores, it took 3.5 and 2.7 ms against 3.0 and 2.3, and one of 1 MiB 11 and 8 ms against 10.
Four mounts together made 290 and 480 appends a second to one file, against 530 and 620, of which most were lost. A file takes one append at a time, however many machines write it.
