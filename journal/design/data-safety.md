# Keeping data safe from paused front-ends, old disks and its own upkeep

*2027-01-04. In force.* Every write to a zone compares a generation that is never used twice, so a writer that has lost the zone writes nothing.
A segment is freed only when nothing that its owner began can still come to point into it.

**Commits.** 71e2229 has the generations, 0c9e374 the upkeep, and b423473 the random faults. ecb0a11 and dc59da1 mend what those found. The rising counter was never built.

A *zone* is the unit in which a drive's space is allocated. A *segment* is a set of zones on different drives, to which one session, its owner, appends. The owner *publishes*
data by pointing a file's extent at it. A *back-reference* leads from the segment to that extent, so that upkeep can tell which data is live.

## Generations are unique, not rising

A front-end may pause, lose its zone to a new segment, and then resume a write. To stop that write, each zone has a word on its drive, which every write compares.

The plan was to keep a counter beside each bitmap of free zones, and to let the word on the drive only rise. We never built it, for two reasons.
A word that rots to a higher value would shut out the rightful owner, so a higher value cannot be believed without asking the tree. And a
claim would have to read the counter, to put it in the segment's record. So all claims in one bitmap record would conflict, and not just those on one zone.

Instead, a generation is a session and a serial number. A writer sets the word in three steps:

1. It reads the word.
2. It checks in the tree that its claim still stands.
3. It swaps the word from the value that it read.

The word is only compared, never believed, so rot, blank drives and old copies need no special case. This costs one more read of the tree for each segment, which is
made before the segment is needed. A rebuild fences out the owner by the same three steps, with a second value that belongs to the same claim. So fencing needs no transaction.

## Each rule, and the test that fails without it

We removed each rule in turn, and ran `go test ./internal/stripe`. A † marks a rule of [the starting design](starting-design.md#6-data).

| Rule | How it was removed | The test that failed |
|---|---|---|
| † A segment is freed only after every publish into it is decided | `Written` did not hold the segment | `TestASegmentIsNotFreedWhileAPublishIsUndecided` |
| † Otherwise, only after its owner is evicted | Upkeep adopted any open segment | The same |
| † The eviction must have reached every drive | `Seal` was not called | `TestAnOwnerIsEvictedOnEveryDriveBeforeItsSegmentIsJudged` |
| † A rebuild first fences out the owner | It wrote under the owner's generation | `TestRebuildFencesAnOpenSegment` |
| † A restarted drive may have forgotten claims | A write followed the map to the drive's new incarnation | `TestAnOldCopyOfADriveRevivesNoClaim` |
| It may also have forgotten data | No strip was treated as suspect | `TestRedundancyReturnsByItself` |
| Writes compare the generation | They were plain writes | `TestALateWriteDoesNotLandInAReusedZone` |
| A checksum is bound to its block's place | Its seed was 0 everywhere | `TestABlockIsGoodOnlyInItsOwnPlace` |
| A lost strip stays in the record until all its live rows are rebuilt | The move to the new drive was completed anyway | `TestTooManyLossesDestroyNothing` |
| An evicted owner's back-references are settled before they are judged | `Scan` was called in place of `Settle` | `TestAHalfWrittenBackReferenceDoesNotOutliveItsSegment` |

At first no test noticed the removal of the fifth rule. The test's write was stopped before that rule was needed: first by the drive's own guard, and then by a rebuild's new generation.

## What random faults found

These came from `go test ./internal/stripe -run RandomFaults -seeds N`. A seed fixes the faults but not the order of goroutines.

- **Back-references outlived their segment** (1 of 200 seeds). A read [ignores a CAS](cells.md) that has reached only one of a page's three copies. So
  an evicted owner's last back-reference could appear after the others had been dropped. It is not enough that the owner is evicted on every drive: each CAS that it
  began must also be forced to an outcome. `Index.Live` must do the same.
- **A write never returned** (2 of 300). Its stripe failed after the session had ended, and went back to a queue that nobody served.
- **A segment never healed** (1 of 300). The rebuild rightly stopped at a half-written stripe in an open segment. But each failure postponed
  all work on that segment, including the adoption that would have closed it. A failure now postpones only the task that failed.
- **Three of the first 200 seeds lost metadata,** by the test's own fault. Its front-ends did not rebuild cells between rounds of faults, so the losses added up
  to more than Shoal promises to survive. They now rebuild.

After these, 600 seeds pass.
