# MOUNT5: after two minutes without a network, one `unlink` removed two files

**How it showed.** The reply to a REMOVE was lost. 125 s later another machine made that name again. The network came back, the mount sent the REMOVE again, and the new file was gone. Found by the review of 7fcd523.

**Cause.** The mount sent a call again for ever, and the cluster forgets a call's id after two minutes.

**Fix.** A change of names or attributes is not sent again once 110 s have passed since its first copy that had no answer. It fails with EIO. Calls that were never sent go on waiting.
The last copy could itself be held until the id is forgotten, so each also [bears the date](mount6-held-write.md) of that first one, and the commit refuses it 115 s after that.

**Writes.** That fix left a WRITE to be sent again for ever, so bytes that had been read and overwritten could come back. A block is now *in doubt* from its first copy that had no answer, or only an unstable one, and later copies bear that date.
After 110 s the mount asks for the file's ctime. If that is more than the clocks' error before the first copy, no copy has taken effect, and the block is sent as a new one. Otherwise it fails with EIO (`internal/mount/writebehind/doubt.go`).

**Tests.** `internal/mount/pool`: `ARemovalIsNotSentAgainOnceTheClusterMayHaveForgottenIt`. `internal/nfs`: `ACopyIsRefusedOnceTheFirstMayHaveBeenForgotten`.
`internal/mount/writebehind`: `AWriteIsNotSentAgainOnceTheClusterMayHaveForgottenIt` and `WritesOutliveALongOutageIfTheFileHasNotChanged`. `test/mount`, with `-long-outage`: `AWriteTakesEffectOnceAfterALongOutage`.

**Cost.** An outage of over 110 s fails the changes of names and attributes that were in flight when it began. It also fails the files that were being streamed then, since the mount cannot tell its own changes of their ctime from another machine's.
A slow writer's file is kept, and so is whatever had not been sent.

**Streams.** Two more cases are now decided, with no clock. A block has not taken effect if the file still has a ctime that the mount was told before it sent the block.
And a block counts as written if a conditional write finds its very bytes. So a stream with one write in flight outlives any outage, as every stream does without `write-behind`.
The test is `AStreamOutlivesALongOutageUnlessItsFileIsTruncated`, with `-long-outage`. It costs nothing until a block has been in doubt for 110 s.

The plan was to write a block into a hole too, which would save a stream with many blocks in flight. But the first copy may have been read and then truncated away, and its bytes would come back with no error.
That would turn a refusal into a wrong answer, so such a stream still fails if some of its blocks have arrived and others have not.

**Still open.** That EIO is a refusal, even of a change that never arrived. No fix was tried: the cluster would have to keep its receipts for as long as any outage may last.
`test/mount`: `AChangeThatWasInFlightOutlivesALongOutage` is expected to fail.

**A whole block in old doubt hung its writer.** The mount confirms such a block by a write that names the hash of each page. For a whole MiB that call was too long, so the front-end hung up, and the mount sent it again for ever.
The tests had blocks of three bytes. It showed with no fault: six copies of 30 MiB shared a project's limit of 1 MiB a second, and four never ended.
A block is now confirmed in parts. The test is `AWholeBlockInOldDoubtCountsAsWrittenOnlyIfTheFileHoldsAllOfIt`.
