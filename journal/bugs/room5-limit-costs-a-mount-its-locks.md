# ROOM5, RECORD3: one project's limit of rate cost a mount its locks and open files in another

Found by the review of 613619b0, with no fault. Readers used up a project's `--bandwidth`, and threads on a native mount listed its directories. After 25 s that mount lost an `flock` in another project, and later a removed file that it had open (ROOM5).
And a free lock in the limited project took 8 s (RECORD3).

**Cause.** A listing waits for the limit in its connection's reader, and the mount's renewals and holds lay unread behind it. After a grant, the mount asked for the file's attributes by a GETATTR, which waits too.

**Fix.** Calls about locks, leases and open files have a connection of their own, on which nothing waits for a limit. The attributes after a grant come by such a call.

**Price.** One more connection to each front-end that gets such calls. **Test.** `TestUpkeepDoesNotQueueBehindOtherCalls` in `internal/mount/pool`. For RECORD3, `TestALockDoesNotWaitForAGetAttr` in `test/mount`.

**Left.** A mount's other calls still share connections between projects, and so can wait behind a limited one's. A lock still waits for the mount's own unsent writes to that file.
