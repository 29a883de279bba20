# FS17: a paused removal deleted a file that had been put back and written since

**How it showed.** One front-end was paused while it took a tree apart. Another put the rest back, and a user wrote to a file there. The first woke, and deleted it. The review of 7fcd523 found it in simulation.

**Cause.** Each delete only watched the top, and to put a tree back changes none of its entries.

**Fix.** Those deletes [claim their records](known4-change-below-a-renamed-directory.md).

**Test.** `test/projects`: `APausedRemovalLeavesATreeThatWasPutBackAlone`.

**Cost.** One more read and one more swap for each name, in the background. Not measured.
