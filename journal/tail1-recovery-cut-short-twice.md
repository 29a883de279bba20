# TAIL1: a recovery that was cut short twice rolls a serving cluster back later

**Still open.** It is what is left of [CREW2](crew2-recovery-cut-short.md). The tester of that fix showed it on real processes.

**How it shows.** `shoal recover` is killed twice, each time when one witness has the new map. That witness's enclosure goes down, and the missing ones return.
A third recovery finishes, the enclosure is declared lost, and the cluster grows and serves. When the enclosure is started again, and a front-end restarts, status says `NO_QUORUM`.
After another recovery the new enclosure is gone from the map, and about a third of the acked objects cannot be read. With one kill, all are read.

**Cause.** Each recovery adds 1,000 to the latest epoch that it sees. The second starts from the first one's unfinished map, so one witness is 2,000 ahead.
The retired witnesses know nothing of that, and the third recovery leaps only 1,000.

**A fix to try.** A witness could be retired with the epoch that is about to be installed, and a recovery could start from the highest of those. No fix has been tried.

**Test.** `internal/cluster`: `RecoveriesThatAreCutShortTwiceRollNothingBackLater`, which is marked as expected to fail.
