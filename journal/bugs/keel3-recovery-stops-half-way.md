# KEEL3: `shoal recover` stopped half-way, and said that the map had changed

**How it showed.** The first seed had been down while two enclosures were added. The recovery failed on their witnesses. The tester of the fix found it.

**Cause.** It looked for copies of the map only where that seed's signpost led. Since the fix for [RUN4](run4-paused-recovery.md), it took any other for a new one. Even before, it could have started from an old map.

**Fix.** It looks wherever any seed's signpost leads, and then wherever the latest map that it has found does.

**Test.** `internal/cluster`: `ARecoveryFindsTheWitnessesThatASignpostLacks`.

**Cost.** That of [KEEL2](keel2-right-seeds-refused.md).
