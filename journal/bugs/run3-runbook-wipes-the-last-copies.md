# RUN3: the runbook said to wipe the only copies of acked data

**How it showed.** The review of 7fcd523 suspected it, and the second tester of the operator's tools followed the runbook. Two enclosures of six were lost, the map was recovered, and the two were then mended.
Wiped, as the runbook and `shoal recover --help` said, 24 of 60 objects were gone. Started as they were, none was.

**Cause.** The sentence was far wider than its hazard, which is that the old witnesses come back together, in reach of a front-end that still has the old map.

**Fix.** Both now say to start such hardware as it is, one enclosure at a time. The runbook adds that older front-ends are restarted first.

**Tests.** `TestNobodyIsToldToWipeWhatARecoveryLeftOut`, in `internal/admin`, reads the two texts. `TestAnOldDriveBringsTheFilesBackAfterARecovery`, in `test/restart`, shows that the advice works.

**Cost.** None.
