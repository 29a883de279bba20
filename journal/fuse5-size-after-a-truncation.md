# FUSE5: after another machine truncated a file, `sendfile` stayed short, and an append's position was too high

**How it showed.** Another mount rewrote an open file with 100 bytes, and then with 9,000. `sendfile` went on giving 100. And after a truncation elsewhere, an append of 3 bytes under a lock ended at position 1003. Found by the tester of the fix.

**Cause.** A short read of its pages lowers the kernel's size. The mount did not know, and so saw no need to raise it. Nothing lowers that size at a lock.

**Fix.** The mount follows the kernel's size down after a short read.

**What remains.** The position. FUSE has no notice that lowers a size, and the mount has no path by which to `stat` the file itself.

**Test.** `test/mount`: `SendfileFollowsAFileThatShrankAndGrew`. `AnAppendUnderALockTellsWhereItWentAfterATruncation` is expected to fail.

**Cost.** No call is added, but the raise that was missing.
