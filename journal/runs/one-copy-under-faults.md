# Lookups from one copy, under faults

*2027-01-10.* Somebody who did not write [the change](../design/one-copy-lookups.md) read it against its six rules, and ran it on real processes. No answer was old, and nothing was lost.

## Found

**An enclosure that died with no members counted against two later failures.** One that is avoided as slow, or drained, is such. Its death changes no group, so nobody fenced the maps that had it.
Two failures on any later day then made three that were open, and all waited, though status had allowed them. The first session now looks every 5 s for a silent drive that is not fenced, and passes an epoch to record it.
The test is `AnEnclosureThatDiedEmptyDoesNotCountAgainstTwoLaterFailures`. To fence in the proposal that silences the drive was not tried: it would hold up the replacement.

**Three enclosures that die at once stop everything, and not just a share.** This is the design's stated cost, and it stays. Of 12 enclosures with a drive each, and 24 empty files in as many directories:

| Files that can be looked up and extended | 25d8cf4e | Now |
|---|---|---|
| Three enclosures killed | 24 | **0** |
| ...and `shoal drain` of all three | 24; it ends in 1.5 s | **0; it waits** |
| ...or `shoal declare-lost` of one | 24 | 24 |
| A power cut, after which three are missing; then one is declared lost; then all | 0; 0; 24 | The same |
| Six killed, `shoal recover`, and all declared lost | 24 can be read | The same |
| Each of four enclosures killed in turn; of three | All four times; once | The same |

## Tried, with nothing found

| | |
|---|---|
| A front-end is left with one to four of eight enclosures, while the others replace one or two of those. It is asked for each file as soon as a change has been acked | No old answer after 1,245 acks. A build that skips the roll call gave 328 |
| Twelve faults under load: such splits, frozen and stuttering front-ends and enclosures, three frozen at once, and old disks | 34,491 operations, linearizable |
| `shoal upgrade` while enclosures and servers of 25d8cf4e remain, and then old servers before new enclosures and the reverse | 5,832 operations, linearizable. No lookup believed one copy while all were old |
| `quiet:u,u:L,L:0:3`, the scenario of LOSTWRITE1 that only `-deep` now runs | It passes |

One round of the first is kept, as `AFrontendLeftWithReplacedCopiesAnswersNothingOld`. It caught the build without a roll call in two runs of four, since placement is random.

Not tried: lost writes on real processes, native mounts, and snapshots under these faults. Their reads were only checked in the code.
An enclosure whose machine is put back to an earlier state, memory and all, keeps its incarnations, and so defeats rules 2 and 6.
