# LOG23: on starved hosts, healthy enclosures can be avoided

**Found by** the review of 613619b0. It was seen in [the runs at size](../runs/at-size.md).

**Cause.** Each host stalls at times of its own, so a trial can find one far slower than the others.

**Fix.** One trial no longer decides. A suspect must [keep failing for 8 s](../design/a-still-map.md#the-judge), in trials that are long enough to tell a third of the time lost from nine tenths.

**Test.** `TestNoEnclosureIsAvoidedWhenAllStallAtRandom`, which was the marked one.
