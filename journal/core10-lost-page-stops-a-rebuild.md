# CORE10: one lost page keeps its group's rebuild from ending

**Still open, but narrowed.** It takes three faults in one page. The review of 7fcd523 found it by reading.

**How it shows.** The group's heir never becomes Full, so status stays degraded, and the drives that the group was on cannot be drained.

**What has changed.** The rebuild now goes on to the group's other tracts, so the heir gets every other page, unless the lost one is a ledger. The group then gives way to the others.

**Why it is not fixed.** If the heir became Full, its zeros would pass for a page that was never written, and an error would turn into a wrong answer.
A garbled header in their place would be reported as rot at every sweep. It needs a new kind of page, which says that its contents are lost.

**Test.** `test/restart`: `OneLostPageDoesNotStopItsGroupsRebuild`, which is marked as expected to fail.
