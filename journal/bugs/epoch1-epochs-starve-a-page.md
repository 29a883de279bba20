# EPOCH1: epochs that follow each other closely starve a page

**Fixed in part.** `TestRandomFaultsWhileEpochsPass` found it, when [late strips](../design/late-strips.md#the-tests) were built. It is older than those.

**How it shows.** A page lacks a copy, as after a drive was emptied or replaced. Whatever needs that page waits until the epochs pause. Nothing is lost.

**Causes.** Filling the member takes four round trips under one map: a survey, a reservation, a bid and a copy.

1. *The grace ratcheted.* An attempt that fails after its reservation leaves that behind, and the next waits for its maker, twice as long each time, up to 1.3 to 2.6 s.
   That wait lay within the attempt. Once it was longer than the epochs, each attempt woke under a stale map, and the next waited all over again. So a few unlucky attempts left the page stuck even under epochs that were long enough.
2. *An epoch may be shorter than the four round trips.* That is what is left.

**The fix of the first.** A session remembers which reservations it has waited for, and does not wait for those again. The wait bears only on progress: a mender may be paused for any time, or none.

One reader, and an emptied member, in virtual time. A round trip of the epochs' maker takes 7.5 ms. Each row has 8 seeds, and counts the reads that had not ended after 10 s.

| The epochs come from | The reader's round trip, ms | Before | Now |
|---|---|---|---|
| Bare renewals, 20 ms apart on average | 7.5 | 1 | 0 |
| ...10 ms apart | 7.5 | 5 | 0 |
| ...with no pause | 7.5 | 7 | 5 |
| One or three loops of sessions that join and leave | 7.5 | 0 | 0 |
| A loop of snapshots' cuts, 10 ms apart | 7.5 | 0 | 0 |
| | 11 | 1 | 0 |
| | 15 | 8 | 7 |
| | 45 | 8 | 8 |

**What is left.** Nothing in the product makes bare renewals in a loop. Snapshots can follow each other, but the table's cuts do none of a snapshot's other work, so a real loop is slower. It was not tried on real processes.

- *Carry an attempt on under the next map.* A version is copied only in the epoch that made it, which [restarts](../design/restarts.md) rely on. The survey and the reservation could be kept, but the model would have to be checked again.
- *Pace the cuts.* Any fixed pause would slow every snapshot, and be too short for some network.

**Tests.** `internal/cell`: `AnEmptyMemberIsFilledAlthoughEachGraceOutlastsItsEpoch` fails without the fix. `AFarFrontendFillsAnEmptyMemberWhileSnapshotsFollowEachOther` is marked as expected to fail.
