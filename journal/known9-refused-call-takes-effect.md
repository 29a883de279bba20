# KNOWN9, AUDIT7: a call that was refused took effect afterwards

**How it showed.** A frozen front-end held one copy of a REMOVE, and another refused the retry with `NFS3ERR_ROFS`. The export was made writable, the first woke, and the file was deleted.
So too after a 403 and a new grant, and after `NFS3ERR_NOSPC`. The review of 7fcd523 found it on real processes, and so did its audit.

**Cause.** Such refusals leave no stamp.

**Fix.** A change to an export or a grant now leaves a stamp, and every request that it lets in meets that. A request that was held through a stop of 1.5 s is refused whatever the stamps say.
The bound is above the stalls of `HonestRequestsAreServedUnderOverload`.
A refusal by a quota, or for lack of room for data, now leaves a trace as any other answer does, so it is final whatever held the other copy. `fs.run` runs the transaction once more for that.
A WRITE stamps its first chunk, and an S3 upload that is refused before it has a transaction stamps its key or its part.

**Tests.** `test/projects`: `ARefusalByAQuotaIsFinal`. `test/stale`: `ARightThatIsGivenLaterDoesNotServeAHeldRequest`. `internal/fs`: `OnlyALongStopRefusesARequestThatMeetsNoStamp`.

**Cost.** Requests that have waited 350 ms when their export or key is changed are sent again. A front-end that is stopped for 1.5 s again and again serves few changes: see `shoal_arrival_stops_total`.
A refusal by a quota, or for lack of room for data, takes a swap, and may leave a record for two minutes. Not measured.

**What is left.** A refusal because metadata is 85% full, if the other copy is held by a shorter stop, or by a cut. `ACreateThatWasRefusedForSpaceMakesNothingLater` shows it, and is marked as expected to fail.
So also a refusal because an export had been removed, if it is added again as soon.

A trace for each such refusal would spend the reserve that deletes need. To refuse whatever any hold has touched would not do either: it misses a swap that is already on its way, and starves a front-end whose drives are slow.
One way has not been built. The refusing front-end could stamp one record for the whole cluster, which old requests that need room would look at, and then fence the request's leaves. Each refusal would then make the deletes in that leaf start again.
