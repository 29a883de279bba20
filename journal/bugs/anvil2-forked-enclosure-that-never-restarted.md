# ANVIL2: an enclosure of the other history was taken back if it had never restarted

**Found by** the tester of the operator's tools, in the first fix of [LOG4](log4-history-forks.md).

**How it showed.** Three enclosures were put back from old copies while the fourth ran on with its servers down. When those returned, it was used again, and status said "healthy".

**Cause.** `IsOfAnotherHistory` asked for a new incarnation too. The old map had the present one.

**Fix.** The drive's epoch alone decides.

**Test.** `TestAnEnclosureThatWasOnlyOutOfReachDuringARestoreStaysOut`.
