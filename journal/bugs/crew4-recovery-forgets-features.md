# CREW4: a recovery from an old map forgot the features

It took old copies of all the witnesses in reach, from before `shoal upgrade`. A tester of the operator's tools showed it.

**How it showed.** After `shoal recover`, status said `UPGRADE_UNFINISHED`, and the new build read everything. But an earlier build could join again, and gave I/O errors for records that it did not know.

**Cause.** Only the lost maps said that the features were enabled.

**Fix.** Every drive's signpost is followed by a list of the enabled features. `shoal upgrade` writes it, and the audit mends it within seconds, also in a cluster that was upgraded earlier.
A recovery enables whatever any drive in reach lists, and refuses to run if it does not know one. It leaves `absent-members` to the next `shoal upgrade` if the old map has a rebuild that this feature would misread.
That one changes only the map, and the builds that lack it lack later features too.

Enabling every feature at each recovery was rejected: in a cluster that was never upgraded, that would shut its front-ends out for good.

**Tests.** `internal/cluster`: `ARecoveryFromAnOldMapKeepsTheFeatures`, `ARecoveryEnablesNoFeatureThatWasOff` and `ABuildDoesNotRecoverAClusterThatHadAFeatureWhichItLacks`.

**Cost.** About 200 more bytes in each read of the audit, and four reads of each drive in a recovery. Earlier builds ignore the list, so it needs no feature of its own.

**Limit.** If every drive in reach is older than the upgrade, nothing there can tell of it, and what is recovered is the cluster of that time. The runbook says to upgrade it again.
