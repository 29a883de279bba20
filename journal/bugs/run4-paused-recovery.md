# RUN4: a paused `recover` rolled back the map of a serving cluster

**How it showed.** One `shoal recover` was paused before its writes, and another succeeded. The first woke, and status said `MAP_ROLLED_BACK`. The second tester of the operator's tools found it.

**Cause.** As in [RUN1](run1-paused-format.md), the map was installed with a plain write.

**Fix.** It is installed by a swap, and only over a blank header or the map that the recovery saw there. Otherwise the recovery stops, and says that the map has changed.

**Test.** `internal/cluster`: `ARecoveryThatWakesAfterAnotherRollsNothingBack`.

**Cost.** One more read of each witness.
