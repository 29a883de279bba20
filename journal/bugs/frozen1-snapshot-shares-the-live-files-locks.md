# FROZEN1, RECORD1 and RECORD2: a file in a snapshot shared the live file's locks

**Found by** two testers of 613619b0, and by the audit's part `frozen`.

**How it showed.** A program read yesterday's SQLite file during a transaction on today's. Its unlock of the old file dropped its lock on the live one,
a second writer got in, and a committed row was lost. A lock in a snapshot that was then deleted shut out the live file's writers for good.

**Cause.** `serveLock` keyed locks by the inode, which is the same in every realm. It also served a release inside the snapshot, which fails once that has gone.

**Fix.** Locks in a snapshot are all shared, so none can conflict. `serveLock`, which NLM and native mounts both pass, answers without the table. A release does not open the snapshot.

**Price.** `shoal locks` does not list such locks, and `F_GETLK` does not find them.

**Test.** `TestALockInASnapshotDoesNotTouchTheLiveFile` in `internal/nfs`.

**What is left.** Such a lock that an older front-end has stored stays until its client's lease ends, or `shoal locks break`.
