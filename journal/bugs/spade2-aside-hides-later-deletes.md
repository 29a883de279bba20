# SPADE2: once a tree had come back aside, a restore of its path passed over all later deletes

Found by the tester of [the fix for TREE2](tree2-restore-of-a-tree-put-back-in-part.md), which had caused it.

**Cause.** That restore looked only at what had gone with the tree.

**Fix.** It also takes what has been deleted at that path since, and the later of two versions wins. If a live file of the old tree takes such a name first, the restore says that it has skipped it.

**Test.** `test/projects`: `ARestoreOfATreeThatWasPutBackAsidePrefersWhatWasDeletedLater`.

**Cost.** None.
