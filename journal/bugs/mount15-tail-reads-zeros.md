# MOUNT15: `tail -f` read zeros that nobody wrote

Found by the review of 7fcd523, on real mounts.

**How it showed.** Four programs appended lines to one log, and a reader on the same machine or another got zeros. The file was right in the end.

**Cause.** Write-behind sent its blocks at once and in no order, so a later one raised the size over an earlier one's hole. Each open file's bytes had blocks of their own.

**Fix.** Appends have been durable one by one since [MOUNT1](mount1-stale-append.md), which ended the case that was found. But it still happened without `O_APPEND`, even with one writer.
So a block that continues another now waits until that is durable, and the writes of open files with equal credentials share a block.

**Large files.** That left two blocks of a whole MiB to travel side by side. Now the second goes only when a front-end has taken the first, and only to that front-end, unless both lie within the file (`internal/mount/writebehind/order.go`).
Blocks that are sent again keep their order too. The front-end publishes unstable writes in the order of their answers, as it always did. It now also makes a durable write wait for an unstable one that it continues, and drops what follows a write that it has lost.
A front-end of an earlier build does neither of those two.

**Tests.** `internal/mount/writebehind`: `ShortBlocksLandInTheirOrder`, `WholeBlocksLandInTheirOrder` and `NoBlockOvertakesThoseThatWereLostWithTheirFrontend`.
`internal/fs`: `ADurableWriteWaitsForTheUnstableOneThatItContinues` and `AWriteThatContinuesALostOneIsDroppedToo`. `test/mount`: `AReaderOfAGrowingLogSeesNoZeros`.

**Cost.** The short last block of a file of over 1 MiB waits for the COMMIT of the others, so its `close` takes one more durable write in a row. One growing file gets one MiB for each round trip, or for each durable write
where its front-end takes no unstable ones. On four cores, which were the limit, a file of 600 MiB was written at 484 to 506 MB/s against 448 to 501, and overwritten at 382 to 562 against 458 to 599, in three runs each. A real network was not measured.
