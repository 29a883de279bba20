# FOAM1: a fix for `..` held up a native mount's renames

**How it showed.** Workers in `todo/job` renamed files into `done` and back, and another machine moved `job` into `done`, once. There was no fault. Found by a tester of the mount's fixes.

- With 32 workers and no options, the mount made 2 renames a second for the next 12 s, in place of 45. The slowest took 13.4 s. With 16 it took 5.5 s, and 0.4 s before that fix.
- With `dir-cache`, on Linux 6.1 and 6.12, one such rename took 10 s in each of 8 tries. A rename between two other directories waited as long.

**Cause.** The fix for [GUEST10](guest10-three-differences.md) had a process look up a moved directory's new path, while the request for that directory's attributes waited.
The kernel also makes that request in the middle of a rename, when it holds the new parent's lock, and the one lock for all renames between directories. The process needs the first.
It was given up after 0.2 s, but each worker in turn waited for one of its own. With `dir-cache` it was blocked before its first request, which the mount took for a slow start, and waited 10 s for.

**Fix.** That fix is undone. A request does not say which locks its caller holds, so the mount learns that only by waiting. If it did not wait, the first `..` would still be wrong.

**Test.** None is added, since the code has gone. `TestTheParentOfAnOpenDirectoryFollowsItsMove` is expected to fail again.

**Cost.** `..` of a directory that another machine has moved is the old parent again, until the new path is looked up. [A later fix](guest10-three-differences.md#the-parent-of-a-moved-directory) ended that, with one wait that all requests share.
