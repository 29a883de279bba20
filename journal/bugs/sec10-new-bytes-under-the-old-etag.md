# SEC10: between a WRITE's two steps, new bytes showed under the old ETag

Found by the review of 7fcd523.

**How it showed.** A WRITE inside a large file was held after it had changed its chunk. Two GETs then gave different bytes under one ETag. If the writer was lost there, that lasted.

**Cause.** Such a write changes its chunks first, and the ctime afterwards. The ETag of a file that was written over NFS comes from the ctime.

**Fix.** `fs/data_halfwritten.go`. A download of such a file looks for an extent that is stamped later than the ctime, and for a chunk whose last [receipt](known8-resent-write.md) is unfinished.
If it finds one it waits 20 ms, and then moves the ctime itself. A writer marks its receipt as finished in the background. If a file is written during every attempt, the download gets an ETag that is
never given out again. The sweep moves the ctime before it forgets an unfinished receipt, so NFS clients too learn of a write whose sender was lost.

| Option | Why not |
|---|---|
| Change the chunks and the inode in one transaction | Every writer of the file would hold an intent on its inode, in turn |
| Compare only the extent's stamp with the ctime | Another write may move the ctime after this one was received, and before its chunk changes. It is all that a cluster without `write-receipts` has |

A sibling of [CLIENT1](client1-one-ctime-for-two-writes.md) was mended with it. The reply to a WRITE that had taken effect already had no attributes from before, so Linux would have kept pages that others had written since.

**Tests.** `TestNewBytesNeverShowUnderTheOldETag`, `TestTheSweepMovesTheTimesForAWriteThatWasLostHalfWay` and `TestAWriteThatIsSentAgainDoesNotHideTheWritesOfOthers`, in `internal/fs`.
`TestADownloadLeavesTheETagOfAFinishedWriteAlone` guards against needless changes.

**Cost.** A write of two steps takes one more CAS, after its ack. In virtual time, 400 writers of one file made 980 writes a second against 1,038 through 16 front-ends, with twice the fabric operations,
and 394 against 379 through 80. That is one run each. A GET of bytes that NFS wrote in the last ten minutes takes two more round trips. No format has changed.
