# JUDGE1: an enclosure that was well again stayed avoided

**Found by** [the audit of the features](../runs/audit-of-the-features.md#after-the-fix-of-mire2), in `TestTheJudgeOfFlappingEnclosuresLosesNothing`.

**How it showed.** An idle, healthy enclosure failed a trial now and then, which began its hold-down anew. Meanwhile no other could be avoided, however slow.

**Cause.** The stopwatch charged a whole tick of 25 ms to whichever round was under way. Rounds that took 18 ms in all were charged 75, which is the limit.

**Fix.** A tick charges no more than the time since its round began. CI had refused this once, because it moved a seed into [MIRE1](mire1-slow-enclosure-after-a-power-cut.md).

The stopwatch has since gone, and its test with it.

## LOG12

An enclosure that had relapsed often kept the one avoided place for its hold-down, even if it was well and another was slow.
Letting them change places seemed to need a brake, since enclosures that take turns [waste space](sparse1-enclosures-that-come-and-go.md) and move metadata.

**Fix.** They change places if one keeps passing trials while the other fails them. That must last as long as the newcomer's own next hold-down, which doubles each time.

**Tests.** `TestASlowEnclosureTakesThePlaceOfOneThatIsWellAgain`, which was the marked one, and `TestEnclosuresThatTakeTurnsToBeSlowChangePlacesEverMoreSeldom`.
