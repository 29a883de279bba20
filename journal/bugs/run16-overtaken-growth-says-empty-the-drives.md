# RUN16: a `grow` that was paused told the operator to empty drives that were in service

**How it showed.** The second tester of the operator's tools paused `shoal grow`, and ran it again to its end. The first woke and said "already holds a cluster: empty it to use it afresh".

**Cause.** It judged the drives by the map from before its pause, and a refusal needed no further look at the map.

**Fix.** After that refusal it reads the map again, and plans afresh if drives have been added.

**Test.** `TestAGrowthThatAnotherOvertakesDoesNotCallItsDrivesForeign`, in `internal/cluster`.

**Cost.** None.
