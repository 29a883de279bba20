# RUN1: a paused or second `format` destroyed the map

**How it showed.** One `shoal format` was paused, and another made the cluster. The first woke, and no copy of the map could be read. Two that were started at once often left no map either. The second tester of the operator's tools found it.

**Cause.** The first map was written with a plain write that named no owner, so that a format which was cut short could be run again.

**Fix.** A format first takes a turn: it swaps a random token into one drive, over that of any earlier format. It replaces a witness's header by a swap, and only if it still has the turn, and that drive
has no signpost, after it has read the header. It takes effect by swapping its token for the signpost. So of two formats only one succeeds, and one that was cut short can still be run again.

**Test.** `internal/cluster`: `OfTwoFormatsOneMakesTheClusterWhereverTheFirstIsPaused`.

**Cost.** A few round trips. No change of format: the token reads as no signpost.
