# RUDDER4: a front-end that outlived a restore put its old map back

**Found by** the tester of the operator's tools. 613619b0 has it too. It is fixed in part.

**How it showed.** Every drive was restored and adopted while two front-ends ran. Nothing was served, so they were restarted in turn. Two got the same session number, and objects that were acked after the restore gave other objects' bytes.

**Cause.** A register whose witnesses have gone back only tries again. Once others have raised the restored map to the epoch that it remembers, it takes its own map for that one, and builds on it.

**Fix.** A register that has seen its witnesses go back compares the next map of its epoch or later with its own, and ends its session if they differ. The tester's script then finds nothing wrong.
It does not end the session at the rollback itself: the front-end would join again, and serve old data that nobody has chosen to go back to.

**What is left.** Nothing is served until one front-end has been restarted. By reasoning, the fix does not cover a front-end that is paused until the restored cluster has reached its epoch.

**Test.** `test/restart`: `AFrontendThatOutlivesARestoreDoesNotPutItsMapBack`.
