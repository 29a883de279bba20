# MOUNT1: an append overwrote what another machine had appended and had acked

**How it showed.** Machine A appended and synced, B appended and closed, and 3 s later A appended again. B's line was gone. Under a lock the bytes were right, but `lseek` gave a wrong position afterwards. Found by the review of 7fcd523.

**Cause.** The kernel appends at the last size that it was told, and a `write` never makes it ask again. The mount asked for itself only under a lock.

**Fix.** Every append asks the cluster for the size. It is also durable before it returns, since one that waited in write-behind would overwrite an append that began after it had returned.
When a lock is granted on a file that is open for appending, the mount raises the kernel's size, by storing the file's last byte in its pages.
**What remains:** appends whose `write` calls overlap on two machines still need a lock, since NFSv3 has no append. Without a lock or a `stat`, the file position can be short: the kernel works it out before it calls the mount.

**Test.** `test/mount`: `MachinesThatAppendInTurnLoseNothing` and `AnAppendUnderALockTellsWhereItWent`.

**Cost.** Each appending `write` takes a GETATTR and a durable WRITE, where it used to return at once. On four busy cores, an append of 100 bytes took 4.4 and 4.6 ms where it took 0.1, and one of 1 MiB 10 and 14 ms where it took 2 and 4. Other writes are as before.
