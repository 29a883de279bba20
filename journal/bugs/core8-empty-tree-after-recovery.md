# CORE8: after `shoal recover`, a front-end planted an empty tree over the real one

**How it showed.** All three drives of the root's group were blank at a recovery. When an old drive was put back, the namespace was empty, with no error. The review of 7fcd523 found it.

**Cause.** The recovered map had three Wiped members, but did not say that the group was lost until the first plan. Until then they read as a page that was never written.
The root that was planted there outranked the real one.

**Fix.** A recovery judges every group, as a plan does.

**Test.** `test/restart`: `AnOldDriveBringsTheFilesBackAfterARecovery`.

**Cost.** None.
