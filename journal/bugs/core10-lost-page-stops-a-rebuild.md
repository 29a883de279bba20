# CORE10: one lost page kept its group's rebuild from ending

**How it showed.** The group's heir never became Full, so status stayed degraded, and the drives that the group was on could not be drained. It takes three faults in one page. The review of 7fcd523 found it by reading.

**Cause.** The rebuild could not pass over the page. Once the heir was Full, its zeros would have passed for a page that was never written, and an error would have turned into a wrong answer.

**Fix.** The rebuild writes the page off (`cell/lost.go`). Each copy that is blank, or is known to lack acked updates, gets a tombstone: a garbled header of a known form, which is not reported as rot. Damaged copies keep their bodies.
The page goes on reading as damaged, however often its group is moved. A ledger is [made anew](keel5-lost-ledger.md) instead.
While a lost drive may still come back with a sound copy, nothing is written off. The rebuild then waits until that drive is back, or a blank one is in its place, and the log says so.
Nor is anything written off before `shoal upgrade`: see [KEEL1](keel1-page-written-off-too-soon.md).

**Tests.** `test/restart`: `OneLostPageDoesNotStopItsGroupsRebuild` and `APageIsNotWrittenOffWhileALostDriveMayComeBack`. The scrubs of [the model check](../design/cell-model.md) now write pages off too, so it would find one that was given up wrongly.

**Cost.** No feature is needed for a tombstone: earlier builds take it for rot.

## The second fix

**What was left.** Once the page had been written off, status was healthy again, and exited 0. A dead drive whose slot stayed empty could not be retired.
And `shoal upgrade`, which a write-off needs, waited for that very rebuild if it had replaced a silent drive.

**Fix.**
- The map lists up to 32 pages that a rebuild or a sweep could not read, until one of them reads the page again (`cluster/map_lostpages.go`). Status says `METADATA_LOST` for those, or `METADATA_UNAVAILABLE` while a lost drive is waited for.
- `shoal declare-lost` is now recorded in the map, also for a drive that is lost already. Pages no longer wait for such a drive, and nor does `shoal upgrade`. The word lapses if the drive does come back.

Neither needs a feature. If an earlier build drops the list, the next sweep makes it again. If it drops the word, the rebuild waits as before.

**Tests.** `test/restart`: `StatusTellsOfALostPageUntilItCanBeRead` and `OneLostPageDoesNotKeepADeadDriveFromBeingRetired`. `internal/cluster`: `AnUpgradeDoesNotWaitForAForebearThatWasGivenUp`.

**Cost.** One or two epochs for each page that is listed. Nothing mends a page that has been written off, so status then says "damaged" for good, as `shoal fsck` does. A script that waits for health, as in an upgrade, never ends.
A page that only a client has met is listed once the rebuild that its rot sets off has reached it.
