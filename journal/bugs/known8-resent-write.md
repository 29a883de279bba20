# KNOWN8, AUDIT3: a WRITE that was sent again took effect twice

**How it showed.** A WRITE's reply was lost. Another client read its bytes, replaced them, and was acked. The first client sent its call again, and the older bytes came back for good.
The review of 7fcd523 found it in simulation, and its audit on real processes.

**Cause.** `fs.Write` ignored the call's id. It could also refuse a write after storing its bytes, which makes Linux send it again under a new xid.

**Fix.** A write leaves a receipt in the transaction that changes its chunks (`fs/data_writeonce.go`), and so does an unstable write when it is published. A copy that finds
the receipt stores nothing, and only finishes the second step, in case the first copy's front-end was lost before it. A write that fails looks for its receipt before it reports that.
The second step is no longer refused for its age: it keeps the size, mtime and mode that a newer request has set.

| Where an id could be kept | Why not |
|---|---|
| In its extent | 64 writes of 4 KiB would no longer fit a chunk's record, and a truncate would need room for the ids that it drops |
| In a record of its own | Those soon fill the chunk's leaf, and its writers then take turns to commit across two |
| In 32 bits | A collision would drop an acked write |

So a chunk's receipts are one record beside it, from which a split does not part it. They move to records of their own only when that is full, after about a hundred writes in two minutes.

**Tests.** `internal/fs`: `AResentWriteTakesEffectOnce`, `AResentUnstableWriteTakesEffectOnce`, `AResentWriteSetsTheSizeThatItsFirstCopyDidNot`, `AWriteThatHasTakenEffectIsNotRefused`,
`WritesToABusyChunkAreRememberedUntilTheyAreSwept`. `SmallWritesIntoALargeFileShareTheirSwaps` guards the speed.
The fault tests' model had each copy of a WRITE take effect in its own interval, and failed once beside busy loops when the first did and the last did not. A WRITE is now one operation there, from its first sending to its answer.

**Cost.** A format, behind the feature `write-receipts`. A WRITE takes no more round trips or syncs until its chunk's record is full. It keeps some 15 to 50 bytes of metadata for two minutes, until the sweep comes by,
and the front-end hashes its bytes. In simulation, 64 writers who keep overwriting 8 MiB in blocks of 4 KiB made 10,000 writes a second, against 20,700.
On real processes, `bench overwrite --layouts shared --range-size 2MiB` made 2,100 and 2,300, against 3,000 and 3,200 on 7fcd523. That includes the cost of moving the times at every write, which came with it.
The tester of the fix found that 74,000 overwrites took 8% of the metadata of the smallest cluster, so one that small can be filled by overwrites alone, until the sweep.

**Nothing is left.** Bytes that were written again after a COMMIT had found another verifier used to be a new call. But only the native mount is given unstable writes, and since [MOUNT6](mount6-held-write.md) every copy of a block has one id,
which `AWriteThatIsSentAgainAsStableTakesEffectOnce` in `internal/nfs` checks. A copy that finds the second step unfinished still moves the file's times, perhaps for the second time. That is now [always before the ack](pulse2-times-move-after-a-front-end-stops.md), while the write is still in progress, and it keeps an mtime that has been set since.
