# KERN6: a mount that is killed while it drops a dirty page does not end. It is open

**Found by** a tester of the fixes, on Linux 6.1, in 4 of 8 kills. 613619b0 has it too. Linux 7.3 lets the thread be killed, and the kernels between were not tried.

**Cause.** The notice that drops pages sleeps in the kernel, unkillably, until their write-backs are answered. Its thread keeps `/dev/fuse` open, so the kernel never ends the connection.
The fix of NATIVE9 has made that window wider, since a write-back is now answered only when the cluster has answered.

**A way to fix it,** which has not been built: a second process that aborts the connection when the first is killed. A notice cannot be sent without holding the connection, as the mount's own lookups are.

**Test.** `AMountThatIsKilledWhileItDropsADirtyPageEnds` is expected to fail on such a kernel. It has been run only on 7.3, where the bug does not show, and where it now skips.
