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
On two more the search for a legal order ran out of memory. It now has a bound, and a seed that reaches it fails as undecided.

**Two later runs** were each made on one commit, with exact replay. Of seeds 200,000 to 239,999 (1662186) one failed, from the last bug in the table
below. Seeds 300,000 to 329,999 (52eef81), after its fix and with cells that swap all members at once, all passed.

**Seeds 1 to 100,000 all passed at bc5287e,** as did 300,000 to 359,999 at 3e439df.

**Seed 159640 was the checker's fault.** It reached the bound: five clients had waited over ten seconds, and left six or more copies each,
and the search tried every subset of them. It now takes a request's copies in the order of sending, and drops a position if it has been in
the same state with more copies to spare. The first rule alone was not enough. Both only leave out branches, so they cannot make an illegal history pass.
On the commit where it was seen (559c5b9), ten runs of ten now find a legal order within 710 positions, where 2,097,152 had not sufficed.

**Porcupine did not finish** on 4 of about 8,000 seeds: an abandoned copy of a write may or may not have
happened, so it must carry sets of states. A search of 30 lines that knows of optional events replaced it.

**The model was too strict in one place, and was changed.** It took a write to be atomic. One that extends a file puts its
extents first and raises the size after, so that writers do not queue on the inode; a read during it may see its bytes under
another writer's size. The model now allows a short size until the write is acked. Against a truncate it is as strict as before.

**What it leaves out:** the protocols, sockets and real disks (see [faults.md](faults.md)); permissions; a full data tier
(see [data-safety.md](data-safety.md)). Only the enclosures' clocks are skewed.

## Replaying a seed

Virtual time and seeded delays were not enough: on one thread, 90 of 200 seeds told a different story the second time.
The system's own dice were already seeded, and what was left was in Go's runtime.

| Option | Why not |
|---|---|
| Sort every map before a walk, and order every `select` | It slows and bends the system, one new loop undoes it, and timers and pre-emption remain |
| A scheduler of our own, with every goroutine and channel behind it | A rewrite of every layer |
| **Build the test on a copy of the runtime with six small edits, through `-overlay`, and give each seed a process** | Chosen. The system's code is untouched |

`go test ./test/simulation -seeds N -replays N` runs each seed twice and compares the stories, to the microsecond.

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
front-end are left to `-race` and `-exact=false`, which use the usual runtime. So does a Go that the edits do not fit, and the test says so.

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
| **Two rotten drives and a power cut made the root unreadable for good.** An update had reached just those two. The third member was sound, but behind and suspect, like an old disk. Taking its version could lose an acked update after three faults, so the two rotten copies are now pieced together, under the page's checksum. If both are damaged in the same bytes, it is still an error | seed 203542 | `TwoRottenCopiesOfTheNewestVersionArePiecedTogether` |

Seeds are those of the commit that they ran on.

**Known limits.** A refusal leaves no trace, so a copy of a refused request can still take effect later if only a mode or free
space has changed since; [the promises](../docs/promises.md) say so. No rule for it was both cheap and whole. Dating modes would send honest
writes after a chmod into a sleep of 5 s under load, and leave space and grants open. Recording refusals needs a write when the cluster is
full, lets anyone without permission fill the tree, and S3 has no id to record. Refusing every old request turns overload into an outage.
And a slow change is dated anew just after its commit, not with it: a woken request may slip in
between, though never after the change is acked.

## Each rule has a test

Sections 2 and 6 of the design are in [map.md](map.md) and [data-safety.md](data-safety.md); the syncs are in
[drive-format.md](drive-format.md#every-sync-is-needed). With the two tables here, they cover every † of the design. Each rule below was removed in turn, with `go test -overlay`. The last column
counts the failures in 100 seeds of the whole stack. It is mostly 0: these races are rare by chance, which is why they have scenarios.

| Rule | Test that fails without it | Seeds |
|---|---|---|
| **Cells** | | |
| † A version includes its configuration | `ALaterConfigurationWinsATieOfCounters` | 0 |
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
| **The tree** | |
| Pieces are linked before the split takes effect, and freed if it does not | `OthersFinishAManyWaySplitWhereverItPauses` |
| Edits carry on past their own round's seal | `AnEditThatFitsIsNotHeldUpByTheSealOfItsOwnRound` |
| **The namespace** | |
| A create checks the barrier, however long ago it checked the directory | `RmdirAgainstACreateThatIsPausedBetweenItsInodeAndItsEntry` |
| A name that its inode vouches for watches that inode | `ALookupAgainstASlowChange` |
| A key's path is not let go | `HeadFindsNoKeyThatNeverExisted` |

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
| † The front-end's listeners date their connections, and HTTP gets to see them | faults/frontends: `UnreadRequestsOfAFrozenFrontend` |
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
