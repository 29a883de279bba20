# BILGE8: DeleteObjects left directories that single DELETEs remove

Seen by a tester of S3, and shown in virtual time.

**How it showed.** NFS had made `a/b`. One batch named `a/b/f`, `a/b/` and `a/`. All were said to be deleted, but NFS still showed `a`.

**Cause.** A directory that is not implied goes only by the delete of its own key. A batch pruned all its directories at once, so `a` was tried while it still held `b`.

**Fix.** A batch first prunes what its keys implied, and then the directories that it names, the deepest first.

**Test.** `internal/fs`: `ABatchRemovesNestedDirectoriesThatItNames`.

**Cost.** A batch takes one more round of prunings for each depth at which it names a directory.
