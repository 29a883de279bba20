# LATE1: a late or resent WRITE added a user's bytes to a file that root had since made setuid

**How it showed.** An append was paused, or its front-end killed, between its two steps. Root took the file over, made it setuid, and read it. The second step then raised the size, and the file ended in bytes that root had not seen.
The tester of the fix for [KNOWN8](known8-resent-write.md) found it on real processes. That fix had caused it.

**Cause.** A late second step was no longer refused, and left the mode alone. The [fence](fs16-write-under-new-privileges.md) stops only swaps that are still to come.

**Fix.** If that step extends the file, the write takes effect then, and drops the privileges as any write does.

That left the bytes of a killed append beyond the end of the file. They showed in place of zeros when a write or a truncate extended it.
So now a write that extends a file changes its chunks and its size in one transaction, and so does each piece of a batch of unstable writes. The first rule stays for the writes of earlier builds.

**Tests.** `internal/fs`: `ALateAppendLeavesNoNewBytesUnderPrivileges`, `AKilledAppendLeavesNoBytesInALaterHole` and `AKilledUnstableAppendLeavesNoBytesInALaterHole`.

**Cost.** None where a file's last chunks share its inode's leaf, as they nearly always do. Elsewhere an append is a transaction over two leaves. No format has changed.

**What that left.** Bytes that an earlier build has left beyond a file's end stay there, and show in place of zeros when a write or a truncate leaves a hole over them. They are those of a write that was never acked.
`AnAppendThatAnEarlierBuildLeftHalfDoneLeavesNoBytesInALaterHole` plants them as such a build did.

**What was tried.** Once `shoal upgrade` had shut earlier builds out, the sweep cut a file to its own size if it had bytes beyond its end that were minutes old, and had no unfinished receipt.
A file that was extended after that sweep was right. One that was extended before it was not.

And the attempt lost an acked write. A repetition of the append found its receipt, and so stored nothing. It was paused while one sweep forgot the receipt and the next cut the bytes, and was then acked.
That is worse than the bug, so the attempt was dropped. `AnAppendThatAnEarlierBuildLeftHalfDoneIsKeptIfItIsSentAgain` fails with it.
By reading, clearing the bytes at each extension has the same race, and would add a scan to every write that arrives out of order.

**The end** (`fs/data_beyondend.go`). `shoal upgrade` scans the inodes and their chunks, and cuts each such file to its own size. The times do not move. The scan precedes the count of hard links, so an upgrade that is interrupted repeats it.

Two rules keep the repetition of such an append safe. The upgrade waits until the file's receipts are due to be forgotten, so a repetition in time still extends the file.
And one that finds such an old unfinished receipt, and a cut since, drops the receipt and has its client send it again. It decides that in its swap of the inode, so a pause cannot mislead it.

The test above now runs that scan first, and passes. `AnAppendThatIsSentAgainDuringAnUpgradeIsKept` fails without the second rule.
A file that got a hole over such bytes before the scan keeps them: they can then no longer be told from those of any other write.

**Its cost.** One more pass over the metadata for each upgraded cluster, and nothing for any request.
