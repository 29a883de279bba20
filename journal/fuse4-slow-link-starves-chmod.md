# FUSE4: behind a slow link, a `chmod` of a file that another machine keeps writing does not end

**How it showed.** With 0.7 s of delay on a mount's link, `chmod` waited for all the 20 s in which another mount wrote the file. It took 1.45 s on 7fcd523. Found by the tester of the fix.

**Cause,** by reading. Since [the fix of MOUNT6](mount6-held-write.md), a change bears the date of its sending. So every copy arrives over half a second old, finds that the file has changed since, and is refused.

**Still open.** No fix was tried. MOUNT6's is kept, since that bug lost acked data. A front-end cannot tell such a copy from one that its mount has given up.
Either an inode needs a stamp for its mode and owner alone, or a mount that has been refused must promise, in the next copy, to wait longer for it.

**Test.** `test/mount`: `AMountBehindASlowLinkGetsItsTurn`, which is marked as expected to fail.
