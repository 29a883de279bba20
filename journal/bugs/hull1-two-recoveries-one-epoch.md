# HULL1: two recoveries that planned at once both installed a map of the same epoch

It was what was left of [TAIL1](tail1-recovery-cut-short-twice.md). A tester found it by reading, and the simulator showed it.

**How it showed.** Two runs of `shoal recover` reached different enclosures, and one in common. Both planned before either wrote. One finished, and the other failed after it had written its own map to some drives.
The drives then held two chosen maps of one epoch, with different witnesses. With every enclosure in reach, the cluster was found by the map of the run that had failed, and had no quorum.

**Cause.** A recovery that found its own epoch noted on a drive took that note for its own, since a drive can be both a former witness and a new one. It also wrote over any lower note, though it had not leapt beyond that.

**Fix.** A recovery notes its epoch on each drive once, and stops at any note that was not there when it planned. All notes come before any map. So of two that share a drive, either the later has leapt beyond the earlier, or only one installs anything.

**Test.** `internal/cluster`: `OfTwoRecoveriesThatPlanAtOnceOnlyOneInstallsAMap`.

**Cost.** A note does not say whose it is. If a server dies just as one is written, and the swap is sent again, the recovery fails and asks to be run again. Two runs at once may also both fail. No format has changed.
