# PLUG4: with `dir-cache`, `truncate` by a path emptied a file in a renamed directory, if any program had that open. It was a gap in the fix of WEEK2

**Found by** the tester of the clients.

**Cause.** `chmod` and `fchmod` send the same request, and only the first is repeated after ESTALE. So the mount checked no path for a file that was open.

**Fix.** It looks which system call that is. The path to the source of a `link` is checked too.

**Test.** `AnOpenFileIsNotChangedByAPathThatNowLeadsToAnother`.

**Left.** A mount that may not trace its caller still does not check those.
