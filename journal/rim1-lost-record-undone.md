# RIM1: a replay that gave up a record tore pages that were whole

**How it showed.** The tester of [DRIVE1's second fix](drive1-bad-sector-in-the-log.md) killed the enclosures after 65 small PUTs, so every `shoal.fast` had every acked byte.
One sector of the log was then unreadable on each of a page's three drives, for 45 s. All 25 objects that were checked were lost for good. On 4766841 the drives wait, and nothing is lost.
Two such sectors and a dead drive did the same.

**Cause.** The replay laid the earlier records over a Fast that had the lost one already. The later records then gave the page its newest header, over bytes that were old.

**Fix.** The whole log is read before any of it is applied. If Fast already has a record from after the gap, it has kept its page cache or has been written back since, and the replay begins after the gap.
That is evidence, not proof: a power cut may have come in the middle of a write-back. The drive is verified as a whole either way.

**Test.** `internal/enclosure`: `TestALostRecordThatFastHasAlreadyIsNotUndone`.

**Cost.** Each opening reads the log twice, the second time from the page cache; not measured.

**Still open.** If Fast has no later record, the earlier ones are applied, and may undo the lost one. Bytes that differ from theirs may be older or newer, and nothing on the drive says which.
After a power cut, the lost record may be nowhere else on the drive. `TestALostLastRecordThatFastHasAlreadyIsNotUndone` is marked as expected to fail.
Records that also named the places which the one before had written would settle the first case. That changes the format, and has not been tried.
Waiting without end, as before, would put the whole drive out of reach for one sector.
