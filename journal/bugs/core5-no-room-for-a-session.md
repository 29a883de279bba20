# CORE5: after 1,024 quick crashes no front-end could ever join again

**How it showed.** Every start failed with "no room for another session", an hour after the last crash. The review of 7fcd523 found it.

**Cause.** Only a session that has run for 5 s evicts others, and none did.

**Fix.** A joiner that finds the table full reads the heartbeats, and evicts the sessions that have none from the last 5 s. An eviction is always safe.

**Test.** `internal/cluster`: `AFrontendCanJoinAfterALoopOfCrashes`.

**Cost.** With a full table, a session that has only just joined may be evicted, and joins again.
