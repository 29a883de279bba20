# SPEC7, SPEC8: a snapshot refused the size that its volume had, and the failure of a long restore was never told

**Found by** the review of 613619b0.

| | How it showed | Cause | Fix |
|---|---|---|---|
| SPEC7 | A full volume was snapshotted, and then grown. A restore at its former size got OutOfRange | The present quota was taken for the snapshot's | The driver records the quota with each snapshot. Earlier drivers pass over that directory |
| SPEC8 | A restore into too small a claim failed between two calls, and was begun again for ever | An outcome with no waiter was dropped | That refusal is kept for the next such call, and every failure is logged |

**Tests.** `internal/csi/volume`: `ASnapshotFitsTheSizeThatItsVolumeHad`. `internal/csi`: `ARefusalThatComesBetweenTwoCallsIsToldToTheSecond`.

**Left.** A snapshot that an earlier driver made still goes by the present quota.
