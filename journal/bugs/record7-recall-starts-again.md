# RECORD7: a dead mount's map lease never ended for a client that resent its call within 5 s

**Found by** the review of 613619b0.

**Cause.** A recall counted the lease's term inside the call that waited for it. A client that hung up ended the count, and its next copy began again.

**Fix.** The recall goes on for two terms after its client has hung up.

**Test.** `ARecallOutlivesAClientThatHangsUp`.
