# RUN5: after a restore of one file of a removed tree, that of the tree brought back what had been deleted earlier

Found by the second tester of the operator's tools.

**Cause.** A restore knows a tree's instant from its directories in the trash. The first restore had taken those out.

**Fix.** A directory of such a tree that comes back only because something below needs it keeps the flags of [one that was put back](tree2-restore-of-a-tree-put-back-in-part.md).

**Test.** `test/projects`: `ATreeIsRestoredAsItWasAfterAPartOfItHasBeen`.

**Cost.** Each lookup or change in such a directory reads those above it. No format has changed.
