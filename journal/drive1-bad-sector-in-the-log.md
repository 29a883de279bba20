# DRIVE1: an unreadable sector in the log made the opening destroy a sound shoal.fast

**How it showed.** The tester of the fix for [REPAIR4](repair4-bad-sectors.md) stopped a cluster cleanly. One sector in the log of each of a group's three drives was unreadable
for the first 3 s of the restart. The metadata was lost for good. 7fcd523 had lost nothing.

**Cause.** That fix made a bad block read as garbage, which the replay took for the end of the log. By then it had laid the earlier records over a Fast that had the later ones.
The new incarnation then put the rest of the log out of reach.

**Fix.** A bad block fails the replay. The drive stays lost, and the enclosure tries again, as on 7fcd523. The first replay that reads everything puts Fast right.

**Test.** `TestABadBlockInTheLogNeverEndsItsReplay`, in `internal/enclosure`.
One case of `TestABadBlockInTheDrivesOwnRecordsCostsNoContents` wanted an opening to take a bad block for the log's end, and was dropped.

**Cost, and what is still open.** If the sector never reads again, the drive never opens, also as on 7fcd523. `TestABlockOfTheLogThatStaysBadDoesNotCostTheWholeDrive` shows that.
Skipping the record is not safe, since nobody knows which pages it changed, or whether Fast has them. A checkpoint at each clean stop would narrow this, and has not been tried.
