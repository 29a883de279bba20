# MOUNT11: a job that inherited an `flock` was not fenced, once the shell that took it had ended

**How it showed.** After `( flock 9; job & ) 9>lock`, the lock was broken and another machine wrote a file beside it. The old job then overwrote that file without an error. Found by the review of 7fcd523.

**Cause.** A change was under an `flock` if its process descended from the holder, and an orphan's ancestors no longer lead there.

**Fix.** Once the holder has closed its descriptor, as it does by ending, an exclusive `flock` also covers each process that has the locked file open on this mount, and their descendants. `/proc` tells which do.

**Test.** `test/mount`: `AJobThatInheritedAnFlockIsFenced`.

**Cost.** While there is such a lock, the mount reads the descriptors of each changing process and its ancestors once a second. Not measured. A process that only waits for that lock has its changes refused too, if the lock is lost.
