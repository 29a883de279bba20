# Versions of records

**The problem.** A snapshot needs each record's value at [its cut](cuts.md). Writers must not pay a round trip for that, and a cluster with no snapshot must pay nothing.

| Where the old value goes | Verdict |
|---|---|
| Into a copy of the page | The writer would first claim a cell. And parents are only hints, so there is no root that could be frozen |
| Under a key in a range of its own | Every first change after a cut would span two leaves |
| Under the record's own key and a suffix, in the same swap | Chosen: see `internal/txn/version.go` |

Only the last was built. With no cut, nothing is stored differently, and `test/costs` passes unchanged.

## A reader aborts nobody

The first design had a reader abort a transaction whose intent it met. That is not needed. Once the anchor's leaf is final for the cut, a transaction from before has committed or never will.
One from after has already left its version. So the reader passes both, in two reads at most.

## A hint can be final

A leaf that was settled after the cut says all that it ever will about it. So a second read takes no round trip. The exception is a change that is made in place, as when the cleaner moves bytes.
A hint would miss that for ever, so a reader that finds its bytes gone asks again with `Afresh`.

## Fences between a record and its version

Existing trees have them, between a chunk and its receipts. The commit then moves the fence, by a merge, and tries again.

That alone can go round in circles. The leaf has no room for the version, its split picks the same fence, and the writer merges the halves again. So a split never parts two such records that are both waiting for room.
Without that rule, the seeded test below never ends.

A reader must not take versions from a leaf that is older than the record's. It tells such a fence by its last bytes alone. One in 256 other fences looks the same, and costs one more read.

## Each rule was removed in turn

`EverySnapshotIsAPrefixOfEveryChainAndNeverChanges` runs chains of changes through all sessions, with pauses, kills, lost messages, and drives that are emptied or rolled back.

| Without | What failed |
|---|---|
| Asking the witnesses while a cut is announced | The chains, and `AChangeThatBeginsAfterACutIsNotInIt` |
| Starting again after a cut, in a swap or in a claim's decision | The chains, and `ATransactionThatIsPausedAcrossACutLiesOnOneSideOfIt` |
| Settling the leaves, or only the anchor's; looking whether an intent is still there | The same two |
| Making a version | Seven tests |
| Moving a fence | The tests hang |
| Reading the record's leaf before its versions' | Only `AVersionBeyondAFenceIsFound` |
| Reading both again after clearing an intent | Only `AValueThatBecomesAVersionDuringASurveyIsFound`, which was written because nothing had |
| Taking a version for absent in a live read | The chains, and the paused transaction |
| Changes in place | `OnlyTheFirstVisibleChangeAfterACutMakesAVersion` |

**A slip that the chains found.** A range that ended among a record's versions was extended by appending bytes to its end. That does not reach the older versions, so they read as absent.
