# OPS5: `drain` said that hardware could go while metadata had only two copies

**How it showed.** An enclosure was silent for 2 s while it was drained. The command ended, and the enclosure was unplugged. Two drives then failed, and pages were lost. The review of 7fcd523 found it.

**Cause.** The silence replaced its members by blank heirs. The drain counted only members, and so neither the copies that were kept on the enclosure nor the heirs that were still empty.

**Fix.** The map refuses to remove a drive on which a group keeps a copy (`Map.Backs`). The command also waits until each group that had a copy there has three filled members.

**Test.** `test/restart`: `DrainedHardwareIsNotNeeded`.

**Cost.** A drain lasts until those rebuilds have ended. Without the feature `absent-members` it waits for every rebuild of metadata. No change of format.
