# LIMIT8: a lock file neither flushed nor fenced a mapped file beside it

**Found by** the review of 613619b0.

**How it showed.** Two mounts added to a mapped counter in turn, under `flock` of another file. It reached 20 of 40. A holder that had lost its lock also stored over its successor's bytes, and its `msync` succeeded.

**Cause.** An unlock collected only the pages of the locked file, and a page has no thread by which to find its locks.

**Fix.** The table of locks knows which processes have opened files for reading and writing. The pages of those that a holder, its ancestors, or with `flock` its descendants, have opened go under its lease.
Its unlock has them stored, and recalls other mounts' map leases.

**Price.** Each exclusive unlock opens and closes those files: see [KERN2](kern2-unlock-drops-pages.md). Another program that maps the same file on that mount gets EIO too if the lock is lost.

**Tests.** `ALockFileCoversAMappedFileBesideIt` and `AHolderWhoseLockIsBrokenCannotStoreIntoAFileBesideIt`.

**Second fix.** A mapping was not covered if it had been passed on by a parent that had since ended. So when a process asks for an exclusive lock, the mount also notes the files that `/proc` shows it to have open or mapped.
It cannot look later, in a write-back: a `munmap` that waits for that one keeps the mappings from being read. To cover every file whose opener has ended would need no look, but would fail a daemon's stores when a stranger loses a lock.

**Price.** If somebody outside its family has another file open for reading and writing, a process's descriptors and mappings are read once a second while it takes locks. That was not measured. It needs the right to trace.

**Test.** `ALockFileCoversAMappingFromAParentThatHasEnded` failed without it.

**Left,** by reading: a mount that may not read those files of `/proc`. To take only `CAP_SYS_PTRACE` from the mount did not show that on Linux 7.3, where the test still passed.

A mount in another PID namespace does show it, even for a mapping whose opener lives, since it knows neither the holder nor the opener. `ALockFileCoversTheMappingOfAnUnseenHolder` is marked.
To cover every file that an unseen program has opened for writing was not built. Each unlock would then drop the pages of strangers' files, which on such a mount [can lose bytes](guest6-read-into-a-mapping.md).
