# The simulation, and which test notices each rule

*2027-01-04, extended on 2027-01-05. In force.* The real code of the whole stack runs in virtual time under seeded faults, and a patched copy of Go's runtime
makes each seed repeat exactly. Chance seldom finds a rare race, so each safety rule also has a scenario of its own that fails when the rule is removed.

Some bugs and rules below belong to designs that have been replaced. The dating of entries gave way to [stamps](stale-requests.md), which also closed
part of the "Known limits", and decision records gave way to [the commit in the last leaf](transactions.md).

Commits: 275d1f1 built the simulation, c49f5ed exact replay, and 3a9f627 and 2898576 the present search for a legal order. The other ways
to get exact replay were not built.

`cell`, `tree`, `txn` and `fs` ran the main job before they had a test of their own. These tests were written afterwards,
by someone else, and all run on the simulated fabric in virtual time.

| Where | Against what |
|---|---|
| `cell` | A log in a cell: each answer extends every earlier one, and no entry appears twice |
| `tree` | An ordered map, with keys of 320 bytes, values of 3 KB, 64 hints, and a full metadata space |
| `txn` | Transfers between accounts; write skew (two doctors, of whom one must stay on call); and writers who must all stop once a gate record is shut and fenced |
| `fs` | A plain file system in memory, with objects, uploads and both listings; and a pause or a kill at every step |
| `fsck` | Fifteen kinds of planted damage |
| `test/simulation` | The whole stack: histories of names, files and keys, then healing and fsck |

The first four take `-storm-seeds N`. By default `fs` pauses before and after each Op that writes; with `-every-op`, at reads too.

## The whole stack

A seed takes about 0.17 s of one core. `go test ./...` runs 48, and `.ci/run` 3,000. Faults stay within what Shoal promises to survive,
except in one round of eight, in which two enclosures or four drives go and come back: errors are then allowed, and wrong answers are not.

**Seeds 100,000 to 199,999** were run once, in 31 minutes on 12 cores of a busy machine. The code changed meanwhile, so they
are spread over seven commits, and no one commit has passed them all. Seven failed, from four bugs, which are in the table below.
On two more the search for a legal order ran out of memory. It now has a bound, and a seed that reaches it fails as undecided.

**Two later runs** were each made on one commit, with exact replay. Of seeds 200,000 to 239,999 (1662186) one failed, from the last bug in the table
below. Seeds 300,000 to 329,999 (52eef81), after its fix and with cells that swap all members at once, all passed.

**Seeds 1 to 100,000 all passed at bc5287e,** as did 300,000 to 359,999 at 3e439df.

**Seed 159640 was the checker's fault.** It reached the bound: five clients had waited over ten seconds, and left six or more copies each,
and the search tried every subset of them. It now takes a request's copies in the order of sending, and drops a position if it has been in
the same state with more copies to spare. The first rule alone was not enough. Both only leave out branches, so they cannot make an illegal history pass.
On the commit where it was seen (559c5b9), ten runs of ten now find a legal order within 710 positions, where 2,097,152 had not sufficed.

**Porcupine did not finish** on 4 of about 8,000 seeds: Porcupine is a library that checks linearizability. An abandoned copy of a write may or may not have
happened, so it had to carry sets of states. A search of 30 lines that knows of optional events replaced it.

**The model was too strict in one place, and was changed.** It took a write to be atomic. One that extends a file puts its
extents first and raises the size after, so that writers do not queue on the inode; a read during it may see its bytes under
another writer's size. The model now allows a short size until the write is acked. Against a truncate it is as strict as before.

**What it leaves out:** the protocols, sockets and real disks (see [faults.md](../runs/faults.md)); permissions; a full data tier
(see [data-safety.md](data-safety.md)). Only the enclosures' clocks are skewed.

## Replaying a seed

Virtual time and seeded delays were not enough: on one thread, 90 of 200 seeds ran differently the second time.
The system's own random numbers were already seeded, and what was left was in Go's runtime.

| Option | Why not |
|---|---|
| Sort every map before a walk, and order every `select` | It slows and distorts the system, one new loop undoes it, and timers and pre-emption remain |
| A scheduler of our own, with every goroutine and channel behind it | A rewrite of every layer |
| **Build the test on a copy of the runtime with a few small edits, through `-overlay`, and give each seed a process** | Chosen. The system's code is untouched |

`go test ./test/simulation -seeds N -replays N` runs each seed twice and compares the two histories, to the microsecond.

| Runtime | Seeds that differ |
|---|---|
| Go's own, on one thread | 90 of 200 |
| The same, without the collector | 87 of 200 |
| **All the edits** | **0 of 3,000** |
| All, but `select` chooses at random | 20 of 200 |
| All, but timers for one instant fire in random order | 65 of 200 |
| All, but a goroutine is pre-empted after 10 ms | 1 of 200 |
| All, but with the collector; or with random keys for hashes | 0 of 200 each |

Timers mattered more than `select`. The last two are kept although 200 seeds did not need them: a collection reorders goroutines,
and the keys order any map of more than eight entries. The copy takes about 20 s to build on four cores, once; Go then caches it.

A seed repeats on one commit and one version of Go. One thread also means that goroutines switch only where they block, so races within a
front-end are left to `scripts/race.sh` and `-exact=false`, which use the usual runtime. So does a Go that the edits do not fit, and the test says so.

## What was found

A *receipt* is a page's note of the last change that each recent writer made to it. A session looks for its own there when an update is *in doubt*,
that is, when it has not heard whether the update landed.

| Bug | Found by | Now shown by |
|---|---|---|
| **An acked update was lost.** A slow read left a hint that was older than the session's own last update. The session's next update therefore reused that update's counter. When it was resent, it took the earlier update's receipt for its own | reading | `ASlowReadLeavesNoHintFromBeforeTheSessionsOwnUpdate` |
| **A fence saw no records.** An update that was in doubt returns its cell as it is when the doubt ends, by which time it may have been freed. `Raise`, which raises a leaf's barrier, took such a cell for an empty leaf. Truncated bytes came back, and rmdir could have missed a name | `txn`, 4 seeds of 300 | `RaiseReturnsTheLeafEvenIfItIsMergedAwayMeanwhile` |
| **A transaction started again for ever.** A stale hint grouped its keys wrongly, and the failed commit renewed only another leaf's | `txn`; seed 1636 | `AStaleHintDoesNotMisleadEveryAttempt` |
| A name was seen without its inode, and reported as damage: the inode had come and gone between its hint and its check | 12 of about 9,000 seeds | `ARecordThatCameAndWentWasNotAbsentThroughout` |
| The same, when a hint from before a split made two leaves look like one | seed 168762 | `AHintFromBeforeASplitDoesNotMakeTwoLeavesOne` |
| Growing a file showed half of a write in flight | seed 3494 | `GrowingAFileShowsNoHalfOfAPausedWrite` |
| A directory move that was refused elsewhere, as a loop, woke and succeeded | seeds 5262, 5708 | `ARequestUnreadInItsSocket…/refused_move…` |
| rmdir said "not empty" of a directory that had been renamed, and only then filled | seeds 8512, 8589 | `RmdirIsNotRefusedForADirectoryThatHasMovedAway` |
| **A woken write undid a truncate.** An optimisation had let a watch run beside the edit that used its result | the race detector; seeds 154614, 155999, 158698 | `ARequestPausedAtAnyStep…/write,_then_truncate`, with `-race` |
| **A refused request woke and undid a slow one,** whose entry was dated before the commit | seeds 142531, 156912 | `ASlowChangeIsNotTakenForAnOldOne` |
| **No front-end could start again** after the root's three drives had been lost and come back: each gave up its session before its watcher could put them back in the map | seed 199455 | `TheRootCanBeOpenedOnceItsDrivesAreBack` |
| **Two rotten drives and a power cut made the root unreadable for good.** An update had reached just those two. The third member was sound, but behind and suspect, like an old disk. Taking its version could lose an acked update after three faults, so the two rotten copies are now pieced together, under the page's checksum. If both are damaged in the same bytes, [the third is now used](old-disks-and-zeros.md#two-copies-that-rot-alike) | seed 203542 | `TwoRottenCopiesOfTheNewestVersionArePiecedTogether` |
| **fsck called a cluster clean just after a drive was emptied.** The drive held no strip, and the audit of a page expects nothing of a member that is still to be filled. The simulation believed it, and emptied two more | seed 36114, one of 118,750 | fsck: `AnEmptiedDriveIsNotCleanUntilItIsRebuilt` |

Seeds are those of the commit that they ran on.

**Known limits.** A refusal leaves no trace, so a copy of a refused request can still take effect later if only a mode or free
space has changed since. [The promises](../../docs/promises.md) say so. We found no rule for it that was both cheap and complete.

- Dating changes of mode would make honest writes after a chmod sleep for 5 s under load, and would still not cover free space or grants.
- Recording refusals needs a write when the cluster is full, and lets anyone without permission fill the tree. And S3 has no request id to record.
- Refusing every old request turns overload into an outage.

There was a second limit, until [stamps](stale-requests.md) removed it. A slow change was dated anew just after its commit, and not with it.
A woken request could slip in between, though never after the change was acked.

## Each rule has a test

A † marks a rule with which the [starting design](starting-design.md) closed a known hole. Its rules for the map (its section 2) are in [map.md](map.md), those for
data (section 6) in [data-safety.md](data-safety.md), and the syncs in [drive-format.md](drive-format.md#every-sync-is-needed).
Together with the tables here, they cover every †.

Each rule below was removed in turn, with `go test -overlay`. A row that begins in lower case continues the rule above it. The last column
counts the failures in 100 seeds of the whole stack. It is mostly 0: these races are rare by chance, which is why they have scenarios.
The rows use the terms of [cells](cells.md), [old disks and zeros](old-disks-and-zeros.md), [transactions](transactions.md), [wide directories](wide-directories.md) and [arenas](arenas.md).

| Rule | Test that fails without it | Seeds |
|---|---|---|
| **Cells** | | |
| † A version includes its configuration | `ALaterConfigurationWinsATieOfCounters` | 0 |
| A CAS and its read count within one configuration | `AHintFromAnEarlierConfigurationIsNoBaseForAnUpdate` | 0 |
| A read completes a version before it returns it | `WhatAReaderWasShownSurvivesTwoDrives` | hangs |
| A rotten copy is never a source | `ARottenCopyIsNeverASource` | panics |
| A rotten first member is outbid | `ARottenFirstMemberIsOutbid` * | 0 |
| † Wiped members do not vouch for a cell | `ThreeBadCopiesAreAnErrorNotAnEmptyCell` | 0 |
| † A CAS whose outcome is unknown is followed by a new version, so that it cannot land later | `AnUpdateInDoubtIsBumpedBeforeItIsGivenUp` | 0 |
| † and then found in its receipt, even on a hot page | `AnUpdateInDoubtIsFoundInItsReceipt` | no answer |
| † If the page's receipts no longer reach back to it, the result is an error | `AnUpdateBeyondTheReceiptsEndsItsSession` | 0 |
| **Transactions** | | |
| † A record that is only read gets an intent too | `ReadingARecordTreatsAnIntentAsAWriterDoes` * | 0 |
| † and another's intent on it is not read past | `TransactionsAreSerializable` | 0 |
| A commit checks the barrier | `AFenceStopsWhoeverWatchedTheGateBeforeItShut` | 0 |
| **The tree** | | |
| † A pointer says which use of a cell it means, since cells are recycled | `ARecycledCellWithTheRightFencesIsNotTheLeaf` * | 0 |
| An unlinked node is freed only after its maker's eviction | `TheHalfOfALiveSessionsSplitIsNotSweptUp` | 0 |
| A merge keeps the barrier | `ABarrierSurvivesSplitsAndMerges` | 0 |
| **The namespace** | | |
| † Rename and link mark the inode, so that the sweep does not take it for an orphan | `TheSweepSparesAFileThatHasLeftItsFirstName` * | 3 |
| † An orphan is freed only after eviction | `TheSweepSparesWhatALiveSessionHasNotYetNamed` | no answer |
| † and after its entry's leaf is settled | `TheSweepSettlesANameBeforeItFreesAnOrphan` * | 0 |
| † A writer makes sure that the directory is busy | `CreateInABusyDirectoryAgainstAPausedRmdir` | 0 |
| † A writer takes off the mark of an rmdir that is under way | the same | 0 |
| † rmdir fences the entries | `RmdirAgainstAPausedCreateInABusyDirectory` | 0 |
| A slow writer makes the directory busy again (for † closing) | `ABusyDirectorysTimeMovesAfterASlowCreate` | 0 |
| A move pins the new parent's ancestors | `CrossedMovesMakeNoLoop` | 0 |
| † A truncate fences the extents that it clips | `TruncateAgainstAPausedWrite` | 0 |
| † A write that a truncate overtook does not raise the size | the same | 0 |
| † A session that is late in finishing a truncate clips nothing | `WriteAgainstAPausedTruncate` | 5 |
| † An object's parts live as long as it does | `AnObjectsPartsSurviveFlushingAndCleaning` | 8 |
| **A front-end that wakes** | | |
| † An old request replaces no newer entry | `ARequestPausedAtAnyStep…` and `ARequestUnreadInItsSocket…` | 10 |
| † nor a newer extent | the same | 5 |
| † nor writes after a newer truncate | the same | 5 |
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

### Forks, splits into many, and lookups

These rules came later, and have no count of seeds. [A model check](cell-model.md) covers those of cells too.

| Rule | Test that fails without it |
|---|---|
| **Cells** | |
| A fork is reissued, not copied | `AForkIsReissuedNotCopied` |
| A version is reissued in a later configuration | `AVersionIsReissuedInALaterConfiguration` |
| A reissue is two above the highest counter | `AReissueIsAboveWhatAMemberHasForgotten` |
| Configuration before counter | `ALaterConfigurationBeatsAHigherCounter` |
| Of rivals, the one with most members wins | `OfRivalsTheOneWithMostMembersWins` |
| A full member that is blank or garbled is outbid | `AFullMemberThatHasForgottenItsVersionIsOutbid` |
| A reader passes only one member that is ahead | `AReaderPassesOnlyOneMemberThatIsAhead` |
| and only by one | `AReaderPassesOnlyTheVeryNextVersion` |
| and in this configuration | `AReaderPassesNoUpdateFromAnEarlierConfiguration` |
| and not by a reissue | `AReaderPassesNoReissuedVersion` |
| and only if the others agree | `AReaderPassesNothingIfTheOthersDisagree` |
| and are not blank | `AReaderTakesNoWordFromBlankMembers` |
| A swap that lands in part is in doubt | `ASwapThatLandsInPartIsInDoubt` |
| Rotten rivals are no sign of an ack | `TwoRottenRivalsDoNotCondemnASuspectMember` |
| Damage is reported only after a second survey | `ACellIsNotCondemnedOnOneSurvey` |
| A cell is settled only by a version of this configuration | `ASettledCellStaysSettledWhenAnOldDiskReturns` |
| A version is written only over its writer's reservation | `ALateFirstWriteDoesNotLandOnZeroedMembers`, `ALateMenderPutsNoOldVersionOnZeroedMembers` |
| after a bid that this writer has swapped in itself | `ALateMenderDoesNotTakeARivalsBidForItsOwn` |
| and only if the reservation was sent once | `AReservationThatWasResentIsNotBuiltOn` |
| A reservation is above what its member can have forgotten | `AReissueIsAboveABidThatAMemberHasForgotten` |
| The wait for another's reservation doubles | `ACrowdFillsAnEmptyMemberOnSlowDrives` |
| and is not repeated for the same reservation | `AnEmptyMemberIsFilledAlthoughEachGraceOutlastsItsEpoch` |
| A page of zeros is rot | `AZeroedCopyMakesItsDriveSuspect` |
| **The tree** | |
| `Raise` returns the leaf that it raised | fs: `SafetyRmdirAndCreateDoNotBothSucceedAcrossAMerge` |
| Pieces are linked before the split takes effect, and freed if it does not | `OthersFinishAManyWaySplitWhereverItPauses` |
| Edits are still applied after another edit in the same CAS has sealed the leaf for a split | `AnEditThatFitsIsNotHeldUpByTheSealOfItsOwnRound` |
| **The namespace** | |
| A create checks the barrier, however long ago it checked the directory | `RmdirAgainstACreateThatIsPausedBetweenItsInodeAndItsEntry` |
| A name that its inode vouches for watches that inode | `ALookupAgainstASlowChange` |
| The path to an S3 key stays among the things that are checked | `HeadFindsNoKeyThatNeverExisted` |

### The commit in the last leaf

These rules took the place of those for decision records, and have no count of seeds. The *owner* is the session that runs a transaction.
To *carry out* a decision is to resolve the intents that it lists, and to *forget* it is to drop it from its record. `Tidy` is upkeep's visit to a leaf.

| Rule | Test that fails without it |
|---|---|
| **The outcome** | |
| A raised barrier means aborted | `NobodyWaitsForAPausedTransaction` (hangs) |
| but not if the decision is there | `ADecisionStandsThoughTheBarrierIsRaisedLater` |
| Only its own decision commits a transaction | `AnotherTransactionsDecisionCommitsNothing` |
| An anchor that is only read gets the decision too | `AnAnchorThatIsOnlyReadGetsTheDecisionToo` |
| † A reader that finds no decision reads again, whether it seems pending or aborted | `AReaderThatFindsNoDecisionReadsAgain` |
| A session sees through its own intents only once they have committed | `ASessionDoesNotReadItsOwnIntentsBeforeTheyCommit` |
| **Aborting** | |
| An abort raises the anchor's barrier | `AnAbortedOwnerCannotCommit` |
| and the commit checks it | the same |
| An abort looks for the decision in the leaf that it raised | `AnAbortThatComesTooLateFindsTheDecision` |
| `Settle` aborts what is pending | `AnOwnerKilledAtEveryPause` |
| A writer stops waiting once the intent has gone | `AWriterStopsWaitingOnceTheIntentHasGone` |
| A blocked writer copies the anchor out of the page | `ABlockedWriterKeepsNoPartOfThePage` |
| **Forgetting** | |
| † A writer carries out a decision before it writes over it | `AWriterCarriesOutADecisionBeforeItWritesOverIt` |
| † and the swap checks that it has | `AWriterDoesNotWriteOverADecisionThatItsHintLacked` |
| A decision lists the keys of every other leaf | `ADecisionIsCarriedOutInEveryLeaf` |
| Only its own session may skip carrying it out | `AWriterCarriesOutADecisionBeforeItWritesOverIt` |
| and only once its intents are resolved | `ASessionKeepsItsOwnDecisionUntilItsIntentsAreResolved` |
| † An owner resolves before it forgets | the same |
| and does not forget if it could not | `ADecisionIsKeptIfItsIntentsCannotBeResolved` |
| † Tidy carries out before it forgets | `TidyCarriesOutADecisionBeforeItForgetsIt` |
| Forgetting and resolving touch no other transaction | `ALateTidyTouchesNoOtherTransaction` |
| Decisions do go, by their owner or by Tidy | `AnOwnerForgetsItsDecisionUnlessTheLeafIsShared`, `TidyCarriesOutADecisionBeforeItForgetsIt` |
| **Found by reading** | |
| An anchor that keeps changing gets an intent. Without that, a slow transaction started again for ever | `ASlowTransactionGetsPastABusyAnchor` |
| Salvage passes an intent whose anchor is lost. Without that, fsck gave up | `SalvageCarriesOnPastAnIntentWhoseAnchorIsLost` |

`EveryPauseOfAnOwnerAgainstEveryPauseOfAnother` pauses an owner before each of its writes, and another session before and after each of its Ops. That one reads,
writes over the intent or the decision, aborts, tidies, or splits or merges the anchor's leaf. Either may wake first, or the owner may make just one more swap.
All of it runs with the anchor in a Shared region and in another. With `-every-op` the owner is paused at every Op too, and the anchor changes leaves under every actor.

### Wide directories and arenas

*2027-01-05.* Both protocols are model-checked on the real code. `clustertest.EverySchedule` stops each of two or three calls just before
each of its swaps, and tries every order of those steps in which the calls are interrupted at most so many times. So intents, hints and fences
are as in production, and there is no model to drift. The price is depth: by default one interruption, or two where there are two actors. With
`-preemptions 2`, 11,401 schedules of widening and 953 of arenas passed. With 3, widening did not finish in nine minutes on three cores. The reads
between two swaps count as one step, and crashes are left to the tests that pause and kill at every Op.

The simulation widens directories in half of its rounds, adds an enclosure of the same, larger or smaller drives in one of six, and drains a drive in
as many, all under the round's faults. One seed in eight has drives of 24 MiB, and in 24 seeds of 300 a session borrowed an arena. Seeds 0 to 2,999 passed.

| Rule | Test that fails without it |
|---|---|
| **Widening** | |
| Whoever adds a record at home watches the inode's layout | `EveryOrderOfWritesAcrossAWidening` |
| and sees a widening through before it adds one | the same, but only with two interruptions |
| Widening fences home | the same |
| Whoever uses a lane watches that the name is not at home | the same, and `ANameAtHomeIsNotMadeAgainInItsLane` |
| and meets the stamps there | `ATraceAtHomeOvertakesACreateInTheLane` |
| rmdir fences the lanes | `EveryOrderOfWritesAcrossAWidening` |
| The sweep looks in both places | `TheSweepSparesANameInALane` |
| A directory that has gone is looked for in the lanes | `ARepeatedRequestGetsItsFirstAnswerAcrossAWidening` |
| A listing watches the layout | `AListingDoesNotTrustAHintFromBeforeAWidening` |
| Widening takes off the mark of an rmdir | None. Whoever uses a lane sees that mark too, and takes it off |
| Whoever finds a record at home watches that it stays | None. A caller that acts on the record reads or watches it itself |
| **Arenas** | |
| A claim commits only on the bitmap that it read | `NoZoneIsGrantedTwiceOrLeakedInAnyOrderOfWrites` |
| A move takes only a zone whose bit is clear | the same |
| A move or a free commits only on the segment that it read | the same |
| A claim's CAS leaves its arena's part of the reserve | `RacingClaimsLeaveTheReserve` |
| A claim leaves the reserve in the sum of the reports | `ClientsLeaveAReserveThatCleaningHasMoved` |
| and then reads that cleaning has two segments | `RacingClaimsLeaveTheReserve` |
| Flushing may use less of the reserve than cleaning may | `FlushingLeavesCleaningItsReserve` |
| A move leaves the reserve, but may take a zone that no segment could use | `ARebuildTakesOnlyZonesThatTheReserveCanSpare`, for either half |
| A session borrows from others' arenas, and keeps a segment claimed in advance | `NoWriteWaitsForAClaimInAClusterWithRoom`, for either |
| Cleaning goes by the width of segment that other sessions report they can lend | `CleaningRestsOnDrivesOfUnequalSize` |
| A share that is under 80% live is cleaned | `SpaceInUseStaysNearTheLiveData` |
| An open segment is closed once its data is dead | `ACancelledWriteKeepsNothing` |

#### Levels of fences, and widening by one CAS

*2027-01-05.* Someone who had not written [these changes](wide-directories.md#the-first-seconds-of-a-storm), which are in 6c8090a,
removed 22 of their rules in turn, with `go test -overlay`. Each now has a test that fails without it.
Sixteen bear on safety or progress. The earlier tests of widening, fences, decisions, rmdir and busy directories, run with `-short`, noticed only the three that are marked \*.
`WarmLanes` has no test, and bears only on speed. So do the conditions that narrow the guess to a wide directory that was busy lately.

| Rule | Test that fails without it |
|---|---|
| **Levels** | |
| A writer ignores only the fences below its level | `EveryOrderOfWritesAcrossAWidening` \* |
| An rmdir fences at its directory's level | the same \* |
| as it was when the mark was set | `RmdirFencesAtTheLevelOfTheInodeThatItMarked` |
| A fence leaves the barrier above its level, and never lowers it | txn: `AWriterIgnoresOnlyTheFencesBelowItsLevel`, for either |
| A transaction with intents ignores no fence | txn: `AnOwnerThatIgnoresFencesCanStillBeAborted` |
| An intent holds all 64 bits of its barrier | the same |
| **One CAS** | |
| It raises the barrier | `EveryOrderOfWritesAcrossAWidening`, since it widens a busy directory in one step |
| One leaf must hold the range | the same \*, and txn: `RewriteAndFenceRefusesARangeBeyondItsLeaf` |
| with no intent | txn: `RewriteAndFenceRefusesARangeWithAnIntent` |
| The record keeps its decision, and its stamps | txn: `RewriteAndFenceKeepsADecision`, `RewriteAndFenceKeepsStamps` |
| **Terms (the periods for which a directory is busy)** | |
| Only a first attempt guesses that a directory is busy | `AWrongGuessThatADirectoryIsBusyIsMadeOnlyOnce` |
| A term is not extended under a pinned mtime | `ALateExtensionOfATermKeepsAnMtimeThatHasBeenSet` |
| nor once it has ended, and it never falls | `AnExtensionNeitherShortensATermNorRevivesIt`, for either |
| **Speed** | |
| A create ignores lower fences | `ACreateDoesNotStartAgainForTheRemovalOfAnotherDirectory` |
| A writer guesses that its directory is still busy | `ACreateDoesNotStartAgainForAHintOfAnEarlierTerm` |
| A term is extended in the background | `ATermInUseIsExtendedBeforeAChangeMustWaitForIt` |
| A new directory is widened by one CAS | `ANewDirectoryIsWidenedByOneSwap` |
| Five rivals are a crowd, if they are recent | `FiveRecentRivalsMakeACrowd`, for either |

The same reading found three faults, and gave an older rule its test.

| Rule | Without it | Test |
|---|---|---|
| All the watches of a record see one value | A put took its directory for quiet, and so took no lease, and for busy, and so left no stamp. A held rename carried the acked key away | `APutDoesNotFindItsDirectoryBothQuietAndBusy`, txn: `TheWatchesOfOneRecordSeeOneValue` |
| A write that yields to a truncate moves the times | Bytes below the truncate could appear after it, under the same times and ETag | `ASlowWriteBelowANewerTruncateChangesTheTimes` |
| A term is not extended once Ctime has passed it | A held extension, by a clock that was behind, replaced an acked mtime | `ALateExtensionOfATermKeepsAnMtimeThatHasBeenSet` |
| A write waits for its stamp on the inode before a chunk changes | A truncate that had been given up could cut newer bytes | `AWriteStampsItsInodeBeforeItsBytesAppear` |

### Drives, sockets and clocks

The whole-stack simulation has no sockets, so these have no count of seeds. [dating-requests.md](dating-requests.md) explains the rules.

| Rule | Test that fails without it |
|---|---|
| † A drive refuses another incarnation | fabric/tcp: `Contract`. In the simulated drive, also cell: `ALaterConfigurationWinsATieOfCounters` |
| **Dating** | |
| † A request is dated from when its socket was last empty | arrival: `PauseWithARequestInTheSocket`, `PausesAtRandomInstructions` |
| † or from its handshake, if it waited to be accepted | arrival: `PauseWithConnectionsInTheAcceptQueue` |
| An empty socket proves nothing just after a full window | arrival: `BytesBehindAFullWindowStayOld` |
| † An idle connection does not age | arrival: `HonestRequestsDoNotAge` |
| † nor does a slow upload | s3: `SlowUploadIsNotOld` |
| † NFS passes the date on, in rpc and in nfs | nfs: `ACallIsDatedByItsConnection` * |
| † and so does S3, with a body or without, and through TLS | s3: `WakingFrontendDoesNotUndoNewerWrites` |
| † The front-end's listeners date their connections, and HTTP gets to see them | faults/abandoned: `UnreadRequestsOfAFrozenFrontend` |
| **Partitions** | |
| † Keep-alives end an idle connection | arrival: `AConnectionOutOfReachIsEnded` * |
| † and the sweep one with data unacknowledged | the same * |
| † NFS drops an old call whose peer has closed | rpc: `OldCallIsServedOnlyIfItsClientWaits` |
| † and one that follows a silence | rpc: `CallsThatAPartitionHeldAreDroppedIfTheirClientHasGone` |
| † S3 drops a request with a body | s3: `RequestOfDepartedClientIsDropped` |
| † and the delete of a key, a bucket or an upload | the same * |
| After a silence, acknowledge at once, and wait for a close | arrival: `TheFirstBytesAfterASilenceWaitForACloseBehindThem` * |
| **Clocks** | |
| † A front-end follows the enclosures' clocks, not its own | cluster: `ClockFollowsMostEnclosures` |
| † It is unfit if they disagree, or go back | the same |
| † or if too few answer, or too slowly, or too long ago | cluster: `TheTimeIsKnownOnlyFromPromptAnswersOfMostEnclosures` * |
| † Slow drives do not excuse that | cluster: `SlowDrivesAreToldFromACut` * |
| † An unfit front-end drops its clients | frontend: `AFrontendThatCannotTellTheTimeDropsItsClients` * |

\* No test of its own package noticed at first. The delete of a key had one, but net/http saw the close and cancelled the request before the rule could.
The test of slow drives found a bug: with all its heartbeats stuck, a session kept its clients and no longer looked at the clocks.
