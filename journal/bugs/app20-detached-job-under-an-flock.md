# APP20: a job that was detached under a living holder's `flock` was not fenced

**How it showed.** A shell took a lock, and ran `(job &)`. The lock was lost, and another machine saved the file. The job overwrote it, with no error. Found by the second tester of the clients.

**Cause.** The job's parent had ended, so its ancestors did not lead to the holder. [The fix of MOUNT11](mount11-inherited-flock.md) looked for heirs only once the holder itself had closed its descriptor.

**Fix.** It looks for them once any descendant of the holder has, as the parent that ends does.

**Test.** `TestLocks/AJobThatWasDetachedUnderAnFlockIsFenced` in `test/mount`.

**Cost.** A process that merely has the lock file open on that mount is then covered too, and its changes fail if the lock is lost. The descriptors of a process that makes changes are listed once a second. That was not measured.
