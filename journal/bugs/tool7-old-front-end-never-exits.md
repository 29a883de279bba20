# TOOL7: an old front-end that was paused across `shoal upgrade` never exited

**How it showed.** It tried to join for ever, so its supervisor never started the new binary. The review of 7fcd523 found it.

**Cause.** A front-end gave up on a cluster that it could not read only if it had never joined.

**Fix.** It always does, since a feature is enabled for good. Builds up to 7fcd523 still have the bug.

**Test.** `test/faults/upgrade`: `AnOldFrontendThatSleptThroughAnUpgradeExits`.

**Cost.** None.
