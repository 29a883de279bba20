# TAIL1: a recovery that was cut short twice rolled a serving cluster back later

It was what was left of [CREW2](crew2-recovery-cut-short.md). The tester of that fix showed it on real processes.

**How it showed.** `shoal recover` was killed twice, each time when one witness had the new map. That witness's enclosure went down, and the missing ones returned.
A third recovery finished, the enclosure was declared lost, and the cluster grew and served. When the enclosure was started again, and a front-end restarted, status said `NO_QUORUM`.
After another recovery the new enclosure was gone from the map, and about a third of the acked objects could not be read.

**Cause.** Each recovery adds 1,000 to the latest epoch that it sees. The second started from the first one's unfinished map, so one witness was 2,000 ahead.
The retired witnesses knew nothing of that, and the third recovery leapt only 1,000.

**Fix.** Before a recovery installs its map anywhere, it notes the epoch in the header of every drive that is to get it: the old witnesses in reach, and the new ones. Those are at least five.
A later recovery leaps from the highest epoch that it finds noted. An earlier one that wakes stops at such a note, as in Paxos.

**Tests.** `internal/cluster`: `RecoveriesThatAreCutShortTwiceRollNothingBackLater`, `ARecoveryLearnsOfUnfinishedOnesFromTheirNewWitnesses` and `ARecoveryThatWakesGivesWayToALaterOneThatWasCutShort`.

**Cost.** One more swap on each new witness. The note lies in a field that a retired header did not use, so earlier builds read it as before, and pay it no heed.
Each attempt that is cut short now uses up 1,000 session numbers, even if it installed nothing.

**Limit.** A recovery that reaches none of those drives cannot know of the other, whether that finished or not. The operator has then declared each of two parts of the cluster gone for good, and made two clusters. The runbook warns of that.
