# JUDGE1: an enclosure that was well again stayed avoided

**Found by** [the audit of the features](../runs/audit-of-the-features.md#after-the-fix-of-mire2), in `TestTheJudgeOfFlappingEnclosuresLosesNothing`.

**How it showed.** An idle, healthy enclosure failed a trial now and then, which began its hold-down anew. Meanwhile no other could be avoided, however slow.

**Cause.** The stopwatch charged a whole tick of 25 ms to whichever round was under way. Rounds that took 18 ms in all were charged 75, which is the limit.

**Fix.** A tick charges no more than the time since its round began. CI had refused this once, because it moved a seed into [MIRE1](mire1-slow-enclosure-after-a-power-cut.md).

**Test.** `TestATickChargesNoTimeFromBeforeItsRound`.

**What is left.** An enclosure that has relapsed often keeps the one avoided place for its hold-down, of up to ten minutes, even if another is slower. That is LOG12.
Letting them change places would mend it, but enclosures that take turns would then [waste space](sparse1-enclosures-that-come-and-go.md) with no brake. It was not tried.
