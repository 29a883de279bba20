# KNOWN9, AUDIT7: a call that was refused took effect afterwards

**How it showed.** A frozen front-end held one copy of a REMOVE, and another refused the retry with `NFS3ERR_ROFS`. The export was made writable, the first woke, and the file was deleted.
So too after a 403 and a new grant, and after `NFS3ERR_NOSPC`. The review of 7fcd523 found it on real processes, and so did its audit.

**Cause.** Such refusals leave no stamp.

**Fix.** A change to an export or a grant now leaves a stamp, and every request that it lets in meets that. A request that was held through a stop of 1.5 s is refused whatever the stamps say.
The bound is above the stalls of `HonestRequestsAreServedUnderOverload`.

**Tests.** `test/stale`: `ARightThatIsGivenLaterDoesNotServeAHeldRequest`. `internal/fs`: `OnlyALongStopRefusesARequestThatMeetsNoStamp`.

**Cost.** Requests that have waited 350 ms when their export or key is changed are sent again. A front-end that is stopped for 1.5 s again and again serves few changes: see `shoal_arrival_stops_total`.

**What is left.** A refusal for space or quota, if the other copy is held by a shorter stop, or by a cut. So also a refusal because an export had been removed, if it is added again as soon.
