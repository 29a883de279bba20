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

**Fix.** The refusal now leaves a trace on the call's own name, inode or chunk (`fs/name_withdrawn.go`), in a transaction that can write no value. S3 does so for a request about one object.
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

## A client that has been shut out

**Cause.** All those fixes went by the present rights, and by a stamp that said only that something had changed. A client whose export, network or key had gone was a stranger, and a squashed root was another user.
Neither could leave a trace, or be told that its call had taken effect.

**Fix.** Every change to an export or a key keeps the old record for two minutes, in the same commit (`internal/former`). It admits nothing.
Each protocol has one place that sees every denial, `makeDenialFinal`. If a former version would have judged the request otherwise, then under that version's identity:

| The request | Gets |
|---|---|
| An NFS call | Its trace, and then success if it has taken effect, or else the denial. A client that may no longer read is shown no attributes |
| An SDK's first attempt | The denial. There is no other copy |
| An SDK's retry | 503, once it has [made the earlier attempts void](../design/s3-attempts.md). One of them may have taken effect |
| Another S3 request about one object or part | Its trace, and the denial |
| Any other, or any while metadata is too full for traces | "Try again", until the former version is forgotten and every copy is too old |

A reader that never could write now leaves no traces, so a new read-only export needs no special case.
When not one cell is left for the shared trace, a refusal for lack of space is "try again" too.

The old versions are records of their own, and not fields of the present one. That may be full or deleted, a second change must not push out the first, and earlier builds would not read it.
They never look at the new records, so these need no feature, and hold from the first front-end that is upgraded.

**Tests.** `test/stale/shutout_test.go`, and the three in `withdrawn_test.go` that were marked. `internal/fs`: `ARefusalIsFinalWhenNotOneCellIsLeft`.

**Cost.** A front-end's reload of the exports, once a second, takes one more read. So does each denied S3 change. A revoked key's sealed secret stays until the sweep after its two minutes. Not measured.

**Limits.** A tool of b52cb85 keeps no former version, and its front-ends read none, so this holds only once those have been upgraded. If there is no room at all for the former version, the right is withdrawn without it.
A request that was never stopped within the two minutes is like any other that was never acked: a swap of it that had reached one drive can be completed later.

## Proof that the rest cannot be fixed

An S3 client does not number its attempts.

1. It sends a DELETE, which takes effect. The answer is lost. Its key becomes read-only. It signs the DELETE afresh, and repeats it. The true answer is 204.
2. The same, but the answer arrives, and the second DELETE is a new call. That must get 403.

The cluster receives the same bytes at the same times in both, and cannot know whether its answer reached the program. `AnUnnumberedS3RequestKeepsItsAnswerWhenItsRightGoes` is marked.
