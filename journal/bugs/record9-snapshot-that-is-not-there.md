# RECORD9 and KEEPER4: a snapshot that was not there was taken for one that was

**Found by** two testers of 613619b0. The audit met the first too.

| How it showed | Cause | Fix |
|---|---|---|
| A front-end was paused while `snapshot delete` ran, and served the snapshot after that had returned | It trusted its cache until its own map showed a deletion, and nothing bounds the age of that map for reads | The cache is also a lease, of the half second for which a deletion waits |
| After a killed `snapshot create`, a second run said that the snapshot existed. None ever appeared | A record in any state gave that error | A pending or deleted one gives an error of its own, which says to try again |

**Price.** A front-end reads a project's list of snapshots twice a second, while any of them is in use.

**Test.** `TestAFrontendWithAnOldMapServesNoDeletedSnapshot` in `test/projects`.

**What is left.** A virtual machine that is paused with its clock can still serve the snapshot's own bytes for a moment.

**Marked test of what is left.** `TestAMachineThatWasPausedWithItsClockServesNoDeletedSnapshot` in `test/projects`. It only models the pause, by leaving out the deletion's wait.
