# KNOWN9, AUDIT7: a call that was refused took effect afterwards

**How it showed.** A frozen front-end held one copy of a REMOVE, and another refused the retry with `NFS3ERR_ROFS`. The export was made writable, the first woke, and the file was deleted.
So too after a 403 and a new grant, and after `NFS3ERR_NOSPC`. The review of 7fcd523 found it on real processes, and so did its audit.

**Cause.** Such refusals leave no stamp.

**Fix.** A change to an export or a grant now leaves a stamp, and every request that it lets in meets that. A request that was held through a stop of 1.5 s is refused whatever the stamps say.
The bound is above the stalls of `HonestRequestsAreServedUnderOverload`.
A refusal by a quota, or for lack of room for data, now leaves a trace as any other answer does, so it is final whatever held the other copy. `fs.run` runs the transaction once more for that.
A WRITE stamps its first chunk, and an S3 upload that is refused before it has a transaction stamps its key or its part.

Once metadata is 85% full, a trace for each refusal would spend the reserve that deletes need. So those refusals share one record, which every overdue change that needs room looks at (`txn/sharedtrace.go`).
A look cannot stop a swap that is already on its way, so the refusal also fences the change's own leaf. That makes the deletes there start again, so it waits first, and any other fence of the leaf in that time will do.
Without the wait, a delete beside 24 front-ends that were being refused took 3.8 s and not 1.2, with syncs of 100 ms. Truncates have a record of their own, or the refusals of creates would starve them.

**Tests.** `test/projects`: `ARefusalByAQuotaIsFinal`. `test/stale`: `ARightThatIsGivenLaterDoesNotServeAHeldRequest`. `internal/fs`: `OnlyALongStopRefusesARequestThatMeetsNoStamp`,
`ARefusalForLackOfMetadataSpaceIsFinal`, `ACreateThatWasRefusedForSpaceMakesNothingLater`, `RefusalsForLackOfSpaceStarveNothingThatMakesRoom`.

**Cost.** Requests that have waited 350 ms when their export or key is changed are sent again. A front-end that is stopped for 1.5 s again and again serves few changes: see `shoal_arrival_stops_total`.
A refusal by a quota, or for lack of room for data, takes a swap, and may leave a record for two minutes. Not measured.
A refusal for lack of metadata space takes a swap, and a wait of eight swaps or 10 ms. Any change that needs room and has waited 350 ms reads one more page, the same for all of them, which a session's changes do together.
Three runs of `shoal bench creates`, with 2,000 writers on four cores, were no slower for that. It is sent again if such a refusal has been given meanwhile. No format changes. A front-end of an earlier build neither stamps nor looks. If not one cell is left, and its leaf is full, the shared record cannot be stamped either.

**What is left.** A call that was let in just before its export or key lost the right, if it is held by a shorter stop, or by a cut, and its repetition is refused.
`test/stale`: `ACallThatWasRefusedForAWithdrawnRightChangesNothingLater` shows it, and is marked as expected to fail.

That refusal comes before any transaction, so it has no leaf to fence, and to give it one would let a stranger make others' changes start again.
One way has not been built. A withdrawal could wait until every session has ended the requests that it had let in, or has been evicted, and the front-ends would delay their refusals until then.
