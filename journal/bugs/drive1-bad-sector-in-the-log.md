# DRIVE1: an unreadable sector in the log made the opening destroy a sound shoal.fast

**How it showed.** The tester of the fix for [REPAIR4](repair4-bad-sectors.md) stopped a cluster cleanly. One sector in the log of each of a group's three drives was unreadable
for the first 3 s of the restart. The metadata was lost for good. 7fcd523 had lost nothing.

**Cause.** That fix made a bad block read as garbage, which the replay took for the end of the log. By then it had laid the earlier records over a Fast that had the later ones.
The new incarnation then put the rest of the log out of reach.

**Fix.** A bad block fails the replay. The drive stays lost, and the enclosure tries again, as on 7fcd523. The first replay that reads everything puts Fast right.

**Test.** `TestABadBlockInTheLogNeverEndsItsReplay`, in `internal/enclosure`.
One case of `TestABadBlockInTheDrivesOwnRecordsCostsNoContents` wanted an opening to take a bad block for the log's end, and was dropped.

## A sector that never reads again

*[RIM1's second fix](rim1-lost-record-undone.md#the-second-fix) has since put parity, and an operator's word, in the place of the wait of 20 s.*

With that fix the drive never opened, so one sector counted as a whole drive.

**Fix.** A clean stop now takes a checkpoint, so the next opening needs no record. After a crash, the enclosure waits 20 s for the sector. The replay then goes on at the next record that it can read.
Records begin at blocks, and carry their position, so it can be found. Only what the lost record wrote can be old afterwards. Nobody knows what that is, so the drive opens with epoch 0,
and the cluster verifies all of it, as it would an old disk. A log with dozens of bad blocks is a failed disk's, and is waited for without end.

**Tests.** `TestACleanStopLeavesNothingInTheLog` and one that has since become `TestABlockOfTheLogThatStaysBadCostsNothing`. Three older tests relied on a clean stop leaving records in the log, and now kill the drive instead.

**Cost.** A clean stop syncs `shoal.fast`, which the next opening used to do; not measured. A record that has been given up does not come back with its sector.
If all three drives of a page lose the record of the same update, that update is lost, as it would be with three old disks.
