# GROUP2: with no room for a third copy, reads of keys that had a PUT in flight hung

**How it showed.** A drive failed under load when no slab was free. A few acked keys, and listings of their directories, then got no answer until hardware was added. The tester of the fix found it.

**Cause.** [Reads go on without a third copy](core3-reads-without-room.md), and writes do not. But a reader that meets a claim must abort it, which is a write.

**Fix.** A leaf can come to lack room only through a new configuration of its group. So a claim is now decided only if no group has changed since it began.
One whose anchor is read-only can then never commit, and a reader passes it. 
Two cases were left at first. A reader that had already begun its abort waited with it. The abort now runs beside the reader, who looks at the anchor every 100 ms.
And a leaf that was frozen for [a merge without room](group3-merges-without-room.md) could take no abort. Freezing a leaf now raises its barrier, which is the abort.

Status also says that such groups wait for room, where it had blamed a silent drive.

**Tests.** `internal/txn`: `AClaimOnALeafWithoutRoomHoldsUpNoReader`, `AReaderThatWaitsForAClaimGoesOnIfItsLeafLosesACopy` and `AClaimInAMergeWithoutRoomHoldsUpNoReader`.

**Cost.** The claims that are in flight when any group changes start again, and so do the transactions that have read a leaf when it is merged. Not measured. No change of format.
