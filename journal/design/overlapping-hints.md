# Hints that overlap

*2027-01-05. In force.* When a transaction would use a cached copy of a leaf whose range of keys overlaps that of a leaf which it already holds,
it reads the leaf from the drives instead. And all the records that it finds absent must be shown to have been absent at one instant.

Those cached copies are called *hints*, and they have different ages. After a split or a merge, two of them can cover the same keys.
That hung a request. Reviewing the fix then showed six ways in which the checks at a transaction's commit could pass wrongly.

Commits: 206ff13 ended the hang. 5268548, b161c0a, 89d8d69 and 0dcf10f mended the checks, and 4bd8d6e added the last test below.
The other options were not built.

## How we knew

`TestTrainingCycleOnProcesses/nfs` failed once in CI, and its message was cut off. Only its time was left: 21 s, beside 12 s for S3.
NFS is usually the quicker, so about 10 s were unexplained, and 10 s is the client's time-out. That suggested one unanswered request, and not a noisy counter.
It failed again in 1 of 38 runs. Two front-ends had each spent 10 s in the lookup of one name, which a third then answered at once.

A front-end that printed each step of a lookup's eighth attempt caught it, again in 1 of 38 runs:

1. The transaction holds the directory's leaf, freshly read, and peeks at the entry in it. To peek is to read a record from a hint, with no check at the commit.
2. It peeks at the entry's inode. The hint for that is from before a split, and still claims the directory's keys. It displaces the fresh leaf.
3. The entry now seems not to be there. The directory seems missing too, so its leaf is read again, which displaces the old hint.
4. The commit finds that the entry is there after all, and starts again. It renews the leaves that the transaction holds, and the old hint is not among them.

Any other request that read the old hint's leaf would have ended the loop. So it showed only on a front-end with little else to do.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| After a few attempts, renew every leaf that was peeked at | It ends the loop, but only after wasted attempts, and each peek must be recorded |
| Keep both leaves, and prefer the one that was read later | Every user of the held leaves would have to allow for overlap |
| **Read a leaf whose hint overlaps one that is held** | An overlap proves that one of the two is out of date, so the trip is seldom wasted. `test/costs` keeps its limits |

## What reading the cure found

Each cure was read by somebody who had not written it.
Between them, they found these older faults in `Tx.confirm`. Each was shown in package `txn`, and none through NFS or S3.

`Tx.confirm` checks that the records which a transaction read or watched still have the values that it saw. A record that is absent both
times is the hard case, because it may have been created and deleted in between. A first pass lists such records as *doubted*, and a second
pass checks the others again.

| Fault | Cure | Test |
|---|---|---|
| Fetching the leaf for one check displaced the leaf for another, after it had been decided which leaves to read again. That other check was then made against a hint: a read returned an overwritten value, and a write committed although its watch was false | Hold every check's leaf first | `ACheckIsNeverJudgedByAHint` |
| By an old hint, two records seemed to share a leaf, and one read of a leaf is always consistent. The leaf's split was noticed only after the first was checked, so a record that moved between them was found in neither place | Look for the split before any check | `ARecordMayDodgeUnderAHintFromBeforeASplit` |
| A leaf that was read for one check had taken in another check's record by a merge, between two watches of that record. The two watches saw different values | A leaf that has been read afresh is used for all the checks in its range | `TheWatchesOfOneRecordSeeOneValueAcrossAMerge` |
| The second pass accepted any absences that shared a leaf, even if a merge had only just brought them together | It checks only the records that the first pass did not doubt, and fails if it comes to doubt any itself | `TwoAbsencesAreNotJoinedByAMerge` |
| A record that had an intent on it, and was found absent by looking up that intent's transaction, was taken to have been absent at the instant when its leaf was read | Such an absence is doubted separately from the others in its leaf | `ARecordMayDodgeBehindAnIntent` |
| The same, in an unchanged leaf, if the intent committed after the leaf was read | Only a commit that was known before the read counts as before it | `ARecordMayDodgeBehindAnIntentInAnUnchangedLeaf` |

The last three are one rule. An absence that may have come and gone is known at one instant only. So all such absences must share that instant, and
everything else must be shown to hold from before it until after it.

## Wrong guesses

- We first took the failure for a counter that varied with the scheduler, and were about to move it to a benchmark. That alone would have hidden the bug,
  because a client's failover makes the round end all the same.
- To make it commoner, we sent all lookups to the four oldest front-ends. It then showed in 0 of 40 runs, probably because the lookups renewed each other's hints.
- Two cures made something else worse. b161c0a widened the hole about merges. 89d8d69 made a reader start again for as long as a stopped writer's intent
  lay in a busy leaf: `AReaderOfAbsentRecordsDoesNotWaitForAStoppedWriter`. Stating the rule first would have saved both rounds.
- The simulation had found none of these, probably because its trees are small and their hints young.

## What is left

`StaleHintsNeitherMisleadNorHoldUp` splits and merges leaves under hints of all ages. It finds the hang in 5 of 12 seeds, but none of the wrong answers was found by it.
In each attempt, a reader learns that about two more transactions have committed.
So if 16 stopped writers have each left the intent of a committed delete, reading those 16 records takes 9 attempts.
`confirm` has more cases than a reader can keep in mind, and deserves a model check like [that of cells](cell-model.md).

## A test that needs no scenario

Each of those faults was found by reading. `TestAReaderSeesOneStateWhateverHappensBetweenItsReads` now pauses a reader between its reads of pages, while an adversary
moves records, stages and decides transactions, and splits and merges leaves. It writes every state down, and the reader's answer must be one of them.
Of its twelve seeds, ten fail at 206ff13, eight at 5268548 and nine at b161c0a. None fails at 89d8d69, whose fault needs a rarer order of events, so the scenarios stay.
