# MOUNT15: `tail -f` read zeros that nobody wrote

Found by the review of 7fcd523, on real mounts.

**How it showed.** Four programs appended lines to one log, and a reader on the same machine or another got zeros. The file was right in the end.

**Cause.** Write-behind sent its blocks at once and in no order, so a later one raised the size over an earlier one's hole. Each open file's bytes had blocks of their own.

**Fix.** Appends have been durable one by one since [MOUNT1](mount1-stale-append.md), which ended the case that was found. But it still happened without `O_APPEND`, even with one writer.
So a block that continues another now waits until that is durable, and the writes of open files with equal credentials share a block.

**What is left.** Two blocks of a whole MiB still travel side by side, as a large file's must. A reader who follows a file that is written so fast can meet a hole, as with Linux's own client. None has been seen.

**Tests.** `TestShortBlocksLandInTheirOrder` in `internal/mount/writebehind`, and `AReaderOfAGrowingLogSeesNoZeros` in `test/mount`.

**Cost.** The short last block of a file of over 1 MiB waits for the COMMIT of the others, so its `close` takes one more durable write in a row. It was not measured.
