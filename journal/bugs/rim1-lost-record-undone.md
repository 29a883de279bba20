# RIM1: a replay that gave up a record tore pages that were whole

**How it showed.** The tester of [DRIVE1's second fix](drive1-bad-sector-in-the-log.md) killed the enclosures after 65 small PUTs, so every `shoal.fast` had every acked byte.
One sector of the log was then unreadable on each of a page's three drives, for 45 s. All 25 objects that were checked were lost for good. On 4766841 the drives wait, and nothing is lost.
Two such sectors and a dead drive did the same.

**Cause.** The replay laid the earlier records over a Fast that had the lost one already. The later records then gave the page its newest header, over bytes that were old.

**Fix.** The whole log is read before any of it is applied. If Fast already has a record from after the gap, it has kept its page cache or has been written back since, and the replay begins after the gap.
That is evidence, not proof: a power cut may have come in the middle of a write-back. The drive is verified as a whole either way.

**Test.** `internal/enclosure`: `TestALostRecordThatFastHasAlreadyIsNotUndone`.

**Cost.** Each opening reads the log twice, the second time from the page cache; not measured.

## The second fix

**What was left.** If Fast had no later record, the earlier ones were applied, and could undo the lost one. After a power cut the lost record might be nowhere else on the drive. And it was given up after 20 s, even if its sector read again later.
Nothing on the drive could say which bytes were right, so no better guess would do. The record itself had to survive.

**Fix.**
- A block of parity follows each record, in the same write (`enclosure/parity.go`). So any one bad block costs nothing, and the drive opens at once, with its epoch.
- A bad block just beyond the log's end is known for that, since no parity follows it.
- A record with two bad blocks is waited for without end, as on 4766841. The cluster meanwhile rebuilds the drive elsewhere. Only an operator gives such a record up, by making a file `shoal.skip-unreadable`. The first fix [has been taken out](probe1-write-back-that-had-only-begun.md).

A parity block is also a valid record with no patches, so an earlier build can replay the log. That was tried in both directions with 7fcd523, 4766841 and 1d64709.

**Tests.** `internal/enclosure`: `TestABlockOfTheLogThatStaysBadCostsNothing`, `TestALostLastRecordThatFastHasAlreadyIsNotUndone`, `TestARecordWithTwoBadBlocksIsWaitedFor` and `TestARecordThatAnOperatorGivesUpCostsNoOther`.

**Cost.** Each commit writes 4 KiB more, which doubles a small one, and so its share of checkpoints and of the log's wear. On a busy machine, the time of a commit did not change by more than the noise.
A drive with two bad blocks in one record, or at the log's end and within 2 MiB of it, counts as a lost drive until an operator acts. So does one with a single bad block in a log that an earlier build wrote.
