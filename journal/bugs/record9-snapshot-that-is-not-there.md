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

**Tried and not kept.** [A patch](record9-confirm-each-read.patch) reads the snapshot's record beside each read, and the marked test then passes. A snapshot's pages are otherwise served from hints, with no message at all.
With a delay of 1 ms in the simulation, a warm GETATTR in a snapshot went from 0 to 1.4 ms, which is what a live one takes. Worse, every read of a corpus from a snapshot would go to the three drives of one leaf.
A front-end whose clock has stood still can learn of that only by a message, so no fix is free.
