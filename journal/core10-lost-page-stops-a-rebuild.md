# CORE10: one lost page kept its group's rebuild from ending

**How it showed.** The group's heir never became Full, so status stayed degraded, and the drives that the group was on could not be drained. It takes three faults in one page. The review of 7fcd523 found it by reading.

**Cause.** The rebuild could not pass over the page. Once the heir was Full, its zeros would have passed for a page that was never written, and an error would have turned into a wrong answer.

**Fix.** The rebuild writes the page off (`cell/lost.go`). Each copy that is blank, or is known to lack acked updates, gets a tombstone: a garbled header of a known form, which is not reported as rot. Damaged copies keep their bodies.
The page goes on reading as damaged, however often its group is moved. If it is a ledger, every cell of its tract is scrubbed.
While a lost drive may still come back with a sound copy, nothing is written off. The rebuild then waits until that drive is back, or a blank one is in its place, and the log says so.
Nor is anything written off before `shoal upgrade`: see [KEEL1](keel1-page-written-off-too-soon.md).

**Still open.** So a dead drive whose slot stays empty cannot be retired, and its group is not rebuilt. The map would have to record the operator's word that the drive will not come back, which needs a new feature.
`OneLostPageDoesNotKeepADeadDriveFromBeingRetired` shows that, and is marked as expected to fail.

**Tests.** `test/restart`: `OneLostPageDoesNotStopItsGroupsRebuild` and `APageIsNotWrittenOffWhileALostDriveMayComeBack`. The scrubs of [the model check](cell-model.md) now write pages off too, so it would find one that was given up wrongly.

**Cost.** Once the page has been written off, status is healthy again. Only `shoal fsck`, the sweep's log and the errors of its readers then tell of the loss.
No feature is needed: earlier builds take a tombstone for rot.
