# GROUP3: with the hosts full and one drive lost, a few acked keys still could not be read

**How it showed.** The reproducer of [DATA3](core3-reads-without-room.md) failed in about one run of three, and `AFullHostDoesNotStopReads` in one of ten. The tester of the fix found it.

**Cause.** A search that meets a frozen leaf finishes its merge. That is a write to the left neighbour, which waited for room for ever.

**Fix.** If the neighbour is read-only, or might have to be split, a reader uses the frozen node itself. It likewise passes a dead pointer in a parent that is read-only. No merge begins into a read-only node.

A [claim](group2-claims-without-room.md) whose anchor is in such a frozen leaf has been aborted by the freeze.

**Test.** `internal/tree`: `AReaderPassesAMergeThatHasNoRoom`.

**Cost.** None.
