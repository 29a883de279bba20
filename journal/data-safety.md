# Keeping data safe from sleepers, old disks and its own upkeep

## Generations are unique, not rising

The plan was a counter beside each bitmap, and a word on the drive that may only be raised. Two things spoke against it, so it was
never built. A word that rots upwards shuts out the rightful owner, so "higher" cannot be believed without asking the tree. And a
claim has to read the counter to put it in the segment's record, so all claims in a chunk conflict, not just those on one zone.

Instead a generation is (session, serial number), and the word moves by: read it, see in the tree that the claim stands, CAS from
what was read. Rot, blank drives and old copies need no case of their own. It costs one more read of the tree for each segment,
ahead of need. Fencing is the same move, to a second word of the same claim, and needs no transaction.

## Each rule, and the test that fails without it

Each rule was removed in turn, and `go test ./internal/stripe` run.

| Rule | Removed by | Noticed by |
|---|---|---|
| † Free only after every publish is decided | `Written` holds nothing | `TestASegmentIsNotFreedWhileAPublishIsUndecided` |
| † or after the owner is evicted | adopting any open segment | the same |
| † on every drive | no `Seal` | `TestAnOwnerIsEvictedOnEveryDriveBeforeItsSegmentIsJudged` |
| † Rebuild first fences | mending under the owner's word | `TestRebuildFencesAnOpenSegment` |
| † A restarted drive has forgotten claims | following the map to a new incarnation | `TestAnOldCopyOfADriveRevivesNoClaim` |
| and may have forgotten rows | no strip is suspect | `TestRedundancyReturnsByItself` |
| Writes compare the generation | plain writes | `TestALateWriteDoesNotLandInAReusedZone` |
| Checksums are bound to their place | a seed of 0 | `TestABlockIsGoodOnlyInItsOwnPlace` |
| Keep a lost strip while live rows lack it | completing the move anyway | `TestTooManyLossesDestroyNothing` |
| Settle an evicted owner's back-references | `Scan` for `Settle` | `TestAHalfWrittenBackReferenceDoesNotOutliveItsSegment` |

The fifth went unnoticed at first: the drive's own guard, and then a rebuild's new word, stopped the test's write before the rule could.

## What random faults found

`go test ./internal/stripe -run RandomFaults -seeds N`. A seed fixes the faults but not the order of goroutines.

- **Back-references outlived their segment** (1 of 200 seeds). A read passes over a CAS that has reached only its first member, so
  an evicted owner's last back-reference could appear after the others were dropped. "Evicted on every drive" is not enough: what it
  began must also be settled. `Index.Live` has the same duty.
- **A write never returned** (2 of 300). Its stripe failed after the session had ended, and went back to a queue that nobody served.
- **A segment never healed** (1 of 300). Rebuilding rightly would not pass a torn stripe in an open segment, and each failure put off
  all work on that segment, including the adoption that would have closed it. Failures now put off only the task that failed.
- Three of the first 200 lost metadata, because the test's front-ends did not rebuild cells between rounds of faults, and so went over
  the budget. They do now.

After these, 600 seeds pass.
