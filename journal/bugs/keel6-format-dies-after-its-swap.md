# KEEL6: a format that died just after it took effect could be neither used nor run again

**How it showed.** `shoal format` was killed before it gave any drive an owner. A second run said that there was a cluster, and status that there was none. The tester of the fix found it.

**Cause.** Since the fix for [RUN1](run1-paused-format.md), the first signpost is written with no owner, and such a drive was taken for a misplaced one.

**Fix.** That signpost is followed. The seeds must include its enclosure, until the first front-end has written the others.

**Test.** `internal/cluster`: `AFormatThatDiesLeavesAClusterOrCanBeRunAgain`.

**Cost.** None.
