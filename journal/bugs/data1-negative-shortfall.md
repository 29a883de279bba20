# DATA1: after an enclosure had been slow, a front-end never stored a large write again

**How it showed.** The review of 7fcd523 ran one of 24 simulated enclosures at a third of its speed during a checkpoint. Later, every write of 64 KiB or more waited for good.

**Cause.** When a rest ends, the segments that were set aside count as usable again, and may be more than `maxOpenSegments`. `shortfall` was then negative.
A claim of a negative count picks nothing, which looks like a lost race, and `claim` tried again for ever.

**Fix.** `shortfall` is never below 0. `claim` also gives up after 64 lost races, so that its caller looks at the map and at its needs afresh.

**Test.** `TestWritesGoOnAfterTooManySegmentsWereOpen`, in `internal/stripe`.

**Cost.** None.
