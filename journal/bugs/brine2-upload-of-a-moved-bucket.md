# BRINE2: the runbook's abort failed for an upload whose bucket had been moved

**How it showed.** An upload was open in `/run1`, which was then moved to `/archive/run1` over NFS. More than two drives lost its stripes. `shoal fsck` named it under the new path, the abort that the runbook gives got 404, and status still said `DATA_DAMAGED`. The tester of the fix for [HELM4](helm4-damaged-part-has-no-name.md) found it.

**Cause.** An upload belongs to its bucket's inode, and no S3 name leads to a directory that is not at the top. The 404 is right; the runbook lacked a step.

**Fix.** The runbook says to move the directory back to the top first. The abort then works, and status is healthy. No code has changed.

**Test.** `test/restart`: `TheRunbookClearsADamagedUploadWhoseBucketWasMoved`. It takes those steps, shows that the abort fails without the move, and fails if the runbook lacks it.
