# FS16: a woken write changed a file after `chown` and `chmod u+s`, and left no sign

**How it showed.** A user's WRITE was paused before its chunk's swap. Root took the file over, made it setuid, and checked its bytes. The write then landed: the file held the
user's bytes, was still setuid root, and had the same ctime. The review of 7fcd523 found it in simulation.

**Cause.** A write only watches the inode, and a change of mode fenced nothing. The write's second step was then refused without touching the inode.

**Fix.** A SETATTR that sets setuid or setgid on a file fences its chunks before it is acked, as a truncate does.
So does one that may take away somebody's right to write it. At first those did not, and a paused write landed after a `chmod a-w`, a `chown` or a `chgrp`.
A paused create in a busy directory had the same hole, so a change of that directory's mode or owner fences its entries.
The second step of a write is [never refused](known8-resent-write.md), so it always moves the ctime.
To drop the privileges in that step would have undone the newer `chmod`, which `AWokenWriteKeepsANewerMtimeAndMode` forbids.

**Tests.** `internal/fs`: `AWokenWritePutsNoBytesUnderNewPrivileges`, `AWokenWriteDoesNotLandAfterItsRightHasBeenTakenAway` and `AWokenCreateDoesNotLandAfterItsRightHasBeenTakenAway`.

**Cost.** Such a SETATTR takes a swap for each leaf of the file's chunks, or about one for 30 MiB, up to 64 at a time. In a wide directory that was busy in the last two minutes it takes 1,024 or more. Not measured.
