# The simulation, and which test notices each rule

`cell`, `tree`, `txn` and `fs` ran the main job before they had a test of their own. These tests were written afterwards,
by someone else, and all run on the simulated fabric in virtual time.

| Where | Against what |
|---|---|
| `cell` | A log in a cell: each answer extends every earlier one, and no entry appears twice |
| `tree` | An ordered map, with keys of 320 bytes, values of 3 KB, 64 hints, and a full metadata space |
| `txn` | Transfers, two doctors on call, and a turnstile behind a fenced gate |
| `fs` | A plain file system in memory, with objects, uploads and both listings; and a pause or a kill at every step |
| `fsck` | Fifteen kinds of planted damage |
| `test/simulation` | The whole stack: histories of names, files and keys, then healing and fsck |

The first four take `-storm-seeds N`. By default `fs` pauses before and after each Op that writes; with `-every-op`, at reads too.

## The whole stack

A seed takes about 0.17 s of one core. `go test ./...` runs 48, and `.ci/run` 3,000. Faults stay within the budget, but for one
round in eight, in which two enclosures or four drives go and come back: errors are then allowed, and wrong answers are not.

**Seeds 100,000 to 199,999** were run once, in 31 minutes on 12 cores of a busy machine. The code changed meanwhile, so they
are spread over seven commits, and no one commit has passed them all. Seven failed, from four bugs, which are in the table below.
On two more the search for a legal order ran out of memory. It now has a bound. Seed 179094 then passes;
seed 159640 reaches the bound, and so fails as undecided: its writes wait ten seconds, and leave many copies each. By its story, the
read at which the search stops is legal.

**How far a seed repeats.** Each of 60 seeds was run twice on one core. In 31 the two stories were the same to the
microsecond. The rest diverged somewhere, for Go orders maps and `select` at random. The faults, and the requests at which they
strike, are always the same. So a failure prints its whole story, and that was enough to find each cause below.

**Porcupine did not finish** on 4 of about 8,000 seeds: an abandoned copy of a write may or may not have
happened, so it must carry sets of states. A search of 30 lines that knows of optional events replaced it.

**The model was too strict in one place, and was changed.** It took a write to be atomic. One that extends a file puts its
extents first and raises the size after, so that writers do not queue on the inode; a read during it may see its bytes under
another writer's size. The model now allows a short size until the write is acked. Against a truncate it is as strict as before.

**What it leaves out:** the protocols, sockets and real disks (see [faults.md](faults.md)); permissions; a full data tier
(see [data-safety.md](data-safety.md)). Only the enclosures' clocks are skewed.

## What was found

| Bug | Found by | Now shown by |
|---|---|---|
| **An acked update was lost.** A slow read left a hint older than the session's own update. The next one reused its counter, was resent, and took the first one's receipt for its own | reading | `ASlowReadLeavesNoHintFromBeforeTheSessionsOwnUpdate` |
| **A fence saw no records.** An update in doubt returns its cell as it is later, and `Raise` took a freed cell for an empty leaf. Truncated bytes came back, and rmdir could have missed a name | `txn`, 4 seeds of 300 | `RaiseReturnsTheLeafEvenIfItIsMergedAwayMeanwhile` |
| **A transaction started again for ever.** A stale hint grouped its keys wrongly, and the failed commit renewed only another leaf's | `txn`; seed 1636 | `AStaleHintDoesNotMisleadEveryAttempt` |
| A name was seen without its inode, and reported as damage: the inode had come and gone between its hint and its check | 12 of about 9,000 seeds | `ARecordThatCameAndWentWasNotAbsentThroughout` |
| The same, when a hint from before a split made two leaves look like one | seed 168762 | `AHintFromBeforeASplitDoesNotMakeTwoLeavesOne` |
| Growing a file showed half of a write in flight | seed 3494 | `GrowingAFileShowsNoHalfOfAPausedWrite` |
| A directory move that was refused elsewhere, as a loop, woke and succeeded | seeds 5262, 5708 | `ARequestUnreadInItsSocket…/refused_move…` |
| rmdir said "not empty" of a directory that had been renamed, and only then filled | seeds 8512, 8589 | `RmdirIsNotRefusedForADirectoryThatHasMovedAway` |
| **A woken write undid a truncate.** An optimisation had let a watch run beside the edit that used its result | the race detector; seeds 154614, 155999, 158698 | `ARequestPausedAtAnyStep…/write,_then_truncate`, with `-race` |
| **A refused request woke and undid a slow one,** whose entry was dated before the commit | seeds 142531, 156912 | `ASlowChangeIsNotTakenForAnOldOne` |
| **No front-end could start again** after the root's three drives had been lost and come back: each gave up its session before its watcher could put them back in the map | seed 199455 | `TheRootCanBeOpenedOnceItsDrivesAreBack` |

Seeds are those of the commit that they ran on.

**Known limits.** A refusal leaves no trace, so a copy of a refused request can still take effect later if only a mode or free
space has changed since. And a slow change is dated anew just after its commit, not with it: a woken request may slip in
between, though never after the change is acked.

## Each rule has a test

Sections 2 and 6 of the design are in [map.md](map.md) and [data-safety.md](data-safety.md); how a request is dated
is in [dating-requests.md](dating-requests.md), and was not part of this exercise. Each rule below was removed in turn, with `go test -overlay`. The last column
counts the failures in 100 seeds of the whole stack. It is mostly 0: these races are rare by chance, which is why they have scenarios.

| Rule | Test that fails without it | Seeds |
|---|---|---|
| **Cells** | | |
| † A version is (counter, configuration) | `ALaterConfigurationWinsATieOfCounters` | 0 |
| A CAS and its read count within one configuration | `AHintFromAnEarlierConfigurationIsNoBaseForAnUpdate` | 0 |
| A read completes a version before it returns it | `WhatAReaderWasShownSurvivesTwoDrives` | hangs |
| A rotten copy is never a source | `ARottenCopyIsNeverASource` | panics |
| A rotten first member is outbid | `ARottenFirstMemberIsOutbid` * | 0 |
| † Wiped members do not vouch for a cell | `ThreeBadCopiesAreAnErrorNotAnEmptyCell` | 0 |
| † A CAS in doubt is bumped | `AnUpdateInDoubtIsBumpedBeforeItIsGivenUp` | 0 |
| † and then found in its receipt, even on a hot page | `AnUpdateInDoubtIsFoundInItsReceipt` | no answer |
| † Beyond the receipts, an error | `AnUpdateBeyondTheReceiptsEndsItsSession` | 0 |
| **Transactions** | | |
| † A record that is only read gets an intent too | `ReadingARecordTreatsAnIntentAsAWriterDoes` * | 0 |
| † and another's intent on it is not read past | `TransactionsAreSerializable` | 0 |
| † A decision is reused only once its intents are resolved | `ADecisionIsKeptUntilItsIntentsAreResolved` | 0 |
| † A reader that finds it reused reads again | `AReaderThatFindsADecisionReusedReadsAgain` | 0 |
| A commit checks the barrier | `AFenceStopsWhoeverWatchedTheGateBeforeItShut` | 0 |
| **The tree** | | |
| † Pointers carry the birth | `ARecycledCellWithTheRightFencesIsNotTheLeaf` * | 0 |
| An unlinked node is freed only after its maker's eviction | `TheHalfOfALiveSessionsSplitIsNotSweptUp` | 0 |
| A merge keeps the barrier | `ABarrierSurvivesSplitsAndMerges` | 0 |
| **The namespace** | | |
| † Rename and link claim the inode | `TheSweepSparesAFileThatHasLeftItsFirstName` * | 3 |
| † An orphan is freed only after eviction | `TheSweepSparesWhatALiveSessionHasNotYetNamed` | no answer |
| † and after its entry's leaf is settled | `TheSweepSettlesANameBeforeItFreesAnOrphan` * | 0 |
| † A writer makes sure that the directory is busy | `CreateInABusyDirectoryAgainstAPausedRmdir` | 0 |
| † A writer cancels dying | the same | 0 |
| † rmdir fences the entries | `RmdirAgainstAPausedCreateInABusyDirectory` | 0 |
| A slow writer makes the directory busy again (for † closing) | `ABusyDirectorysTimeMovesAfterASlowCreate` | 0 |
| A move pins the new parent's ancestors | `CrossedMovesMakeNoLoop` | 0 |
| † A cut fences the extents that it clips | `TruncateAgainstAPausedWrite` | 0 |
| † A write that a cut overtook does not raise the size | the same | 0 |
| † A late cutter clips nothing | `WriteAgainstAPausedTruncate` | 5 |
| † An object's parts live as long as it does | `AnObjectsPartsSurviveFlushingAndCleaning` | 8 |
| **A front-end that wakes** | | |
| † An old request replaces no newer entry | `ARequestPausedAtAnyStep…` and `ARequestUnreadInItsSocket…` | 10 |
| † nor a newer extent | the same | 5 |
| † nor writes after a newer cut | the same | 5 |
| † nor sets newer attributes | the same | 7 |
| † nor puts into a directory that has been replaced | the same | 0 |
| † One older than the tombstones is refused | `ARequestOlderThanTheTombstonesIsRefused` | 0 |
| Flushing keeps timestamps | `FlushingDoesNotMakeDataLookNew` | 0 |
| **Retransmissions** | | |
| A request's id is stored in its entry | `ARepeatedRequestGetsItsFirstAnswer` | 8 |
| † Ids outlive later changes to the name | `AnIdOutlivesLaterChangesToItsName` | 0 |
| † even more than the entry has room for | the same | 0 |

\* At first no scenario of its own noticed, and the test was sharpened or added. Twice the cause was a session whose map was out
of date, so that the drives' epoch stopped it before the rule could, or it did not yet know of an eviction.
