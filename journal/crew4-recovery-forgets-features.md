# CREW4: a recovery from an old map forgets the features

**Still open.** It takes old copies of all the witnesses, from before `shoal upgrade`. A tester of the operator's tools showed it.

**How it shows.** After `shoal recover`, status says `UPGRADE_UNFINISHED`, and the new build reads everything. But an earlier build can join again, and gives I/O errors for records that it does not know.

**Cause.** Only the lost maps said that the features were enabled.

**Why it is left.** A recovery could enable every feature whenever maps have been lost. But in a cluster that was never upgraded, that would shut its front-ends out for good, at the worst moment. That was not built.

**Test.** `internal/cluster`: `ARecoveryFromAnOldMapKeepsTheFeatures`, which is marked as expected to fail.
