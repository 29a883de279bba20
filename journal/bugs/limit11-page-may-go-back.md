# LIMIT11: with three drives at fault, a page can go back

**Found by** the review of the limits at 613619b0. It is fixed in part.

**How it showed.** Two copies of a page rot alike, and the third is older. The front-end serves the third, and logs an error. If that drive is an old disk, acked changes are lost.

**Cause.** [Two histories lead to the same bytes](../design/old-disks-and-zeros.md#two-copies-that-rot-alike). In one the newer version was never acked, only two drives are at fault, and promise 1 requires an answer.
The page was refused where the headers proved that the third lacks an acked update. A reissue's header proves nothing, so after any restart a page could go back by any number of updates.

**Fix.** A reissue keeps the page's receipts, which have the counter of each recent writer's last update. If both rotten copies tell of an update that began from a later version than the third's, the page is refused.
No checksum vouches for those receipts. So one counts only if its counter lies between the third's and the reissue's, and if putting it right does not make the page sound.

**Tests.** `internal/cell`: `TheReceiptsOfARottenReissueGiveAnOldDiskAway`, and `RotInTheReceiptsDoesNotMakeAnOldDiskOfASoundOne`, which tries every change of one byte in the first four receipts.

**Cost.** With only two drives at fault, a page is now refused if its reissue was cut short, and both copies rot to the same plausible counter in a receipt, and alike in another place too.

## What is left

The page goes back if the third lacks just one update, or if the rot has destroyed the receipts. `APageNeverGoesBackWithThreeDrivesAtFault` shows the first.
Since [pipelined updates](../design/pipelined-updates.md), a sound drive can lack 16 updates of a shared page, so that page can go back by as many. `WithThreeDrivesAtFaultAPageGoesBackByAtMostSixteenUpdates` holds it to that.

Refusing that too was built and run. The marked test then passed, but `TwoRottenCopiesOfTheNewestVersionArePiecedTogether/in_the_same_place` failed: a power cut in an update and two rotten drives lost the page for good.
The drives hold the same bytes in both histories, so no reader can serve one and refuse the other. Telling them apart takes another write between each update and its ack.
