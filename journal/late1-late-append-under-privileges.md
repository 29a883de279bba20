# LATE1: a late or resent WRITE added a user's bytes to a file that root had since made setuid

**How it showed.** An append was paused, or its front-end killed, between its two steps. Root took the file over, made it setuid, and read it. The second step then raised the size, and the file ended in bytes that root had not seen.
The tester of the fix for [KNOWN8](known8-resent-write.md) found it on real processes. That fix had caused it.

**Cause.** A late second step was no longer refused, and left the mode alone. The [fence](fs16-write-under-new-privileges.md) stops only swaps that are still to come.

**Fix.** If that step extends the file, the write takes effect then, and drops the privileges as any write does.

That left the bytes of a killed append beyond the end of the file. They showed in place of zeros when a write or a truncate extended it.
So now a write that extends a file changes its chunks and its size in one transaction, and so does each piece of a batch of unstable writes. The first rule stays for the writes of earlier builds.

**Tests.** `internal/fs`: `ALateAppendLeavesNoNewBytesUnderPrivileges`, `AKilledAppendLeavesNoBytesInALaterHole` and `AKilledUnstableAppendLeavesNoBytesInALaterHole`.

**Cost.** None where a file's last chunks share its inode's leaf, as they nearly always do. Elsewhere an append is a transaction over two leaves. No format has changed. Bytes that an earlier build has left beyond a file's end stay there.
