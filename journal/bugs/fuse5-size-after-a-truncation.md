# FUSE5: after another machine truncated a file, `sendfile` stayed short, and an append's position was too high

**How it showed.** Another mount rewrote an open file with 100 bytes, and then with 9,000. `sendfile` went on giving 100. And after a truncation elsewhere, an append of 3 bytes under a lock ended at position 1003. Found by the tester of the fix.

**Cause.** A short read of its pages lowers the kernel's size. The mount did not know, and so saw no need to raise it. Nothing lowers that size at a lock.

**Fix.** The mount keeps bounds on the kernel's size, and a short read lowers the lower one. FUSE has no notice that lowers a size. So when a lock, a `stat` or the mount's own check finds that an open file has shrunk,
the mount [forces a stat](app1-kernel-ignores-a-stat.md) through the descriptor of a program that has it open.

**Tests.** `test/mount`: `SendfileFollowsAFileThatShrankAndGrew` and `AnAppendUnderALockTellsWhereItWentAfterATruncation`.

**Cost.** A process is started each time that another machine truncates a file which is open here. Not measured.
