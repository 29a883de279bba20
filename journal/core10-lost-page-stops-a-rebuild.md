# CORE10: one lost page kept its group's rebuild from ending

**How it showed.** The group's heir never became Full, so status stayed degraded, and the drives that the group was on could not be drained. It takes three faults in one page. The review of 7fcd523 found it by reading.

**Cause.** The rebuild could not pass over the page. Once the heir was Full, its zeros would have passed for a page that was never written, and an error would have turned into a wrong answer.

**Fix.** The rebuild writes the page off (`cell/lost.go`). Each copy that is blank, or is known to lack acked updates, gets a tombstone: a garbled header of a known form, which is not reported as rot. Damaged copies stay as they are.
The page goes on reading as damaged, however often its group is moved. If it is a ledger, every cell of its tract is scrubbed.
While a lost drive may still come back with a sound copy, nothing is written off. The rebuild then waits until that drive is back, or has been replaced or drained, and the log says so.

**Tests.** `test/restart`: `OneLostPageDoesNotStopItsGroupsRebuild` and `APageIsNotWrittenOffWhileALostDriveMayComeBack`. The scrubs of [the model check](cell-model.md) now write pages off too, so it would find one that was given up wrongly.

**Cost.** Once the drives with the page's remains have been replaced, status is healthy again. Only `shoal fsck`, the sweep's log and the errors of its readers then tell of the loss.
No feature is needed: earlier builds take a tombstone for rot.
