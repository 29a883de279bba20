# HELM2: a restore that met the end of the trash's period lost the rest of its tree, and succeeded

Found by a tester of the operator's tools, on real processes.

**How it showed.** A tree of 30,000 files was restored 1.5 s before it was to expire. 17,559 came back, and the command exited 0. So did one that had been interrupted, and was run again after the period.

**Cause.** The sweep did not look at the plans of restores, and a restore passed over whatever had gone.

**Fix.** The sweep leaves what any plan has chosen. It searches the plans where they lie, after it has found an item due.
If a tree expires between the listing and the plan, or is emptied during the restore, the rest comes back and the command fails.

**Tests.** `test/projects`: `WhatARestoreHasChosenDoesNotExpire`, `ARestoreSaysIfItsTreeExpiresBeforeItHasChosen` and `ARestoreSaysIfSomeOfItsTreeHasGoneMeanwhile`.

**Cost.** One more read for each leaf that has expired trash, and a few for each plan. A restore that is never finished keeps its items for 30 days, unless `shoal trash empty` is run.
Plans need the feature `exact-restores`, and front-ends of earlier builds do not heed them. Until [SKIFF3](skiff3-chosen-files-lose-their-path.md), a restore that was run again did not say what `trash empty` had taken in between.
