# BUSY1: an acked write left the mtime of a busy file as it was

Found by reading, and then shown on real processes.

**How it showed.** Two front-ends made a file [busy](../design/busy-files.md), and were killed. After 2.5 s a client took its attributes, and overwrote it through a third, which was killed after the ack.
In two of three trials the mtime never moved. So `rsync` or `make` would have missed that write. The ctime and the bytes were right.

**Cause.** The mtime of an overdue term stands still, so that an idle file does not look new. But writes went on sparing the inode. Only a renewal in the background moved the mtime again.

**The fix.** A write that ends in such a term moves the times before its ack. So does one that is sent again. The end of a term also raises the mtime to the latest stamp that its fence has found.

To stop sparing the inode once a term is over would not do: a write can be paused between that check and its swap.

**Tests.** `internal/fs`: `AnAckedWriteMovesTheMtimeOfAnAbandonedTerm` and `AWriteThatLandsLateInAnAbandonedTermMovesTheMtime`.

**Cost.** A swap for a write that ends half a second after its term, and a read for one that is sent again. No format changes.
