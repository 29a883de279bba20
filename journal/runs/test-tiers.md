# The quick tier's time, and the tests since b52cb85

The goal was that `go test ./...` passes in under five minutes on 8 cores, or better in three, while CI runs every test that it ran before.

## Timings

Each is one run of `taskset -c 24-31 go test -count 1 ./...`, and both passed. **Neither had its cores to itself:** other builds and tests used four of the eight, and the machine's load was about 100.

| Build | Go's build cache | Wall | CPU of the run | CPU of others on those cores |
|---|---|---|---|---|
| c12548a0, with `-json` | Empty | 568 s, of which about 130 s came before the first test | not recorded | not recorded |
| e1c61fcd, with `testtier.Heavy` | Warm | **233 s** | 1,189 s | 620 s |

On an idle machine, with an empty build cache each time, three runs of 0ddf10a4 on eight cores took **235, 219 and 228 s**, and all passed.
So five minutes are met, and three are not.

## Where the time went

Each test of the 17 heaviest packages was run in a process of its own, on two threads. They took about 2,230 s of CPU in all.

| Tests | CPU |
|---|---|
| The seven sorts of `test/simulation` | 403 s, with the builds of their edited runtime |
| `EveryOrderOfWritesAcrossAWidening` | 234 s |
| All 82 that took over 5 s, with those | 1,503 s |

The report of `go test -json` had hidden the worst: a test whose subtests are parallel is not charged for them. It also makes `TestCosts` measure two more tables.

| Option | Verdict |
|---|---|
| Make a scene cheaper | A profile of four sweeps was flat. Starting front-ends was a tenth of it |
| Take every third pause of each sweep | Not tried. The race detector would see less, and a sweep that needs one of its steps to catch something could become unsteady |
| `testtier.Long` on the heavy tests | The race detector runs the quick tier, so it would have lost them |
| **`testtier.Heavy`, which skips only without the race detector** | Chosen, for 53 tests that took 1,216 s. CI runs just what it did |

## The tests of b52cb85, and of fcfed368

The lists are those of the `Test`, `Fuzz` and `Example` functions in each tree, less eight that are only text in tests of the tools.
At c12548a0 such a list agreed in number with what `go test -json` reported, apart from the fault packages, which report nothing in the quick tier.

| | Tests |
|---|---|
| b52cb85 | 1,803 |
| Still there, in the same package | 1,759 |
| Moved to `fs/admit` | 9 |
| Renamed | 8 |
| Retired with their mechanism | 11 |
| Replaced | 16 |
| Lost by accident | 0 |
| fcfed368 | 2,313 |

- **The checks.** `.ci/run` has every check that it had, with the same flags, and `SHOAL_TESTS=quick` where it had `-short`. It has gained `dist`, `package` and `alerts`.
- **Under the race detector.** Every old test that the quick tier of c12548a0 skipped was run at b52cb85 with `-short`. None ran there either.
- **In the full tier.** By reading, no old test has gained a reason to skip. 28 that were marked as open bugs, and ran only on request, now run in CI.
- **Not compared:** the cases inside a test. [The review of the proofs](review-of-the-proofs.md#the-tests) covers those that the fixes changed.

### Renamed

`ADrainMustLeaveSlabsForHeirs`, `ToleranceCountsTheSlabsThatHeirsNeed`, `ARecoveryFindsTheWitnessesThatASignpostLacks`, `ASeedThatIsDownKeepsNobodyOutThoughASignpostLacksIt`,
`TheModelFindsTheLossesOfTheFormerPolicy` (all ad56a341), `TheBallastPaysForManySparesOnAHostThatNeverHadRoom` (2ab0671a),
`ALaggardIsFoundAmongManyEnclosuresWithFewProbes` and `LaggardsAreUsedIfProtectionNeedsThem` (d238c61f).

### Retired

| Tests | Went with |
|---|---|
| `AbsenteesAreNotEnabledOverForebears`, `AnUpgradeDoesNotWaitForAForebearThatWasGivenUp`, `AMisplacedHeirIsNotGivenUpForItsRecalledForebear` | Forebears (ad56a341). `AClusterThatTheFirstReleaseLeftInMidRebuildIsUpgraded` checks the refusal |
| `AnObjectThatArrivesWhileABucketIsEmptiedWaitsForTheOutcome` | The removal of a bucket link by link (ad56a341) |
| `AnAppendKeepsToTheOnlyNewFrontend` | Appends through front-ends that choose no offset (a3914141) |
| `AHiddenNameIsRemovedAfterAnOutageOfAnyLength`, `ADirectoryWhoseUnlinkedFileIsClosedMeanwhileCanBeReplaced`, `AListingShowsNoHiddenNameThatGoesMeanwhile`, `AProgramKilledInAnOutageLeavesNoHiddenName`, `ARenameFailsIfThereIsNoRoomToKeepTheOpenFile` | The mount's hidden names (7ea98ae5) |
| `AWriteBackIsPatchedUntilItsPageIsReadAgain` | Lingering patches (9df14df9) |

### Replaced

| Test | By |
|---|---|
| `OnlyALongDoubtCostsARefusedCallItsConnection` | `OnlyADoubtCostsARefusedCallItsConnection` |
| `AnAppendOutlivesTheLossOfAFrontendDuringAnUpgrade` | `AnAppendOutlivesTheLossOfItsConnection` |
| `BytesThatAreReadIntoAMappingFromAnEarlierOpenAreKept` | `...OnAnotherMountAreKept`, and `AReadThatWouldPinAMappedPageIsRefused` |
| `AnUntracedWriteWithRWFAppendOverwritesNothing` | `AnUntracedWriteWithRWFAppendGoesToTheEndOrFails` |
| `WhatAReaderWasShownWithoutRoomSurvivesTwoDrives` | `WhatAReaderWasShownWithoutRoomIsNeverUndone` |
| `AFileThatIsNotCountedYetCannotGrowInAFullProject` | `AFileGrowsInAFullProjectOnlyWhileThatIsListedAsCounting` |
| `ASlowRequestOverwritesNothingWithinItsGrace` | `ASlowRequestOverwritesNothing` |
| `ASlowRequestPassesOnTheStampsThatItMet` | `ASlowRequestTakesAwayNoNewerStamp` |
| `ARequestThatIsAlwaysHeldBrieflyGetsThroughAtItsSecondTry` | `ARequestThatIsHeldBetweenTwoRefusalsUndoesNeither`. The grace that let it through has gone |
| `PruningNeitherLosesNorRefusesAKey` | `PruningNeitherLosesNorStarvesAKey`, which is weaker: see ORDER2 |
| `AnUntracedUnlockWaitsForWriteBacksOnOldLinux` | `AnUnprivilegedUnlockWaitsForWriteBacksOnOldLinux`, the same steps with fewer rights |
| `LastClosesStartFewProcessesOnOldLinux` | `LastClosesTakeFewThreadsOnOldLinux` |
| `AStatLeavesNoProcessInTheMount` | `AMountThatIsKilledInItsOwnLookupEnds` |
| `AMountBehindASlowLinkGetsItsTurn` | `AWriteBehindASlowLinkEnds`, which accepts a time-out |
| `AMoveIntoTheTrashBehindASlowLinkEnds` | `AMoveIntoTheTrashBehindASlowLinkIsMade` |
| `BatchDeleteDoesNotIgnoreAnEmptyETag` | A case of `AChangeWithAnEmptyOrMalformedConditionIsRefused` |

## A test that CI does not run had gone bad

`LocksExcludeEachOtherBehindABalancer` needs `-long`. It passed at b52cb85, and now failed in its control.
Its stand-in client labelled its owners as Linux does, but drew its xids at random. Front-ends now [tell Linux machines apart by their xids](../bugs/edge8-one-name-behind-a-balancer.md), so its UNLOCK passed for a stranger's.
It now has another label. It passed 3 of 3 runs, and still fails if the balancer sends no PROXY header. A second model checked the change.

## Code that is written twice, and stays

| What | Why |
|---|---|
| Numbers of procedures and types in `nfs` and `nfsclient`, and escaping in `sigv4` and `s3client` | The clients check the servers. With one copy, a change to the wire would pass every test |
| Calls and loops that recur in `test/faults` | Those tests are changed only with a second check, which this did not seem worth |
| Eight lines in `MayPut` and the start of an upload, and seven in the two calls on ACLs | Not done |
| Pools in `mount/memory` and `fs/admit`, beside `bufpool` | Each also keeps a bound of its own. Merging them was not tried |
