# FS16: a woken write changed a file after `chown` and `chmod u+s`, and left no sign

**How it showed.** A user's WRITE was paused before its chunk's swap. Root took the file over, made it setuid, and checked its bytes. The write then landed: the file held the
user's bytes, was still setuid root, and had the same ctime. The review of 7fcd523 found it in simulation.

**Cause.** A write only watches the inode, and a change of mode fenced nothing. The write's second step was then refused without touching the inode.

**Fix.** A SETATTR that sets setuid or setgid on a file fences its chunks before it is acked, as a truncate does. The second step of a write is [never refused](known8-resent-write.md), so it always moves the ctime.
To drop the privileges in that step would have undone the newer `chmod`, which `AWokenWriteKeepsANewerMtimeAndMode` forbids.

**Test.** `internal/fs`: `AWokenWritePutsNoBytesUnderNewPrivileges`.

**Cost.** Such a SETATTR takes a swap for each leaf of the file's chunks. Not measured. Other changes of mode or owner fence nothing, since files may be huge. So a write that was
allowed when it was checked may still land after a `chmod a-w`, as through a descriptor that was opened before.
