# OPS12: an interrupted `shoal replace` could not be run again

**How it showed.** Interrupted while it spread metadata, and run again as it advised, it said that the enclosure had no new drive. The review of 7fcd523 found it.

**Cause.** A second run knows of the first only by the old drive's draining, which began after the growth had ended.

**Fix.** The growth and the drain are one change of the map, with one question. A first fix made them one after the other, and its tester interrupted it between the two.

**Test.** `TestAnInterruptedReplaceCanBeRunAgain` in `test/faults/operator`.

**Cost.** `replace` ends when the old hardware is empty. Metadata may still be spreading to the new then.
