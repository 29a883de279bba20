# LATE1: a late or resent WRITE added a user's bytes to a file that root had since made setuid

**How it showed.** An append was paused, or its front-end killed, between its two steps. Root took the file over, made it setuid, and read it. The second step then raised the size, and the file ended in bytes that root had not seen.
The tester of the fix for [KNOWN8](known8-resent-write.md) found it on real processes. That fix had caused it.

**Cause.** A late second step was no longer refused, and left the mode alone. The [fence](fs16-write-under-new-privileges.md) stops only swaps that are still to come.

**Fix.** If that step extends the file, the write takes effect then, and drops the privileges as any write does.

**Test.** `internal/fs`: `ALateAppendLeavesNoNewBytesUnderPrivileges`.

**Cost.** None.

**What is left,** by reading, and as before: the bytes of a killed append stay beyond the end until the next truncate, and show if root itself extends the file past them.
