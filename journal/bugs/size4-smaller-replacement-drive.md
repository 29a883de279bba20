# SIZE4, OPS7: a replacement that was smaller than the failed drive was never rebuilt

**How it showed.** Status stayed degraded for good, with room to spare everywhere. The review of 7fcd523 found it twice.

**Cause.** A strip beyond the new drive's end counted as merely lacking its contents. So it was mended in place, where the drive refuses every Op.

**Fix.** It counts as lost, and so moves to another zone.

**Test.** `test/restart`: `ASmallerReplacementDriveIsRebuilt`.

**Cost.** None.
