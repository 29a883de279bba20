# APP19: a program exited with 0, and its bytes were dropped because another was killed

**How it showed.** During a cut of 127 s a worker wrote and exited, and a helper that shared its output was killed. The worker's status was 0, and the file was empty. Found by the second tester of the clients.

**Cause.** [The fix of FINAL1](final1-exiting-child-of-a-killed-job.md) took every exiting process for gone when any that shared its file was killed. Its blocks were then refused for their age.

**Fix.** [Writers are asked at each sending](app2-writers-are-asked-at-each-sending.md), and one that is exiting is there while its parent is. Nor is any block dropped for age alone.

**Test.** `TestAWorkerThatExitsKeepsItsBytesAlthoughAHelperIsKilled` in `test/mount`.

**Cost.** See that account.
