# CORE3, OPS2, DATA3: with a drive's host full, a restart or one lost drive stopped all reads

**How it showed.** One host's disk was full, and an enclosure was restarted. Afterwards no reader got an answer, for good. The review of 7fcd523 found it three times.

**Cause.** Heirs were put on the full drive, and a read must first copy its page to every member. Nothing ever replaced such an heir, and its group kept the rebuild of others from being reported.

**Fix.**
- An heir goes to a drive whose host has room, if there is any. One that runs out of room is replaced, or is dropped if the group can do without it (`cluster/plan_absent.go`).
- A read does without a member that has no room for the page. It reissues the page on the others, so that it outranks whatever is away (`cell/cramped.go`).
- A group for which no drive has a slab goes on with fewer members, and serves only reads. Nothing is ever acked with fewer than three copies.
- A rebuild that finds no room gives way to the other groups, and is tried again after 10 s.

**What that left.** Member C is away, no drive has room for its heir, and a read returns a version that was never acked from A and B. If both failed before C had caught up, readers got C's older version.

**The second fix.** That is now an error. While a group lacks room, the map lists the members that get all that is read, and a read without room waits until it has (`cluster/plan_sole.go`).
While all of some list are missing, the group trusts only a member that has never been away. Otherwise it is Lost, until one of them returns or `shoal declare-lost` gives them up.

The list has media and not only drives. A single flag was the first idea, but an emptied A still answers and is still a member, so nothing could have recorded that an operator had given it up.
An emptied drive does not count as that word, since emptying is also a fault.
The second idea was one list of all such members, of which none might be missing. `AGroupSurvivesAnyOutagesAndTwoLostDrives` showed that it stopped a group whose heir still had all that had been read.
That test also showed a way to the bug with no full host: four outages in one rebuild leave a group one member, which is then lost. It now follows what readers were shown.

Without the feature `sole-copies`, the model check finds the old answer in `map/quiet:u,r:HK@.,O@2,I,W@0,W@01:0:4` within seconds. With it, a search with `W@0` last found nothing in 33 million states, but ended undecided,
so it is not among those that are run. The check had demanded step 4 below, and now accepts an error while all of a list are missing.
The price is one more epoch, and a wait of up to about a second, for the first read that finds a host newly full. A group that has lacked room and then loses two drives needs an operator, even if nothing was read.

**The third fix.** Holders that came back as old disks, restored below their file system, looked restarted, and the older version was shown. That is now an error too.

- The version was made in an earlier configuration than the read. So the read waits until the map has seen every member serve an epoch of the present one (`Drive.Reached`).
  A holder that restarts in an earlier epoch, or cannot show one, is missing from then on.
- A later image can lack only what a reader has copied from one holder to another. That needs a half-done update, so the reader can afford to tell the map first (`Group.Spread`).
  A holder that has restarted since cannot stand in for one that is gone.

| Rejected | Why |
|---|---|
| Compare with the epoch that listed the holders | They may not have served it yet. A power cut just then would need an operator |
| Count every holder that restarts as missing | Any power cut in a full cluster with one lost drive would need an operator |
| An epoch after each page that is read | Exact, but a full cluster with one lost drive could hardly be read |

It costs one more epoch for each configuration of a group that lacks room. Observers do not wait for that. The model check takes the dating to be instant, and leaves out `Spread`, which only adds errors.

**Why no reader can do better.** Take two histories. In *acked*, an update reaches A, B and C, and is acked. In *unacked*, its writer dies before it reaches C. Both then go on as above.

1. A and B hold the same bytes in both (`TwoMembersCannotTellWhetherAnUpdateWasAcked`). So the first reader, which cannot reach C, does the same in both.
2. In *acked*, one drive is lost, so that reader must return the new version. It therefore does in *unacked* too.
3. In *unacked*, the new version is then only on A and B, since there is no room elsewhere. A page is any 7 KiB, and any number may be read, so the map cannot keep them either.
4. Once A and B are lost, the second reader can thus only return C's version, or fail. It was first thought that it must not fail, since only two drives are lost. That was too strong: C is at fault too.

Step 1 holds for any order of the three swaps, since one member is always the last. Steps 2 and 4 were each given up in turn, to see the price:

| Built | Outcome |
|---|---|
| The first reader waits for room | Acked data cannot be read after the loss of one drive, which is the bug at the top of this entry. The model check finds that in `map/quiet:u,r:H@.,W:0:6` |
| The map notes that the group has been short of room, and then does not trust C alone | The older version is no longer shown. But every page of the group fails, also in *acked*, where C has all of it. With a way for an operator to accept C, this became the second fix |

Step 1 can be escaped only by another protocol for writes, in which all three members keep a version beside the old one before any shows it. Two such were built, and run on the simulated cluster.
In both, each cell has a *shadow* beyond the buffer zones, and a group with no Full member promotes a shadow that is newer than its page.

| Built | Outcome |
|---|---|
| Swap the first member, which picks the winner. Then write the others' shadows, and then swap them | The writer dies between the two shadows. The reader is shown the first member's version, of which C has nothing, so the bug is still there. It cannot pass over that version, since the second member may be an old disk. A create takes 6 round trips and 6 syncs, against 2 and 2 |
| Write all three shadows, and then swap as before | The marked test passes, once its pause is made to pass over the shadows. But a rival that has lost overwrites C's shadow, which is then promoted: one reader was shown `[9 1]` and the next `[9 2]`. That is the old wrong answer, and an update that never won as well. A create takes 4 and 4 |

**What an answer would take, in place of the error.** The shadows would need an arbitration of their own, with forks and dead writers to be resolved there too. That is a second copy of the cell's protocol, which the model check would have to learn.
It would at least double the round trips, the syncs and the space of all metadata, in layouts that were fixed at format without that space.

**Tests.** `internal/cell`: `WhatAReaderWasShownWithoutRoomIsNeverUndone`, `WhatAReaderWasShownWithoutRoomIsNotUndoneByOldDisks`, `WhatAReaderCopiedWithoutRoomIsNotUndoneByARecentImage` and `WhatWasAckedSurvivesReadsWithoutRoomAndTwoDrives`. `test/restart`: `AFullHostDoesNotStopReads` and `FilesCanBeReadWhenNoSlabIsFree`. [The model check](../design/cell-model.md#with-the-real-policy) has full hosts and a lack of slabs among its faults.

**Cost.** A read of a page that lacks room takes five round trips, by count. Metadata is not moved to a drive whose host is full, so a drain waits for room.
Replacing an heir, and going on without one, need the feature `absent-members`.
