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
Three runs of `shoal bench creates`, with 2,000 writers on four cores, were no slower for that. It is sent again if such a refusal has been given meanwhile. No format changes.

## A right that is withdrawn between two copies

The author of the fix above found that a call which had been let in could still commit, after its export had become read-only and its repetition had been refused.

**A way that would not work.** A withdrawal could wait until every session had ended the requests that it had let in, or had been evicted. But an eviction does not undo a swap that has reached one drive of three.
Reads pass over that swap, and the next update of the page completes it. `ACallWhoseFrontendWasEvictedChangesNothingAfterItsRefusal` shows a file going 30 s after its front-end died. So that was not built: only a swap on the call's own page decides it.

**Fix.** The refusal now leaves a trace on the call's own name, inode or chunk (`fs/withdrawn.go`), in a transaction that can write no value. S3 does so for a request about one object.
A trace has the slow changes of others sent again, so strangers get none. The client must still be able to read there, its export or key must have changed within two minutes, and the permissions must allow the change.

**Tests.** `test/stale`: `ARequestThatWasRefusedAsReadOnlyChangesNothingLater` (`-every-withdrawal` takes every such request in every scene, and has not been run to its end), `OnlyAClientThatMayHaveJustLostItsRightLeavesATrace`.

**Cost.** In those two minutes each such refusal takes a swap, and may leave a record for two minutes more. A client that may only read can then have others' slow changes sent again, even if it never could write,
since the record does not say what the rights were before. Not measured. No format changes.

## A call that had taken effect, and an export that is added again

**How it showed.** A REMOVE took effect, its reply was lost, and the export was made read-only. The repetition got `NFS3ERR_ROFS`.
And a call that was refused while its export was gone took effect from a held copy, once the export was back. The author of the fixes above found both.

**Fix.** Once it has left its trace, a refusal for a read-only export looks for the call's id. If that is known, the call succeeds (`nfs/withdrawn.go`). It is not served again, since a client can choose a call whose id collides.
A new export now has a stamp, unless it is read-only: that kind lets no change in, and its clients must leave no traces.

**Tests.** `test/stale`: `EveryKindOfCallKeepsItsAnswerWhenItsExportTurnsReadOnly`, `ACallThatHasTakenEffectKeepsItsAnswerWhenItsRightGoes`, `AnExportThatIsAddedAgainDoesNotServeAHeldRequest`.

**Cost.** One more read for each such refusal, in the two minutes after a change to the export. A call that is dated before its export was added is sent again, if it has waited 350 ms. No format changes.

## What is left

Each of these has a test that is marked as expected to fail.

| The refusal | Why it is not final | Test |
|---|---|---|
| The export, its network or the key has been removed, or the key has no right left in the bucket | The client is a stranger, and a revoked key's signature cannot even be checked. Nor is there a trace for a newly squashed root, for S3 requests about a bucket, a part or many keys, for the directory that a DELETE under way goes on to remove, or once metadata is too full for traces | `test/stale`: `ACallThatWasRefusedForAWithdrawnRightChangesNothingLater`, `ACallWhoseFrontendWasEvictedChangesNothingAfterItsRefusal` |
| The first copy had taken effect before the client was shut out | A stranger is told nothing, and S3 has no ids by which to know a repetition. A WRITE whose front-end was lost between its two steps is refused too | `test/stale`: `ACallThatHasTakenEffectKeepsItsAnswerWhenItsExportGoes` |
| Not one cell is left, and the shared record's leaf is full | The stamp has no room. To withhold the answer until it has would hang every writer of a full cluster | `internal/fs`: `ARefusalIsFinalWhenNotOneCellIsLeft` |
| A front-end of an earlier build gives it, or holds the other copy | That build neither stamps nor looks at the shared record. This ends with the upgrade | `test/faults/upgrade`: `ARefusalByTheLastReleaseIsFinal`, for a right |

Two ways have not been tried. The shared records could be given their room in advance, which needs a new format.
And a client that has just been shut out could be told to try again for two minutes, until every held copy is too old. Its programs would hang for that long, and a swap that has reached one drive could still land afterwards.
