# BRINE1: front-ends counted a rolled-back map up until the drives took it

It took old copies of all seven witnesses, which is beyond the two drives that are promised. The tester of the fix for [CREW4](crew4-recovery-forgets-features.md) found it.

**How it showed.** Status said `MAP_ROLLED_BACK`, and within 15 s no longer did, though nobody had run a command. The cluster served from the old map. When the newer drives were put back, as the runbook says, a third of the objects stayed unreadable.

**Cause.** The old witnesses had a quorum. Each front-end joined, was refused by the drives for its old epoch, left, and joined again. Each of those steps added an epoch, until the old map had overtaken the drives. Only status compared the two.

**Fix.** A session that is not in the map, which is a joiner or a tool, proposes nothing while one of the map's own drives has served a later epoch than the map's. The drives are probed first and the witnesses read afterwards, so a reader that is only late is never refused.
A drive counts only if its media and owner are the map's, so a stranger's does not. `shoal recover` does not pass this way, and its notes raise no drive's epoch. Running sessions notice witnesses that go back by themselves, [unless they have slept](skiff5-sleeper-counts-an-old-map-up.md).

**Tests.** `internal/cluster`: `NobodyCountsUpAMapThatWasRolledBack`, with the controls `AToolThatIsOnlyLateMayChangeTheMap` and `AStrangersDriveOfALaterEpochKeepsNobodyOut`. The case above was run again: the epoch stood still, and with the newer drives back every object was read and `fsck` was clean.

**Cost.** No request is added. While status says `MAP_ROLLED_BACK`, no front-end starts and no tool changes the map. That includes a drive from a clone of the cluster that has run further: take it out.

**Limit.** If no drive in reach has served a later epoch, nothing tells the old map from the latest, and status cannot either. Front-ends of earlier builds still count the map up.
