# STEADY1: a deadline hid why the map could not be read

Found by CI, where `TestOriginalsWhoseCopiesWereAdoptedHaveNoVote` got a bare "context deadline exceeded" in place of the lack of a quorum. It then failed 1 run of 540. Five other tests make the same check.

**Cause.** `register.change` reported only its last attempt's error. If the deadline fell in the midst of an attempt, and not in the pause after it, that error was the deadline itself. An operator's command lost the reason in the same way.

**Fix.** An attempt that was cut short no longer replaces the earlier reason. `discover` already did so. It costs nothing.

**Test.** `TestADeadlineInTheMidstOfALookKeepsTheReason` in `internal/cluster`. The old tests are unchanged.
