# REEF1, REEF2: what a restore needed, but had not chosen, still expired

Found by the tester of the fix for [HELM2](helm2-restore-meets-expiry.md), of which they are what was left, on real processes.

**How it showed.** A restore was interrupted, and run again after the trash's period. With `--before` it succeeded with 5 of 300 files (REEF1).
For a tree whose files had lost their last names elsewhere, it failed with 193 of 300 (REEF2).

**Cause.** The plan kept only what had been chosen. The directories above that expired, and so did the files that its hard links stand for.

**Fix.** The plan lists those too, with the time 0. No build takes that for a choice, so the format is the same.

**Test.** `test/projects`: `WhatARestoreNeedsDoesNotExpire`.

**Cost.** Up to about 20 bytes of the plan for each.
If `--trash` has been shortened meanwhile, a restore that was run again could say that some of the tree may be missing when none was. That went with [BILGE1](bilge1-restore-after-a-longer-period.md).
