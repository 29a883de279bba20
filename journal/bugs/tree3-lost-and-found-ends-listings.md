# TREE3: a project's `lost+found` made every listing of its bucket fail

Found by the tester of the fix.

**How it showed.** Every key but root's got `403`.

**Cause.** [FS18's fix](fs18-leftovers-outside-the-quota.md) makes a directory that only root can enter, and a listing fails at such a directory.

**Fix.** It has a flag, which needs no feature, and a listing that may not enter it passes over it.

**Test.** `TestLeftoversStayUnderTheirQuota`, in `test/projects`.
