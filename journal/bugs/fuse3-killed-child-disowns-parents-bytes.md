# FUSE3: a child that was killed in an outage made its living parent lose its bytes

**How it showed.** A job had a log open, and a child had inherited it. The network was cut, the job wrote, and the child was killed. After 125 s the job's bytes were dropped, and its `fsync` and every later write gave EIO. Found by the tester of the fix.

**Cause.** [The fix of MOUNT2](mount2-dead-programs-writes.md) disowned all the blocks of an open file when any process that had it was killed.

**Fix.** A block notes the processes that have bytes in it, and is disowned only if one of those has gone.
It is still disowned if it has the bytes of both, or a mapping's pages, for which the kernel names no writer. To keep those could undo acked data, while their loss is reported before any ack.

**Tests.** `test/mount`: `AKilledChildLosesNoneOfItsParentsBytes`. `AKilledChildOfALivingWriterOverwritesNothingNewer` shows that the child's own bytes are still disowned.

**Cost.** A thread's first write through an open file reads `/proc` once. That was not measured.
