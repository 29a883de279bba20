# OPS12: an interrupted `shoal replace` could not be run again

**How it showed.** Interrupted while it spread metadata, and run again as it advised, it said that the enclosure had no new drive. The review of 7fcd523 found it.

**Cause.** A second run knows of the first only by the old drive's draining, which began after the growth had ended.

**Fix.** The drain begins as soon as the new drive is in the map. If the command ends between those two changes, as when the second is declined, the next run's refusal names `shoal drain`, which finishes the job.

**Test.** `TestAnInterruptedReplaceCanBeRunAgain` in `test/faults/operator`.

**Cost.** `replace` ends when the old hardware is empty. Metadata may still be spreading to the new then.
