# RUDDER4: a front-end that outlived a restore put its old map back

**Found by** the tester of the operator's tools. 613619b0 has it too.

**How it showed.** Every drive was restored and adopted while two front-ends ran. Nothing was served, so they were restarted in turn. Two got the same session number, and objects that were acked after the restore gave other objects' bytes.

**Cause.** A register whose witnesses have gone back only tries again. Once others have raised the restored map to the epoch that it remembers, it takes its own map for that one, and builds on it.

**A first fix failed (WINCH3).** It compared the maps only once a register had seen its witnesses go back. The tester of the fixes of the hardware showed that the restored cluster can catch up before the register has redialled. 52 of 120 acked objects were then wrong.

**Fix.** A register compares whatever it finds with its own map. One of the same epoch must be the same map. A later one must agree about sessions' numbers and drives' restarts. Otherwise the session ends.
That costs nothing while the witnesses hold the bytes that it knows. Both testers' scripts then find nothing wrong, and in 300 seeds of the simulation no session ended for this reason.

**Tests.** `test/restart`: `AFrontendThatOutlivesARestoreDoesNotPutItsMapBack` and `AFrontendThatSleepsThroughARestoreEnds`.

## What is left: WINCH4

If every front-end runs on through the restore, nothing is served until one has been restarted, and `/healthz` says 200 meanwhile.
A session does not end at the rollback itself, since its front-end would join again, and serve old data that nobody has chosen to go back to. The marked test is `FrontendsThatRunOnThroughARestoreServeAgainOrEnd`.
