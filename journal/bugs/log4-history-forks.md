# LOG4: a cluster went on from old copies, and took their newer fellows back

**Found by** the review of the journal, and shown by a tester at 613619b0. It takes more than two drives.

**How it showed.** Old copies of all the witnesses were put back while the other drives were away. The cluster served old bytes. When a newer drive returned, status said "healthy".
If an enclosure with witnesses had been left out, front-ends that joined later followed its map, and so lost all that had been acked since the restore.

**Cause.** Only the numbers of epochs were compared. Both histories use the same numbers.

**Fix** (`cluster/register_forks.go`).

- The map notes the epoch in which a drive went away. One that returns from a later epoch stays lost, and untouched.
  At first that held only for a drive that had restarted. The tester of the operator's tools saw that one which was merely cut off got past.
  Nothing is noted while a front-end of an earlier build runs, since that may raise the epoch of a drive that is away.
- Nobody follows a map that disagrees about a past restart with the chosen map of three or more witnesses.
- Status says `HISTORY_FORKED` for both.

The review also noticed that a session took its map for the latest on the word of three witnesses. Two may lag and one may be an old disk, so it could have missed a snapshot's cut.
It now takes five, over consecutive heartbeats, which costs no more reads.

**Price.** None in a healthy cluster. While three witnesses are slow, a commit may first fetch the map, once in 3 s.

**Tests.** `TestNobodyFollowsTheHistoryThatARestoreLeftBehind`, `TestADriveOfAnotherHistoryStaysOutUntilItIsEmptied` and `TestThreeWitnessesDoNotVouchForAMap`.

**What is left.** While every newer drive is away, nothing can tell, and the old bytes are served. A fork is also missed if the lost history has only an epoch or two,
or if it restarted every drive in a later epoch than the new one has reached. A random name for each epoch, stored on the drives, would close those two.
